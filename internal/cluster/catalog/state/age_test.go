package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// BenchmarkLatePage begins a page whose snapshot is five minutes of peak traffic old.
func BenchmarkLatePage(b *testing.B) {
	const repos, perEntry, entries = 100_000, 1000, 150
	h := newHistory(b)
	for first := 0; first < repos; first += perEntry {
		var commands []*wire.Command
		for i := range perEntry {
			commands = append(commands, setPublic(fmt.Sprintf("o%d/r", first+i)))
		}
		h.write(&wire.Batch{}, commands...)
	}
	snapshot := h.Meta().Epoch
	for entry := range entries {
		var commands []*wire.Command
		var seqs []uint64
		for i := range perEntry {
			n := entry*perEntry + i
			accept := &wire.Accept{Repo: uint32(n%repos + 1), PushNumber: uint64(n / repos), Commit: &wire.Commit{Id: fmt.Sprint(n)}}
			commands, seqs = append(commands, &wire.Command{Kind: &wire.Command_Accept{Accept: accept}}), append(seqs, uint64(n+1))
		}
		h.write(&wire.Batch{Publish: seqs}, commands...)
	}
	for text, behind := range map[string]uint32{"needle": repos, "needle repo:o7/r": 1} {
		b.Run(text, func(b *testing.B) {
			q, err := query.Parse(text)
			require.NoError(b, err)
			for b.Loop() {
				require.NoError(b, h.Read(func(v *View) error {
					resp, err := v.Search.Begin(&wire.BeginRequest{Query: text, Snapshot: snapshot}, q, dawn.Add(time.Minute))
					require.Equal(b, behind, resp.GetLag().GetRepos())
					return err
				}))
			}
		})
	}
}

// BenchmarkManyTeams puts 5,000 people in each of 200 teams, and reports the size of the rows.
func BenchmarkManyTeams(b *testing.B) {
	for b.Loop() {
		h := newHistory(b)
		for team := range 200 {
			h.write(&wire.Batch{}, setTeam(fmt.Sprint("acme/team-", team), people(0, 5000)...))
		}
		h.write(&wire.Batch{}, setReaders("o/r", "team:acme/team-7"))
		began := time.Now()
		for range 1000 {
			require.True(b, h.canRead(people(0, 1)[0], "o/r"))
		}
		b.ReportMetric(float64(time.Since(began).Microseconds())/1000, "µs/begin")
		size := 0
		require.NoError(b, h.Read(func(v *View) error {
			for k, value := range v.rows.Between(nil, nil) {
				size += len(k) + len(value)
			}
			return nil
		}))
		b.ReportMetric(float64(size)/1e6, "MB")
	}
}

func people(first, end int) (names []string) {
	for i := first; i < end; i++ {
		names = append(names, fmt.Sprintf("user%06d", i))
	}
	return names
}

func setTeam(name string, members ...string) *wire.Command {
	return &wire.Command{Kind: &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: name, Members: members}}}
}

func TestReaderListsTakeFreedIDs(t *testing.T) {
	h := newHistory(t)
	for i, user := range people(0, 200) {
		h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch}, setReaders("o/a", "user:"+user))
		for j, other := range people(max(0, i-8), i+1) {
			require.Equal(t, other == user, h.canRead(other, "o/a"), "user %d of round %d", j, i)
		}
	}
	require.LessOrEqual(t, h.Meta().LastList, uint32(5))
}

func TestAHorizonThatWasHeldBackCatchesUpInSteps(t *testing.T) {
	h := newHistory(t)
	const entries, perEntry = 24, 100
	for entry := range entries {
		var commands []*wire.Command
		for _, user := range people(entry*perEntry, (entry+1)*perEntry) {
			commands = append(commands, addToken(user, user)) // Each leaves one chore.
		}
		h.write(&wire.Batch{}, commands...)
	}
	var reached []uint64
	for wanted := h.Meta().Epoch; h.Meta().SnapshotHorizon < wanted; reached = append(reached, h.Meta().SnapshotHorizon) {
		h.write(&wire.Batch{SnapshotHorizon: wanted})
		h.view(func(v *View) { require.True(t, v.CatchingUp()) })
	}
	require.Equal(t, []uint64{4, 7, 10, 13, 16, 19, 22, 25}, reached)
	h.passHorizons()
	h.view(func(v *View) { require.False(t, v.CatchingUp()) })
}

func TestAnEntryOfFormat2TakesTheLongerStepThatItTookWhenWritten(t *testing.T) {
	h := openAt(t, t.TempDir())
	write := func(batch *wire.Batch) {
		batch.Format, batch.TimeMs, batch.Visible = 2, dawn.UnixMilli(), h.Meta().Epoch+1
		for i, cmd := range batch.Commands {
			cmd.Id = fmt.Append(nil, batch.Visible, i)
		}
		h.apply(h.Position().Next(encoded(batch)))
	}
	write(&wire.Batch{Cluster: &wire.Cluster{Id: "example"}})
	for entry := range 12 {
		var commands []*wire.Command
		for _, user := range people(entry*1000, (entry+1)*1000) {
			commands = append(commands, addToken(user, user))
		}
		write(&wire.Batch{Commands: commands})
	}
	write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch})
	require.Equal(t, uint64(10), h.Meta().SnapshotHorizon)
}

func TestLagTellsWhichPushesANewerSnapshotHas(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setPublic("o/searchable"), setPublic("o/pending"))
	snapshot := h.Meta().Epoch
	h.publish(h.push("o/searchable", "c1", 0))
	h.push("o/pending", "c1", 0)
	require.NoError(t, h.Read(func(v *View) error {
		lagAt := func(epoch uint64) *wire.Lag {
			return h.lagAt(v, nil, epoch, dawn.Add(time.Minute))
		}
		earlier, newest := lagAt(snapshot), lagAt(v.meta.Visible)
		require.Equal(t, []uint32{2, 1, 1, 0}, []uint32{earlier.Repos, earlier.Newer, newest.Repos, newest.Newer})
		for _, behind := range earlier.Behind {
			require.Equal(t, behind.Repo == "o/searchable", behind.Newer)
		}
		return nil
	}))
}

func TestLagListsTheFurthestBehindOnceEach(t *testing.T) {
	tier.Integration(t)
	h := newHistory(t)
	names := people(0, 5*fold.MaxBehind)
	for _, name := range names {
		h.write(&wire.Batch{}, setPublic("o/"+name))
	}
	h.publish(h.push("o/"+names[0], "before", 0))
	snapshot := h.Meta().Epoch
	for _, name := range slices.Backward(names) {
		h.publish(h.push("o/"+name, "first", 0))
		h.publish(h.push("o/"+name, "second", 0))
		h.push("o/"+name, "pending", 0)
	}
	require.NoError(t, h.Read(func(v *View) error {
		lag := h.lagAt(v, nil, snapshot, dawn.Add(time.Minute))
		require.EqualValues(t, len(names), lag.Repos)
		require.Len(t, lag.Behind, fold.MaxBehind)
		for i, behind := range lag.Behind {
			require.Equal(t, "o/"+names[i], behind.Repo, "of equal ages, the oldest repositories come first")
		}
		return nil
	}))
}

func TestATeamOfFormat1KeepsItsMembers(t *testing.T) {
	h := openAt(t, t.TempDir())
	old := []*wire.Command{setTeam("t", "stays", "leaves"), setTeam("other", "leaves"), setReaders("o/r", "team:t"), setReaders("o/other", "team:other")}
	for i, cmd := range old {
		cmd.Id = fmt.Append(nil, "old", i)
	}
	h.apply(h.Position().Next(encoded(&wire.Batch{Format: 1, Visible: 1, Cluster: &wire.Cluster{Id: "example"}, Commands: old})))
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_ChangeTeam{ChangeTeam: &wire.ChangeTeam{
		Name: "t", Add: []string{"joins", "stays"}, Remove: []string{"leaves", "never"},
	}}})
	require.NoError(t, h.Read(func(v *View) error {
		require.Equal(t, []any{[]string{"joins", "stays"}, uint32(2)}, []any{v.Identity.Team("t").Members, v.Identity.Team("t").Size})
		for user, want := range map[string][2][]string{
			"stays": {{"team:t"}, {"team:t"}}, "leaves": {{"team:other", "team:t"}, {"team:other"}}, "joins": {nil, {"team:t"}},
		} {
			before, _ := v.Identity.TeamsOf(user, 1)
			after, _ := v.Identity.TeamsOf(user, 2)
			require.Equal(t, want, [2][]string{before, after}, user)
		}
		return nil
	}))
}
