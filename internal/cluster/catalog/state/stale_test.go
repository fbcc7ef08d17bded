package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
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

func setWait(name, reason string) *wire.Command {
	return &wire.Command{Kind: &wire.Command_SetWait{SetWait: &wire.SetWait{Name: name, Reason: reason}}}
}

func TestAWaitLastsUntilAPushOrASyncEndsIt(t *testing.T) {
	dir := t.TempDir()
	h := openAt(t, dir)
	h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 16, Replicas: 1}})
	h.write(&wire.Batch{}, setReaders("o/a", "user:u"), setReaders("o/b", "user:u"), setReaders("o/c", "user:u"), setReaders("o/hidden"))
	h.write(&wire.Batch{}, setWait("o/a", "away"), setWait("o/b", "away"), setWait("o/c", "away"), setWait("o/hidden", "away"))
	stale := func() (names []string) {
		resp, err := h.search(&wire.Credentials{User: "u"}, "needle", dawn.Add(time.Minute))
		require.NoError(t, err)
		for _, behind := range resp.Stale.GetBehind() {
			names = append(names, behind.Repo)
		}
		require.Len(t, names, int(resp.Stale.GetRepos()))
		return names
	}
	require.NoError(t, h.Close())
	h = openAt(t, dir)
	require.ElementsMatch(t, []string{"o/a", "o/b", "o/c"}, stale(), "after a restart")
	h.push("o/a", "c1", 0)
	h.write(&wire.Batch{}, reportSync(&wire.Sync{Name: "s", CheckedMs: dawn.UnixMilli()}, "o/b"))
	require.Equal(t, []string{"o/c"}, stale())
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_RetireSync{RetireSync: &wire.RetireSync{Name: "spur push"}}})
	h.write(&wire.Batch{}, setWait("o/a", "away"))
	require.Equal(t, []string{"o/a"}, stale())
}

func TestMoreWaitsCountThanAReportLists(t *testing.T) {
	h := newHistory(t)
	var commands []*wire.Command
	for i := range 600 {
		commands = append(commands, setReaders(fmt.Sprint("o/r", i), "user:u"), setWait(fmt.Sprint("o/r", i), "away"))
	}
	h.write(&wire.Batch{}, commands...)
	h.write(&wire.Batch{}, setWait("o/r0", ""), setWait("o/r599", ""))
	resp, err := h.search(&wire.Credentials{User: "u"}, "needle", dawn.Add(time.Minute))
	require.NoError(t, err)
	require.EqualValues(t, 598, resp.Stale.Repos)
}

func TestARetirementEndsMoreWaitsThanAReportLists(t *testing.T) {
	dir := t.TempDir()
	h := openAt(t, dir)
	h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 16, Replicas: 1}})
	h.writeEach(600, func(i int) []*wire.Command {
		return []*wire.Command{setPublic(fmt.Sprint("o/r", i)), setWait(fmt.Sprint("o/r", i), "away")}
	})
	stale := func() uint32 {
		resp, err := h.search(nil, "needle", dawn.Add(time.Minute))
		require.NoError(t, err)
		return resp.Stale.GetRepos()
	}
	for range 2 {
		h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_RetireSync{RetireSync: &wire.RetireSync{Name: "spur push"}}})
		require.Zero(t, stale())
		h.write(&wire.Batch{}, setWait("o/r1", "away"), setWait("o/r599", "away"))
		require.EqualValues(t, 2, stale())
	}
	require.NoError(t, h.Close())
	h = openAt(t, dir)
	require.EqualValues(t, 2, stale(), "after a restart")
	h.push("o/r599", "c1", 0)
	require.EqualValues(t, 1, stale())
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
	require.Len(t, resp.Stale.Behind, fold.MaxBehind)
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
