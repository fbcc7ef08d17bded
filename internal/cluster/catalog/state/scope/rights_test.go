package scope_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

// withLargeReader has so many repositories, five to an owner. Each has a list of its own, and the user "big" reads all.
func withLargeReader(t testing.TB, repos int) *history {
	h := newHistory(t)
	h.write(&wire.Command{Kind: &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: "all", Members: []string{"big"}}}})
	var commands []*wire.Command
	for i := range repos {
		commands = append(commands, setReaders(fmt.Sprint("o", i/5, "/r", i), fmt.Sprint("user:u", i), "team:all"))
		if len(commands) == 1000 || i == repos-1 {
			h.write(commands...)
			commands = nil
		}
	}
	return h
}

func countLists(t testing.TB, caller *wire.Caller) int {
	lists, err := wire.DecodeBitmap(caller.Lists)
	require.NoError(t, err)
	return int(lists.GetCardinality())
}

func TestShardsAreGivenOnlyTheListsThatAQuerysNamesCanHave(t *testing.T) {
	const all = 100
	h := withLargeReader(t, all)
	for text, want := range map[string]int{
		"needle repo:o1/r7":                1,
		"needle repo:o1/r7 ref:*":          1,
		"needle org:o1":                    5,
		"needle org:o1 -repo:o1/r7":        5,
		"needle org:o1 repo:o1/r7":         1,
		"needle (org:o1 OR repo:o2/r10)":   6,
		"needle (org:o1 OR org:o2) org:O2": 5,
		"needle repo:o1/absent":            0,
		"needle org:absent":                0,
		"needle":                           all,
		"needle -org:o1":                   all,
		"needle OR repo:o1/r7":             all,
	} {
		begun, err := h.begin("big", text, 0)
		require.NoError(t, err)
		require.Equal(t, want, countLists(t, begun.View.Reader), text)
	}
	begun, err := h.begin("u7", "needle org:o1", 0)
	require.NoError(t, err)
	require.Equal(t, 1, countLists(t, begun.View.Reader), "the owner's other lists aren't the caller's")
}

func TestALaterPageStillReadsARepositoryThatHasMovedToAnotherList(t *testing.T) {
	h := withLargeReader(t, 100)
	snapshot := h.Meta().Epoch
	move := setReaders("o1/r7", "user:big")
	move.GetSetRepo().NewName = new("elsewhere/r7")
	h.write(move)
	begun, err := h.begin("big", "needle org:o1", snapshot)
	require.NoError(t, err)
	require.Equal(t, 5, countLists(t, begun.View.Ranker))
	now, err := wire.DecodeBitmap(begun.View.Reader.Lists)
	require.NoError(t, err)
	const moved = 8
	require.True(t, now.Contains(h.Access().Word(moved, h.Meta().Epoch).List()))
}

func TestALargeReadersSearchOfASmallOwnerAsksOnlyItsShards(t *testing.T) {
	begun, err := withLargeReader(t, 17_000).begin("big", "needle org:o1", 0)
	require.NoError(t, err)
	require.True(t, begun.Scoped)
}

func BenchmarkBeginByALargeReader(b *testing.B) {
	h := withLargeReader(b, 99_000)
	for _, text := range []string{"needle", "needle repo:o1/r7", "needle org:o1"} {
		b.Run(text, func(b *testing.B) {
			var begun *wire.BeginResponse
			for b.Loop() {
				begun, _ = h.begin("big", text, 0)
			}
			b.ReportMetric(float64(countLists(b, begun.View.Reader)), "lists")
		})
	}
}
