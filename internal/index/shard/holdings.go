package shard

import (
	"github.com/spur-search/spur/internal/index/locations"
)

const (
	// holdingSamples of the files, and as many of the bytes, find an owner with a hundredth of a shard to within a quarter.
	holdingSamples = 2048
	// fileBytes is about what a location takes, besides its path.
	fileBytes = 128
)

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
	step := uint32(max(1, v.stack.Len()/holdingSamples))
	for i, r := range v.stack {
		for position := step / 2; position < r.Positions(); position += step {
			if at := r.At(position); at.LiveUnder(v.stack[i+1:], epoch) {
				byOwner[at.Owner()] += uint64(step) * uint64(fileBytes+len(at.Path()))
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

// MergeBytes returns the free disk that the shard's largest merge needs. One of runs also spills twice their size.
func (s Stats) MergeBytes() uint64 { return max(s.IndexBytes-s.RunBytes, 3*s.RunBytes) }

// SetCrowded says whether the disk is so full that dead bytes are worth a merge, even if they are a small share of their part.
func (s *Shard) SetCrowded(isCrowded bool) { s.policy.crowded.Store(isCrowded) }

// mustRunAlone reports whether a merge is large, and on a disk that may have room for only one such. The caller holds write.
func (m *merger) mustRunAlone(parts []*part) bool {
	const largeShare = 8
	if !m.policy.crowded.Load() {
		return false
	}
	var size uint64
	for _, p := range parts {
		if p.onDisk {
			size += uint64(p.data.Size())
		}
	}
	return size > max(smallPart, m.state.current.stats.IndexBytes/largeShare)
}
