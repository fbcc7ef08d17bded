package searcher

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// slowReader is a PageOutput that blocks once, at its twentieth result, while the page is still under a piece.
type slowReader struct {
	heavyList
	block func()
}

func (r *slowReader) AddLocation(at *api.Location) {
	if len(r.results) == 20 {
		r.block()
	}
	r.heavyList.AddLocation(at)
}

func readSlowly(t *testing.T, s *Searcher, block func()) (*api.SearchResponse, *slowReader) {
	out := &slowReader{heavyList{each: largePage / 20}, block}
	page, err := s.Search(t.Context(), nil, &api.SearchRequest{Query: "needle", Limit: 400, Context: 100, TimeoutMS: 1000}, out)
	require.NoError(t, err)
	return page, out
}

func TestAPagesTimeoutLeavesOutTheTimeThatItsReaderTakes(t *testing.T) {
	onProcesses(t, []process{{}}, func(t *testing.T, s *Searcher, _ *world) {
		page, out := readSlowly(t, s, func() { time.Sleep(10 * time.Second) })
		require.Equal(t, []string{api.ReasonLimit}, page.PartialReasons)
		require.Len(t, out.results, 400)
	})
}

func TestAPageKeepsItsSnapshotWhileItIsReadSlowly(t *testing.T) {
	onProcesses(t, []process{{}}, func(t *testing.T, s *Searcher, w *world) {
		pinned := func() (snapshots []uint64) {
			synctest.Wait()
			for pin := range w.pins.Range {
				snapshots = append(snapshots, pin.(*wire.PinRequest).Snapshot)
			}
			return snapshots
		}
		readSlowly(t, s, func() {
			require.Empty(t, pinned(), "a quick page is spared the call")
			time.Sleep(10 * time.Second)
			require.Equal(t, []uint64{1}, pinned())
		})
		require.Empty(t, pinned())
	})
}
