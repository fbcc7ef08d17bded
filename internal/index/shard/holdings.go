package shard

import (
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/room"
)

// holdingSamples of the files, and as many of the bytes, find an owner with a hundredth of a shard to within a quarter.
const holdingSamples = 2048

// holdingsSample is what Holdings last found.
type holdingsSample struct {
	of      sampledState
	byOwner map[uint32]uint64
}

// sampledState changes with every push and change of access that a shard applies, and not with the log's other entries.
type sampledState struct {
	events                  int
	contentBytes, lastEpoch uint64
}

func (v *version) sampledStateAt(epoch uint64) sampledState {
	state := sampledState{events: v.stack.Len(), contentBytes: v.stats.ContentBytes}
	for _, r := range v.stack {
		state.lastEpoch = max(state.lastEpoch, min(epoch, r.LastEpoch()))
	}
	return state
}

// Holdings estimates how much of the shard each owner has at an epoch that it has applied: their files, and the bytes of their distinct contents.
// An owner pays in full for a content that others have too, so a quota tells nothing of what others have stored.
//
// Sampling goes through every doc, so an unchanged shard returns the same map again. The caller must not change it.
func (s *Shard) Holdings(epoch uint64) (byOwner map[uint32]uint64, err error) {
	snap, err := s.state.snapshot()
	if err != nil {
		return nil, err
	}
	defer snap.Release()
	state := snap.sampledStateAt(epoch)
	if last := s.holdings.Load(); last != nil && last.of == state {
		return last.byOwner, nil
	}
	byOwner = map[uint32]uint64{}
	err = locations.Guard(func() error {
		snap.sampleFiles(epoch, byOwner)
		snap.sampleContents(epoch, byOwner)
		return nil
	})
	if err == nil {
		s.holdings.Store(&holdingsSample{state, byOwner})
	}
	return byOwner, snap.stack.Diagnose(err)
}

func (v *version) sampleFiles(epoch uint64, byOwner map[uint32]uint64) {
	v.sampleLive(epoch, func(_ *locations.Run, at locations.Ref, standsFor int) {
		byOwner[at.Owner()] += uint64(standsFor * (room.RowBytes + len(at.Path())))
	})
}

// sampleLive looks at evenly spaced positions, and visits those that are live at an epoch.
func (v *version) sampleLive(epoch uint64, visit func(in *locations.Run, at locations.Ref, standsFor int)) {
	step := uint32(max(1, v.stack.Len()/holdingSamples))
	for i, r := range v.stack {
		for position := step / 2; position < r.Positions(); position += step {
			if at := r.At(position); at.LiveUnder(v.stack[i+1:], epoch) {
				visit(r, at, int(step))
			}
		}
	}
}

// sampleContents picks bytes and not blobs, so a few huge files can't escape it.
func (v *version) sampleContents(epoch uint64, byOwner map[uint32]uint64) {
	step := max(1, v.stats.ContentBytes/holdingSamples)
	var passed uint64
	for _, c := range v.contents {
		for doc := range c.Len() {
			info := c.Info(doc)
			passed += uint64(info.RawSize)
			if passed < step {
				continue
			}
			owners := map[uint32]bool{}
			v.stack.Find(info.ID, nil).Each(epoch, locations.Everything{}, func(at locations.Ref) { owners[at.Owner()] = true })
			for owner := range owners {
				byOwner[owner] += passed - passed%step
			}
			passed %= step
		}
	}
}
