package locations

import (
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/segment"
)

// Exclusion is an exclusion mask: it takes some repositories that are filed as public out of a run's masks. It is immutable.
type Exclusion struct {
	// List has their public positions, live or not, by repository.
	List      []uint32
	positions segment.Subset
	// lines are those of the index of paths that have no other position.
	lines segment.Mask
}

// NewExclusion takes a few nanoseconds for each of their positions.
func NewExclusion(r *Run, repos []uint32) *Exclusion {
	v := &Exclusion{positions: segment.NewSubset(r.Positions())}
	for _, repo := range repos {
		own := r.Lists.With(ByRepo, repo)
		for tier := range Tiers {
			if !Private.Has(tier) {
				v.List = own.Within(r.InTier(tier)).AppendTo(v.List)
			}
		}
	}
	v.positions.AddAll(v.List)
	if r.Paths.index == nil {
		return v
	}
	v.lines = r.Paths.index.NewMask()
	others := v.positions.Complement(r.Positions(), nil)
	for _, position := range v.List {
		line := r.Paths.lineOf(position)
		if r.Paths.hasNone(&others, line) {
			v.lines.Add(r.Paths.index.Extent(line))
		}
	}
	return v
}

// Hide takes an exclusion mask's positions out of a mask that nothing else has yet.
func (v *Mask) Hide(exclusion *Exclusion) {
	v.positions.RemoveAll(&exclusion.positions, 0, segment.End)
	v.lines.RemoveMask(&exclusion.lines)
	v.sizes = listSizes{} // They count those positions.
}

// IsPublicElsewhere reports whether the first run of a stack gives a blob a public location, outside some sorted
// repositories, that is live at an epoch or at any later one. It also says how many events it looked at.
func (s Stack) IsPublicElsewhere(id blob.ID, repos []uint32, epoch uint64) (isPublic bool, events int) {
	span, ok := s[0].Span(id)
	if !ok || span.tiers&^Private == 0 {
		return false, 0
	}
	var newer Spans
	for e := range span.events() {
		events++
		_, isAmongThem := slices.BinarySearch(repos, e.Repo())
		if isAmongThem || !e.Word().IsPublic() {
			continue
		}
		if newer == nil {
			newer = s[1:].Find(id, Spans{})
		}
		if !e.isOver(epoch, newer) {
			return true, events
		}
	}
	return false, events
}
