package locations

import (
	"slices"

	"github.com/spur-search/spur/internal/index/table"
	"github.com/spur-search/spur/internal/wire"
)

// The locations of branches and tags lie in runs of their own, so that a search of default branches meets none of them.
// No location is in runs of both kinds. So the two kinds together, each oldest first, are a Stack too.

// HoldsRefs reports whether the run's events are those of branches and tags.
func (r *Run) HoldsRefs() bool { return r.holdsRefs }

// idsFor returns those of some ids that the run could have: the refs', or the default branches'.
func idsFor(r *Run, ids List) List {
	firstRef := table.Gallop(ids, wire.RefBit)
	if r.HoldsRefs() {
		return ids[firstRef:]
	}
	return ids[:firstRef]
}

// Split returns the runs of default branches, and those of refs.
func (s Stack) Split() (defaults, refs Stack) {
	return splitOffRefs(s, (*Run).HoldsRefs)
}

// SplitEvents divides events as runs must.
func SplitEvents(events []Event) (defaults, refs []Event) {
	return splitOffRefs(events, func(e Event) bool { return wire.IsRef(e.Repo) })
}

// splitOffRefs keeps the order, and copies nothing if all are of one kind.
func splitOffRefs[T any](all []T, isOfRefs func(T) bool) (defaults, refs []T) {
	switch {
	case !slices.ContainsFunc(all, isOfRefs):
		return all, nil
	case !slices.ContainsFunc(all, func(one T) bool { return !isOfRefs(one) }):
		return nil, all
	}
	for _, one := range all {
		if isOfRefs(one) {
			refs = append(refs, one)
		} else {
			defaults = append(defaults, one)
		}
	}
	return defaults, refs
}

// DefaultTiers is Tiers for the blob's locations on default branches alone.
func (spans Spans) DefaultTiers() (tiers TierSet) {
	for _, s := range spans {
		if !s.run.HoldsRefs() {
			tiers |= s.tiers
		}
	}
	return tiers
}
