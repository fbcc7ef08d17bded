package state

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// readableByRows works out what a user may read from the rows of repositories and teams, which every format has.
func readableByRows(h *history, user string) (names []string) {
	h.view(func(v *View) {
		admits := func(principal string) bool {
			team, _ := strings.CutPrefix(principal, "team:")
			return principal == "user:"+user || slices.Contains(v.Identity.Team(team).GetMembers(), user)
		}
		for id := range v.meta.LastRepo + 1 {
			if repo := v.Repos.At(id, rows.Now); repo.GetPublic() || slices.ContainsFunc(repo.GetReaders(), admits) {
				names = append(names, repo.Name)
			}
		}
	})
	return names
}

// readableByAudience finds the same through the index by audience, which a list by prefix and an org: search both use.
func readableByAudience(h *history, user string, owners ...string) (names []string) {
	h.view(func(v *View) {
		for _, owner := range owners {
			req := &wire.ListReadableRequest{Credentials: &wire.Credentials{User: user}, Prefix: owner + "/", Limit: fold.MaxListed}
			for {
				page, err := v.Search.ListReadable(context.Background(), req, dawn)
				require.NoError(h.t, err)
				for _, repo := range page.Repos {
					names = append(names, repo.Name)
				}
				if len(page.Last) == 0 {
					break
				}
				req.After = page.Last
			}
		}
	})
	return names
}

func TestConversionKeepsWhatEveryoneCanRead(t *testing.T) {
	seeds := 16
	if tier.Stress() {
		seeds = 200
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			o := newOldLog(t, seed)
			o.floods = false
			for format := range uint32(4) {
				o.format = format + 1
				for range 60 >> (2 * format) {
					o.writeEntry()
				}
			}
			want := map[string][]string{}
			for _, user := range []string{"", "ann", "bob", "cy", "di"} {
				want[user] = readableByRows(o.history, user)
			}
			before := o.Meta()
			var hadOldLists bool
			o.view(func(v *View) { hadOldLists = !v.rows.IsEmpty(rows.TableUserTeams) })
			require.False(t, IsCurrent(before))
			require.True(t, IsCurrent(o.upgraded().Meta()))
			for user, names := range want {
				require.ElementsMatch(t, names, readableByAudience(o.history, user, "a", "b", "c"), user)
			}
			o.view(func(v *View) {
				require.True(t, v.rows.IsEmpty(rows.TableUserTeams))
				_, err := v.Search.Begin(&wire.BeginRequest{Snapshot: before.Visible}, nil, dawn)
				ranked := before.KindsFrom != 0 && before.KindsFrom <= before.Visible
				require.Equal(t, hadOldLists || !ranked, api.HasCode(err, api.CodeSnapshotExpired))
			})
		})
	}
}

// fillInFormat1 makes public repositories whose popularity was too coarse, and a private one of a team.
func fillInFormat1(h *history, repos int) {
	commands := []*wire.Command{setTeam("t", "u"), setReaders("o/private", "team:t")}
	for i := range repos {
		set := &wire.SetRepo{Name: fmt.Sprint("o/", i), Create: true, Public: new(true), Stars: new(uint32(50))}
		commands = append(commands, &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: set}})
	}
	for i, cmd := range commands {
		cmd.Id = fmt.Append(nil, "old", i)
	}
	for some := range slices.Chunk(commands, 1000) {
		h.apply(h.Position().Next(encoded(&wire.Batch{Format: 1, Cluster: &wire.Cluster{Id: "example", Shards: 1}, Commands: some})))
	}
}

func TestAPowerCutInTheConversionLosesNothing(t *testing.T) {
	tier.Integration(t)
	const repos = fold.ConvertedPerEntry + 1
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	h := openOn(t, fs, "db")
	fillInFormat1(h, repos)
	require.NoError(t, h.Sync())
	// The entry that converts has commands of its own.
	h.write(&wire.Batch{}, setReaders("o/private", "team:t", "user:v"))
	h.write(&wire.Batch{})
	require.Len(t, readableByAudience(h, "u", "o"), repos+1)
	require.EqualValues(t, access.Public(1, 50), h.repo(fmt.Sprint("o/", repos-1)).Word)

	want := h.dump()
	for _, percent := range []int{0, 90, 100} {
		left := openOn(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), "db")
		for _, later := range h.payloads[left.Meta().Epoch:] {
			left.replay(later)
		}
		require.True(t, slices.Equal(want, left.dump()), "with %d%% of the unsynced blocks", percent)
	}
}

func BenchmarkConversion(b *testing.B) {
	const repos = 200_000
	h := openAt(b, b.TempDir())
	fillInFormat1(h, repos)
	require.NoError(b, h.db.Flush())
	b.ReportAllocs()
	for b.Loop() {
		t := h.State.begin(h.Position().Next(nil), &wire.Batch{Format: Format}, dawn)
		t.convert()
		require.NoError(b, t.rows.Close())
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/repos, "ns/repo")
}

func TestAnEntryOfALaterFormatIsNeitherAppliedNorDamage(t *testing.T) {
	h := replayFixture(t, fixtures[len(fixtures)-1])
	before := h.dump()
	_, err := h.Apply(h.Position().Next(encoded(&wire.Batch{Format: Format + 1})), func(stamp time.Time) time.Time { return stamp })
	require.ErrorIs(t, err, release.ErrTooNew)
	require.NotErrorIs(t, err, ErrDamaged)
	require.Equal(t, before, h.dump())
}

func TestASnapshotOfFormat4OutlastsTheConversion(t *testing.T) {
	h := openAt(t, t.TempDir())
	write := func(batch *wire.Batch) {
		batch.Format, batch.Visible = 4, h.Meta().Epoch+1
		h.apply(h.Position().Next(encoded(batch)))
	}
	setTeam := func(members ...string) *wire.Command {
		return &wire.Command{Id: wire.NewCommandID(), Kind: &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: "red", Members: members}}}
	}
	write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 1, Replicas: 1}, HasKinds: true})
	create := &wire.SetRepo{Name: "o/a", Create: true, Readers: &wire.Readers{Principals: []string{"team:red"}}}
	write(&wire.Batch{Commands: []*wire.Command{setTeam("ann"), {Id: wire.NewCommandID(), Kind: &wire.Command_SetRepo{SetRepo: create}}}})
	snapshot := h.Meta().Visible
	write(&wire.Batch{Commands: []*wire.Command{setTeam("ann", "bob")}})
	h.upgraded()
	require.Len(t, h.begin("ann", "repo:o/a", snapshot).Named, 1)
	require.Empty(t, h.begin("bob", "repo:o/a", snapshot).Named, "he joined later")
	require.True(t, h.canRead("bob", "o/a"))
}
