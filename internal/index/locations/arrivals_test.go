package locations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/wire"
)

func TestAPatchKeepsItsArrivalThroughRefilingsAndMerges(t *testing.T) {
	event := func(id byte, epoch uint64) Event {
		key := patch.Commit{ID: "c", Place: uint32(id)}.Key([]byte("a.go"))
		return Event{Blob: [20]byte{id}, Path: key, Repo: wire.HistoryBits | 1, Word: access.Private(1), Epoch: epoch}
	}
	keep := func(r *Run, err error) *Run {
		require.NoError(t, err)
		t.Cleanup(r.Release)
		return r
	}
	ctx := t.Context()
	first := keep(Build(ctx, disk.InMemory, []Event{event(1, 5), event(3, 7)}))
	refiled := keep(first.Refile(ctx, disk.InMemory, []uint32{0, 1}, Filing{Word: access.Private(2), Epoch: 10}))
	again := Filing{Word: access.Private(3), Epoch: 20}
	last := keep(Build(ctx, disk.InMemory, []Event{again.Of(refiled.At(0)), event(2, 20), again.Of(refiled.At(1))}))
	merged := keep(Merge(ctx, disk.Local().Path(t.TempDir()).Join("merged"), Stack{first, refiled, last}, 30, true))

	require.Equal(t, OfHistories, merged.Holding())
	var arrivals []uint64
	for position := range merged.Positions() {
		arrivals = append(arrivals, merged.At(position).Arrived())
		require.Equal(t, "a.go", string(merged.At(position).FilePath()))
	}
	require.Equal(t, []uint64{5, 20, 7}, arrivals)
}
