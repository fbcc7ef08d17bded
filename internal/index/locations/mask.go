package locations

import (
	"github.com/spur-search/spur/internal/index/segment"
)

// Mask is a visibility mask. It has the positions of a run that a caller may learn of: the live ones that are public, or have one of their reader lists.
// A pointer to one is a segment.Iterator that keeps no place. Nil stands for all positions.
//
// The index of paths has a line for each stretch of positions that have one blob, path and tier. A public line is visible
// while any of its positions is, so it holds no text that the caller can't read. A search reads that index as it does a
// segment, through the mask of its lines. So a death clears a bit or two, and costs later searches nothing.
type Mask struct {
	positions segment.Subset
	// lines and own are unset if the run has no index of paths.
	lines segment.Mask
	own   ownPaths
	// private counts the positions that aren't public.
	private int
	// sizes are those of the newest epoch.
	sizes listSizes
}

// newPublicMask has all public positions.
func newPublicMask(r *Run) Mask {
	v := Mask{positions: segment.NewSubset(r.Positions())}
	var public []segment.DocRange
	for tier := uint8(0); tier < Tiers; tier++ {
		from, _ := r.InTier(tier)
		for tier < Tiers && !Private.Has(tier) {
			tier++
		}
		if to := r.summary.tierStart[tier]; from < to {
			v.positions.AddRange(from, to)
			public = append(public, segment.DocRange{First: from, End: to})
		}
	}
	if r.Paths.index != nil {
		v.lines, v.own = newMaskOfLines(r, public), newOwnPaths(r)
	}
	return v
}

// newMaskOfLines has the lines of some ranges of positions, which it overwrites.
func newMaskOfLines(r *Run, ranges []segment.DocRange) segment.Mask {
	for i, positions := range ranges {
		ranges[i] = segment.DocRange{First: r.Paths.lineOf(positions.First), End: r.Paths.lineOf(positions.End-1) + 1}
	}
	mask := r.Paths.index.NewMask(ranges...)
	for _, lines := range ranges {
		if !r.Paths.isBorrowed {
			mask.AddLineRange(lines)
			continue
		}
		for line := lines.First; line < lines.End; line++ {
			if first, end := r.Paths.positionsOf(line); first < end {
				mask.Add(r.Paths.index.Extent(line))
			}
		}
	}
	return mask
}

func (v *Mask) fork(sc *segment.Scratch) Mask {
	return Mask{positions: v.positions.Fork(sc), lines: v.lines.Fork(sc), own: v.own.fork(sc), private: v.private, sizes: v.sizes}
}

// addPublic puts a public position back.
func (v *Mask) addPublic(r *Run, position uint32) {
	v.positions.Add(position)
	if r.Paths.index != nil {
		v.lines.Add(r.Paths.index.Extent(r.Paths.lineOf(position)))
	}
}

// Remove takes a position out of a mask that nothing else has yet.
func (v *Mask) Remove(r *Run, position uint32) {
	if !v.positions.Has(position) {
		return
	}
	v.positions.Remove(position)
	if v.private > 0 && Private.Has(r.tierOf(position)) {
		v.private--
		v.own.remove(postingOf(r, position))
		return
	}
	if r.Paths.index == nil {
		return
	}
	if line := r.Paths.lineOf(position); r.Paths.hasNone(&v.positions, line) {
		v.lines.Remove(r.Paths.index.Extent(line))
	}
}

// Has reports whether a position is visible.
func (v *Mask) Has(position uint32) bool { return v == nil || v.positions.Has(position) }

// Seek implements segment.Iterator.
func (v *Mask) Seek(position uint32) uint32 { return v.positions.Seek(position) }

// Estimate implements segment.Iterator. It is exact.
func (v *Mask) Estimate() int { return v.positions.Estimate() }

// Seen returns the positions in a mask.
func (r *Run) Seen(v *Mask) segment.Iterator {
	if v == nil {
		return segment.Below(r.Positions())
	}
	return v
}

// SeesPrivate reports whether a mask has any private position.
func (r *Run) SeesPrivate(v *Mask) bool {
	if v != nil {
		return v.private > 0
	}
	for tiers := Private; tiers != 0; tiers &= tiers - 1 {
		if first, end := r.InTier(tiers.Best()); first < end {
			return true
		}
	}
	return false
}

// SeenList is the visible part of a list. A pointer to one is a segment.Iterator, which leaves copies of it as they were.
type SeenList struct {
	list Postings
	// mask is nil if the list has nothing else.
	mask  *Mask
	count int
}

// Narrow returns what is in a mask of one of the run's lists. If that is much, its size is estimated, from nothing that is hidden.
func (r *Run) Narrow(v *Mask, list Postings) SeenList {
	const sampledInTier = 64
	if v != nil && list.Len() > 0 {
		// Taking all of the caller's own positions to be in the list at most doubles its size.
		if count, ok := v.sizes.of(list); ok && count >= v.private {
			return SeenList{list, v, min(count+v.private, v.Estimate())}
		}
	}
	var space [4 * sampledInTier]uint32
	found := List(space[:0])
	rest, count, isExact := SeenList{list: list, mask: v}, 0, true
	for position := rest.Seek(0); position != segment.End; {
		first, end := r.InTier(r.tierOf(position))
		if !isExact {
			found = found[:0]
		}
		before := len(found)
		for ; position < end && len(found) < before+sampledInTier; position = rest.Seek(position + 1) {
			found = append(found, position)
		}
		if position >= end {
			count += len(found) - before
			continue
		}
		count += sampledInTier * int(end-first) / int(position-first)
		position, isExact = rest.Seek(end), false
	}
	if isExact {
		return SeenList{list: PostingsOf(append(List(nil), found...)), count: count}
	}
	return SeenList{list, v, min(count, v.Estimate())}
}

// Copy returns the list's visible positions, in a form that takes no longer to read for what is hidden. It tells spend of its work.
// It is nil if the list has only those already.
func (l *SeenList) Copy(r *Run, spend func(ns int) bool) *segment.Subset {
	const costOfPosition, positionsAtOnce = 2, 4096
	if l.mask == nil {
		return nil
	}
	seen := segment.NewSubset(r.Positions())
	for some := range l.list.Chunks(positionsAtOnce) {
		spend(costOfPosition * len(some)) // Even if that says to stop, the request may resume, and must find the copy whole.
		for _, position := range some {
			if l.mask.Has(position) {
				seen.Add(position)
			}
		}
	}
	return &seen
}

// Seek implements segment.Iterator.
func (l *SeenList) Seek(position uint32) uint32 {
	position = l.list.Seek(position)
	for position != segment.End && !l.mask.Has(position) {
		position = l.list.Seek(l.mask.Seek(position))
	}
	return position
}

// Estimate implements segment.Iterator.
func (l *SeenList) Estimate() int { return l.count }
