package locations

import (
	"slices"

	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/index/table"
	"github.com/spur-search/spur/internal/wire"
)

// Holding says whose locations a run has. Those of branches and tags lie in runs of their own, and so do those of
// histories, so that a search of default branches meets none of them. No location is in runs of two kinds.
// So all kinds together, each oldest first, are a Stack too.
type Holding uint8

// The kinds, in the order of their ids.
const (
	OfDefaults Holding = iota
	OfRefs
	OfHistories
	Holdings
)

func holdingOf(repo uint32) Holding {
	switch {
	case !wire.IsRef(repo):
		return OfDefaults
	case wire.IsHistory(repo):
		return OfHistories
	}
	return OfRefs
}

// Holding returns the run's kind.
func (r *Run) Holding() Holding { return r.holding }

// HoldsRefs reports whether the run's events are those of branches and tags, or of histories.
func (r *Run) HoldsRefs() bool { return r.holding != OfDefaults }

// idsFor returns those of some ids that the run could have. A search's ids are all histories', or none is.
func idsFor(r *Run, ids List) List {
	firstRef := table.Gallop(ids, wire.RefBit)
	if r.HoldsRefs() {
		return ids[firstRef:]
	}
	return ids[:firstRef]
}

// Split returns the runs of each kind.
func (s Stack) Split() [Holdings][]*Run { return SplitBy(s, (*Run).Holding) }

// SplitEvents divides events as runs must.
func SplitEvents(events []Event) [Holdings][]Event {
	return SplitBy(events, func(e Event) Holding { return holdingOf(e.Repo) })
}

// SplitBy keeps the order, and copies nothing if all are of one kind.
func SplitBy[T any](all []T, kindOf func(T) Holding) (split [Holdings][]T) {
	if len(all) == 0 {
		return split
	}
	if first := kindOf(all[0]); !slices.ContainsFunc(all, func(one T) bool { return kindOf(one) != first }) {
		split[first] = slices.Clip(all)
		return split
	}
	for _, one := range all {
		kind := kindOf(one)
		split[kind] = append(split[kind], one)
	}
	return split
}

// FilePath returns the path that queries match and that decides a class. A history's location has a key in place of that.
func (e *Event) FilePath() []byte { return filePath(e.Repo, e.Path) }

// FilePath is Event.FilePath, and lasts as Path does.
func (e Ref) FilePath() []byte { return filePath(e.row.repo, e.Path()) }

// FilePathIn is FilePath with a buffer, as for PathIn.
func (e Ref) FilePathIn(buffer *PathBuffer) []byte { return filePath(e.row.repo, e.PathIn(buffer)) }

func filePath(repo uint32, stored []byte) []byte {
	if wire.IsHistory(repo) {
		return patch.Path(stored)
	}
	return stored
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
