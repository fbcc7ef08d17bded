package locations

import (
	"iter"
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/segment"
)

// Own is a private part of a run's mask, for some reader lists at some epoch. It is immutable, and doesn't keep the run in memory.
//
// A request that adds its caller's positions one by one takes some tens of nanoseconds for each. One that starts from
// the Own of an earlier request takes a nanosecond for each word of the bitmaps, and more only for what has changed since.
type Own struct {
	// all has every position of the lists, live or not, and live those that are visible.
	all, live segment.Subset
	// lines are those of the sieve that are visible.
	lines segment.Subset
}

const (
	// positionsPerNanosecond are compared or joined, since they are a word of a bitmap.
	positionsPerNanosecond = 64
	// costOfChange is that of finding a position's line in the sieve.
	costOfChange = 200
)

// manyOwn returns how many of a run's positions are worth an Own. Its bitmaps take a page for nearly each of fewer, which would fill a cache for little gain.
func manyOwn(r *Run) uint32 {
	const least, most, oneIn = 256, 4096, 512
	return min(max(least, r.Positions()/oneIn), most)
}

// SplitBySize divides some of the Lists into those that are worth an Own each, and the rest.
func (l *Lives) SplitBySize(lists List) (large, small List) {
	for i := range lists.IndexesIn(l.largeLists) {
		large = append(large, l.largeLists[i])
	}
	if len(large) == 0 {
		return nil, lists
	}
	return large, slices.DeleteFunc(slices.Clone(lists), large.Has)
}

// HasManyOwn reports whether some of the Lists are worth an Own together. Their dead positions count too.
func (l *Lives) HasManyOwn(r *Run, lists List) bool {
	many := manyOwn(r)
	switch {
	case r.Positions() < many:
		return false
	case len(lists) >= int(many):
		return true
	}
	var positions uint32
	for i := range lists.IndexesIn(l.lists) {
		positions += l.starts[i+1] - l.starts[i]
	}
	return positions >= many
}

// NewOwn returns that of some of the Lists, as if none of their positions had ended. It is nil if spend says to stop.
func (l *Lives) NewOwn(r *Run, lists List, spend func(ns int) bool) *Own {
	all, paths := segment.NewSubset(r.Positions()), l.public.own.fork(nil)
	var space [positionsAtOnce]uint32
	for i := range l.indexesOf(r, lists) {
		for first := l.starts[i]; first < l.starts[i+1]; first += positionsAtOnce {
			end := min(first+positionsAtOnce, l.starts[i+1])
			if !spend(costOfList + costOfPosition*int(end-first)) {
				return nil
			}
			paths.add(first, end)
			all.AddAll(r.postings.Slice(int(first), int(end), space[:]))
		}
	}
	return &Own{all: all, live: all, lines: paths.lines}
}

// OwnAt takes an Own of any epoch, and returns that of the same lists at this one. It is the same Own if nothing of
// theirs differs, and nil if sc.Spend says to stop. The run must have no position that came after the epoch.
func (l *Lives) OwnAt(r *Run, epoch uint64, known *Own, sc *segment.Scratch) *Own {
	dead, ok := l.deadAt(epoch, sc)
	if !ok || !sc.Spend(int(r.Positions())/positionsPerNanosecond) {
		return nil
	}
	live, changes := known.live.Fork(nil), 0
	paths := ownPaths{privatePaths: l.public.own.privatePaths, lines: known.lines.Fork(nil)}
	for position := range known.live.Differences(&known.all, &dead) {
		if !sc.Spend(costOfChange) {
			return nil
		}
		changes++
		posting := postingOf(r, position)
		if dead.Has(position) {
			live.Remove(position)
			paths.remove(posting)
		} else {
			live.Add(position)
			paths.add(posting, posting+1)
		}
	}
	if changes == 0 {
		return known
	}
	return &Own{all: known.all, live: live, lines: paths.lines}
}

// AddOwn adds to a mask from MaskAt the positions of lists that it lacks.
func (v *Mask) AddOwn(own *Own) {
	v.positions.AddSubset(&own.live)
	v.own.lines.AddSubset(&own.lines)
	v.private += own.live.Estimate()
}

// ChangesSince yields the positions that are visible in only one of two Owns of the same lists.
func (o *Own) ChangesSince(earlier *Own) iter.Seq[uint32] {
	return earlier.live.Differences(&o.live, nil)
}

// HasBlob reports whether any visible position has a blob.
func (o *Own) HasBlob(r *Run, id blob.ID) bool {
	for tiers := Private; tiers != 0; tiers &= tiers - 1 {
		first, end := r.InTier(tiers.Best())
		if o.live.Seek(first) >= end {
			continue
		}
		position := o.live.Seek(r.SeekKey(segment.Key{Tier: tiers.Best(), ID: id}))
		if position < end && r.At(position).Blob() == id {
			return true
		}
	}
	return false
}

// Bytes returns about the memory that it takes.
func (o *Own) Bytes() int { return o.all.Bytes() + o.live.Bytes() + o.lines.Bytes() }
