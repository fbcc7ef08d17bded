package visibility

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
)

// While a huge repository is refiled, a caller may read it by its new readers, and have just lost the list that it is still filed
// under. Other repositories share that list. So the request borrows it, and takes those out of its masks again: see wire.FiledRepo.Lent.

// borrowLists adds the lent lists to those that the masks are made from.
func (r *Request) borrowLists() {
	r.borrowed = nil
	own := r.caller.Ranker
	for _, repo := range r.view.GetFiled() {
		if word := access.Word(repo.Word); repo.Lent && !r.caller.Ranker.CanRead(word) {
			r.borrowed = append(r.borrowed, word.List())
			r.caller.Ranker.Lists = roaring.BitmapOf(r.borrowed...)
			if own.Lists != nil {
				r.caller.Ranker.Lists.Or(own.Lists)
			}
		}
	}
}

// isBesideLent reports whether a location has a borrowed list, and isn't of a repository that it was lent for.
func (r *Request) isBesideLent(at locations.Ref) bool {
	if len(r.borrowed) == 0 || at.Word().IsPublic() || !slices.Contains(r.borrowed, at.Word().List()) {
		return false
	}
	return !r.view.Lends(at.Repo())
}

// hideBesideLent takes those locations out of the masks of the runs, before the caller's own docs are found.
func (v *View) hideBesideLent() {
	for _, list := range v.request.borrowed {
		for i, run := range v.parts.Stack {
			for position := range run.Lists.With(locations.ByReaders, list).All() {
				if !v.request.meter.Spend(meter.CostOfTest) {
					return
				}
				if v.runMasks[i].Has(position) && v.request.isBesideLent(run.At(position)) {
					v.runMasks[i].Remove(run, position)
				}
			}
		}
	}
}
