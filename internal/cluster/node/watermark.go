package node

import (
	"cmp"
	"slices"

	"github.com/spur-search/spur/internal/wire"
)

type pushState struct {
	seq   uint64
	state wire.PushState
}

// asWatermark sorts some pushes, and chooses the watermark that leaves the fewest exceptions.
// Pushes are staged in about their order, so those are only the few that are slow, or have passed a backlog.
func asWatermark(pushes []pushState) (exceptions map[uint64]wire.PushState, underWayFrom uint64) {
	slices.SortFunc(pushes, func(a, b pushState) int { return cmp.Compare(a.seq, b.seq) })
	// spared counts the exceptions that a watermark here would spare, against one before them all.
	mark, spared, mostSpared := 0, 0, 0
	for i, push := range pushes {
		if push.state == wire.PushState_UNDER_WAY {
			spared--
			continue
		}
		if push.state == wire.PushState_STAGED {
			spared++
		}
		if spared >= mostSpared {
			mark, mostSpared = i+1, spared
		}
	}
	exceptions = map[uint64]wire.PushState{}
	usual := wire.PushState_STAGED
	for i, push := range pushes {
		if i == mark {
			usual, underWayFrom = wire.PushState_UNDER_WAY, push.seq
		}
		if push.state != usual {
			exceptions[push.seq] = push.state
		}
	}
	return exceptions, underWayFrom
}
