package locations

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/disk/disktest"
)

func datedEvent(path string, repo uint32, epoch uint64, d date.Date) Event {
	e := event(path, repo, access.Public(1, 0), epoch)
	e.Date = d
	return e
}

func TestDatesSurviveADiskAndAMerge(t *testing.T) {
	fs, events := disktest.New().Paging(tinyCache), variedEvents(8000)
	undated := buildOn(t, fs.Path("/undated"), events)
	require.False(t, undated.HasDates())

	dateOf := func(e Event) date.Date { return date.Date(e.Repo % 4 * uint32(e.Blob[0]>>6)) }
	for i := range events {
		events[i].Epoch, events[i].Date = 2, dateOf(events[i])
	}
	dated := buildOn(t, fs.Path("/dated"), events)
	merged, err := Merge(t.Context(), fs.Path("/merged"), Stack{undated, dated}, 2, true)
	require.NoError(t, err)
	defer merged.Release()
	for _, r := range []*Run{buildOn(t, disk.InMemory, events), dated, merged} {
		require.Equal(t, undated.Len(), r.Len())
		for e := range r.Events() {
			require.Equal(t, dateOf(e), e.Date)
		}
	}
}

func TestNewestGoesByTheDatesOfItsEpoch(t *testing.T) {
	runs := Stack{
		mustBuild(t, datedEvent("a", 1, 1, date.Unknown), datedEvent("b", 1, 1, 20), datedEvent("b", 2, 1, 20), datedEvent("c", 1, 1, 30)),
		mustBuild(t, datedEvent("a", 1, 2, 25), datedEvent("c", 1, 2, 10)),
	}
	newest := func(epoch uint64, limit int) (paths string) {
		refs := runs.Find(blob.Empty, nil).Newest(epoch, Everything{}, limit, nil)
		require.True(t, slices.IsSortedFunc(refs, func(a, b Ref) int { return int(b.Date()) - int(a.Date()) }))
		for _, at := range refs {
			paths += string(at.Path()) + string(rune('0'+at.Repo()))
		}
		return paths
	}
	require.Equal(t, "c1b1b2a1", newest(1, 10))
	require.Equal(t, "a1b1b2c1", newest(2, 10))
	require.Equal(t, "a1b1", newest(2, 2))
}
