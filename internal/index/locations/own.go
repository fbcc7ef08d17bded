package locations

import (
	"iter"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/segment"
)

// Own is a private part of a run's mask, for some reader lists at some epoch. It is immutable, and doesn't keep the run in memory.
//
// A request that adds its caller's positions one by one takes some tens of nanoseconds for each. One that starts from
// the Own of an earlier request takes a nanosecond for each page of the bitmaps, and more only for what has changed since.
type Own struct {
	// all has every position of the lists, live or not, and live those that are visible.
	all, live segment.Subset
	// lines are those of the sieve that are visible.
	lines segment.Subset
	// dead has the run's positions that had ended by the epoch, whatever their lists.
	dead segment.Subset
}

// costOfChange is that of finding a position's line in the sieve.
const costOfChange = 200

// manyOwn returns how many of a run's positions are worth an Own. Its bitmaps take a page for nearly each of fewer, which would fill a cache for little gain.
func manyOwn(r *Run) uint32 {
	const least, most, oneIn = 256, 4096, 512
	return min(max(least, r.Positions()/oneIn), most)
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
	return l.PositionsOf(lists) >= many
}

// PositionsOf counts those of some of the Lists, dead or not.
func (l *Lives) PositionsOf(lists List) (positions uint32) {
	for i := range lists.IndexesIn(l.lists) {
		positions += l.starts[i+1] - l.starts[i]
	}
	return positions
}

// NewOwn returns that of some of the Lists at an epoch. It is nil if sc.Spend says to stop.
// The run must have no position that came after the epoch.
func (l *Lives) NewOwn(r *Run, epoch uint64, lists List, sc *segment.Scratch) *Own {
	dead, ok := l.deadAt(epoch, nil, sc.Spend)
	live, paths := segment.NewSubset(r.Positions()), l.public.own.fork(nil)
	var ended []uint32
	isHidden := func(position uint32) bool {
		if !dead.Has(position) {
			return false
		}
		ended = append(ended, position)
		return true
	}
	if !ok || !l.addLists(r, lists, &live, &paths, isHidden, sc.Spend) {
		return nil
	}
	all := live.Fork(nil)
	all.AddAll(ended)
	return &Own{all, live, paths.lines, dead}
}

// OwnAt takes some lists and their Own of any epoch, and returns their Own at this one. It is the same Own if nothing has
// ended in between, and nil if sc.Spend says to stop. The run must have no position that came after the epoch.
func (l *Lives) OwnAt(r *Run, epoch uint64, lists List, known *Own, sc *segment.Scratch) *Own {
	dead, ok := l.deadAt(epoch, nil, sc.Spend)
	if !ok {
		return nil
	}
	if dead.IsSame(&known.dead) {
		return known
	}
	changes := dead.Differences(&known.dead, &known.all)
	if AreManyChanges(changes, known.all.Estimate()) {
		return l.NewOwn(r, epoch, lists, sc)
	}
	live, paths := known.live.Fork(nil), ownPaths{privatePaths: l.public.own.privatePaths, lines: known.lines.Fork(nil)}
	for position := range changes {
		if !sc.Spend(costOfChange) {
			return nil
		}
		posting := postingOf(r, position)
		if dead.Has(position) {
			live.Remove(position)
			paths.remove(posting)
		} else {
			live.Add(position)
			paths.add(posting, posting+1)
		}
	}
	return &Own{known.all, live, paths.lines, dead}
}

// AreManyChanges reports whether it is quicker to start anew than to make some changes to what was built from so many positions.
// A request that is stopped keeps nothing, so without this, no request might ever get through the changes of a large push.
func AreManyChanges(changes iter.Seq[uint32], positions int) bool {
	// A change takes about as long as going through so many positions.
	const positionsPerChange, fewChanges = 100, 256
	most := max(fewChanges, positions/positionsPerChange)
	for range changes {
		if most == 0 {
			return true
		}
		most--
	}
	return false
}

// AddOwn adds to a mask from MaskAt the positions of lists that it lacks.
func (v *Mask) AddOwn(own *Own) {
	v.positions.AddSubset(&own.live)
	v.own.lines.AddSubset(&own.lines)
	v.private += own.live.Estimate()
}

// ChangesSince yields the positions that are visible in only one of two Owns of a run.
func (o *Own) ChangesSince(earlier *Own) iter.Seq[uint32] {
	return earlier.live.Differences(&o.live, nil)
}

// HasBlob reports whether a blob has a visible position that passes a test.
func (o *Own) HasBlob(r *Run, id blob.ID, passes func(Ref) bool) bool {
	span, found := r.seekBlob(&id)
	if !found {
		return false
	}
	span.tiers &= Private
	positions := segment.And(spanPositions(span), &o.live)
	for position := positions.Seek(0); position != segment.End; position = positions.Seek(position + 1) {
		if passes(r.At(position)) {
			return true
		}
	}
	return false
}

// Len counts the visible positions.
func (o *Own) Len() int { return o.live.Estimate() }

// Bytes returns about the memory that it takes.
func (o *Own) Bytes() int { return o.all.Bytes() + o.live.Bytes() + o.lines.Bytes() }
