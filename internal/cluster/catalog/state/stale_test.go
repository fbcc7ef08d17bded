package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

func reportSync(report *wire.Sync, add ...string) *wire.Command {
	report.StaleAfterMs = (10 * time.Minute).Milliseconds()
	return &wire.Command{Kind: &wire.Command_ReportSync{ReportSync: &wire.ReportSync{Sync: report, Add: add}}}
}

func minutesBeforeDawn(n int) int64 { return dawn.Add(-time.Duration(n) * time.Minute).UnixMilli() }

func TestADeadSyncsRepositoriesBecomeStaleUntilItIsRetired(t *testing.T) {
	dir := t.TempDir()
	h := openAt(t, dir)
	h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 16, Replicas: 1}})
	h.write(&wire.Batch{}, setReaders("o/a", "user:u"), setReaders("o/b", "user:u"), setReaders("o/hidden"), setReaders("o/pushed", "user:u"))
	failing := []*wire.SyncFailure{{Name: "o/b", CheckedMs: minutesBeforeDawn(9)}, {Name: "o/pushed"}, {Name: "o/absent"}}
	// Its clock is a day ahead.
	h.write(&wire.Batch{}, reportSync(&wire.Sync{Name: "s", CheckedMs: minutesBeforeDawn(-1440), Failing: failing}, "o/a", "o/b", "o/hidden"))
	staleAfter := func(minutes time.Duration) (found []string) {
		resp, err := h.search(&wire.Credentials{User: "u"}, "needle", dawn.Add(minutes*time.Minute))
		require.NoError(t, err)
		for _, b := range resp.Stale.GetBehind() {
			found = append(found, fmt.Sprint(b.Repo, " ", b.Seconds/60))
		}
		require.Len(t, found, int(resp.Stale.GetRepos()))
		return found
	}
	require.Empty(t, staleAfter(1))
	require.Equal(t, []string{"o/b 11"}, staleAfter(2))
	require.Equal(t, []string{"o/b 20", "o/a 11"}, staleAfter(11))

	require.NoError(t, h.Close())
	h = openAt(t, dir)
	require.Equal(t, []string{"o/b 20", "o/a 11"}, staleAfter(11), "after a restart")
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_RetireSync{RetireSync: &wire.RetireSync{Name: "s"}}})
	require.Empty(t, staleAfter(11))
	h.write(&wire.Batch{}, reportSync(&wire.Sync{Name: "s", CheckedMs: minutesBeforeDawn(1)}))
	require.Equal(t, []string{"o/a 12", "o/b 12"}, staleAfter(11), "it has come back")
}

// staleOneByOne is what scope.stale must find, from the rows alone.
func (s *scope) staleOneByOne(at time.Time) map[string]float64 {
	found := map[string]float64{}
	for k, name := range s.under(in(tableSyncOf)) {
		repo, report := readID(k), &wire.Sync{}
		if !s.get(syncKey(string(name)), report) || !s.concerns(repo) {
			continue
		}
		checked := report.CheckedMs
		if i := slices.IndexFunc(report.Failing, func(f *wire.SyncFailure) bool { return f.Repo == repo }); i >= 0 {
			checked = report.Failing[i].CheckedMs
		}
		if age := at.Sub(time.UnixMilli(checked)); age > 10*time.Minute {
			found[s.nameOfLate(repoAt{repo, s.access})] = age.Seconds()
		}
	}
	return found
}

func TestStaleMirrorsAreCountedAsIfOneByOne(t *testing.T) {
	queries := []string{"x", "org:a", "-org:a", "org:a OR org:b", "repo:a/1", "-repo:b/2", "org:a -repo:a/0", "repo:c/1 OR org:b", "org:none", "x OR org:a"}
	callers := []caller{{}, {admin: true}, {user: "u"}, {user: "v"}}
	for seed := range uint64(5) {
		rng, h := rand.New(rand.NewPCG(seed, 0)), newHistory(t)
		pick := func(all ...string) string { return all[rng.IntN(len(all))] }
		name := func() string { return fmt.Sprint(pick("a", "b", "c"), "/", rng.IntN(4)) }
		exists, sawStale := map[string]bool{}, 0
		for range 150 {
			repo, other := name(), name()
			command := setReaders(repo, pick("user:u", "user:v", "team:t", SignedIn))
			switch kind := rng.IntN(10); {
			case kind < 3:
				failing := []*wire.SyncFailure{{Name: other, CheckedMs: minutesBeforeDawn(rng.IntN(20))}}
				command = reportSync(&wire.Sync{Name: pick("s", "t"), CheckedMs: minutesBeforeDawn(rng.IntN(30)), Failing: failing}, repo, name())
				command.GetReportSync().Remove = []string{name()}
			case kind == 3 && exists[repo]:
				command, exists[repo] = &wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: repo}}}, false
			case kind == 4 && exists[repo] && !exists[other]:
				command.GetSetRepo().NewName, exists[repo], exists[other] = &other, false, true
			case kind == 5:
				command = &wire.Command{Kind: &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: "t", Members: []string{pick("u", "v")}}}}
			default:
				command.GetSetRepo().Public, exists[repo] = new(rng.IntN(3) == 0), true
			}
			h.write(&wire.Batch{}, command)
			require.NoError(t, h.Read(func(v *View) error {
				for _, text := range queries {
					q, err := query.Parse(text)
					require.NoError(t, err)
					who := callers[rng.IntN(len(callers))]
					s := v.newScope(who, v.meta.Visible-rng.Uint64N(min(v.meta.Visible, 10)), v.meta.Visible)
					s.resolve(q)
					stale, got := s.stale(dawn), map[string]float64{}
					for _, b := range stale.GetBehind() {
						got[b.Repo] = b.Seconds
					}
					require.Equal(t, s.staleOneByOne(dawn), got, "seed %d, %q by %+v", seed, text, who)
					require.Len(t, got, int(stale.GetRepos()), "seed %d, %q by %+v", seed, text, who)
					sawStale += len(got)
				}
				return nil
			}))
		}
		require.Greater(t, sawStale, 100)
	}
}

// deadSync has so many repositories in 100 owners. A third are private, each with a reader list of its own, and u reads 1,000 at most.
func deadSync(t testing.TB, repos int) *history {
	h := newHistory(t)
	for first := 0; first < repos; first += 500 {
		var commands []*wire.Command
		var names []string
		for i := first; i < first+500; i++ {
			readers := []string{fmt.Sprint("user:", i)}
			if i < 3000 {
				readers = append(readers, "user:u")
			}
			command := setReaders(fmt.Sprint("o", i%100, "/r", i), readers...)
			command.GetSetRepo().Public = new(i%3 != 0)
			commands, names = append(commands, command), append(names, command.GetSetRepo().Name)
		}
		h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch}, append(commands, reportSync(&wire.Sync{Name: "s", CheckedMs: dawn.UnixMilli()}, names...))...)
	}
	return h
}

func TestAllStaleMirrorsAreCountedAndAHundredNamed(t *testing.T) {
	resp, err := deadSync(t, 1500).search(&wire.Credentials{}, "needle", dawn.Add(time.Hour))
	require.NoError(t, err)
	require.EqualValues(t, 1000, resp.Stale.Repos)
	require.Len(t, resp.Stale.Behind, maxBehind)
}

func BenchmarkBeginWithADeadSync(b *testing.B) {
	for _, repos := range []int{3000, 300_000} {
		h := deadSync(b, repos)
		for _, silence := range []time.Duration{0, time.Hour} {
			b.Run(fmt.Sprintf("repos=%d/silence=%v", repos, silence), func(b *testing.B) {
				for b.Loop() {
					_, err := h.search(&wire.Credentials{User: "u"}, "needle", dawn.Add(silence))
					require.NoError(b, err)
				}
			})
		}
	}
}
