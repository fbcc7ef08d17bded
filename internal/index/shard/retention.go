package shard

import (
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
)

// Retention says which blobs a merge must keep. Its fields are under state.write.
type Retention struct {
	state *state
	// pins counts, for each blob, the staged pushes that add it.
	pins      map[blob.ID]int
	holds     int // see HoldContent
	blobHolds []*blobHold
	// suspects may have lost their last location, pin or hold.
	suspects suspects
}

// needs reports whether a blob is pinned or may have a location at some kept epoch. The caller holds write.
func (r *Retention) needs(id blob.ID) bool {
	return r.isHeld(id) || r.state.progress.hasGap() || r.pins[id] > 0 || r.state.current.stack.Find(id, nil).Tiers() != 0
}

// pin keeps a blob until it is unpinned as often. If an audit had found it needless, the next one takes that back. The caller holds write.
func (r *Retention) pin(id blob.ID) {
	r.pins[id]++
	for _, c := range r.state.current.contents {
		if c.findings.needless.IsEmpty() {
			continue
		}
		for doc := range c.Copies(id) {
			if c.findings.needless.Contains(doc) {
				r.suspects.add(id)
			}
		}
	}
}

// unpin takes one pin off each of some blobs. The caller holds write.
func (r *Retention) unpin(ids map[blob.ID]struct{}) {
	for id := range ids {
		r.pins[id]--
		if r.pins[id] == 0 {
			delete(r.pins, id)
		}
	}
	if len(r.pins) == 0 {
		r.pins = map[blob.ID]int{} // A map never shrinks.
	}
}

// HoldContent keeps content that has no location, until release is called. Some of that may be
// the last copy of a damaged repository's file. A hold isn't saved, so take one before the first call of Maintain.
func (r *Retention) HoldContent() (release func()) {
	r.state.write.Lock()
	defer r.state.write.Unlock()
	r.holds++
	return func() {
		r.state.write.Lock()
		defer r.state.write.Unlock()
		r.holds--
		r.suspects.addAll()
	}
}

// blobHold is one call of HoldBlobs.
type blobHold struct{ ids map[blob.ID]bool }

// HoldBlobs is HoldContent for only some blobs. The caller must not change the set.
func (r *Retention) HoldBlobs(ids map[blob.ID]bool) (release func()) {
	r.state.write.Lock()
	defer r.state.write.Unlock()
	hold := &blobHold{ids}
	r.blobHolds = append(r.blobHolds, hold)
	return func() {
		r.state.write.Lock()
		defer r.state.write.Unlock()
		r.blobHolds = slices.DeleteFunc(r.blobHolds, func(other *blobHold) bool { return other == hold })
		for id := range ids {
			r.suspects.add(id)
		}
	}
}

// isHeld reports whether HoldContent or HoldBlobs keeps a blob. The caller holds write.
func (r *Retention) isHeld(id blob.ID) bool {
	return r.holds > 0 || slices.ContainsFunc(r.blobHolds, func(hold *blobHold) bool { return hold.ids[id] })
}
