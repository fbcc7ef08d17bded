package visibility

import (
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
)

// seenList is what a request knows of one of a run's own lists, such as that of a language.
//
// Each reader of a long list steps over its hidden positions, and a query could name one list in hundreds of terms to
// multiply that time. So once it has more than fewTerms, the request copies what is visible, and later readers get that.
type seenList struct {
	locations.SeenList
	terms     [fewTerms]int
	termCount int
	copied    *segment.Subset
}

type listInRun struct {
	run  *locations.Run
	name locations.ListName
}

// fewTerms with one list cover what people type. A copy can take milliseconds.
const fewTerms = 4

// NoTerm stands for a reader that the query didn't ask for.
const NoTerm = -1

// admits notes a term that reads the list, and reports whether it is among the first few.
func (l *seenList) admits(term int) bool {
	if slices.Contains(l.terms[:l.termCount], term) {
		return true
	}
	if l.termCount == fewTerms {
		return false
	}
	l.terms[l.termCount] = term
	l.termCount++
	return true
}

// SeenOf returns the visible part of one of a run's own lists, for a term. It narrows each only once, whatever the query.
// An absent list takes the same steps as one that is wholly hidden, or each term would tell them apart.
func (v *View) SeenOf(term int, in *locations.Run, name locations.ListName) segment.Iterator {
	mask := v.MaskOf(in)
	if mask == nil {
		return v.request.IteratorOf(in.Lists.Named(name))
	}
	key := listInRun{in, name}
	seen, ok := v.request.seenLists[key]
	if !ok {
		seen.SeenList = in.Narrow(mask, in.Lists.Named(name))
	}
	if seen.copied == nil && !seen.admits(term) {
		seen.copied = seen.Copy(in, v.request.scratch.Spend)
	}
	if v.request.seenLists == nil {
		v.request.seenLists = map[listInRun]seenList{}
	}
	v.request.seenLists[key] = seen
	switch {
	case seen.Estimate() == 0:
		return segment.Empty
	case seen.copied != nil:
		return seen.copied
	}
	own := v.request.seenListArena.New()
	*own = seen.SeenList
	return own
}

// IteratorOf returns an iterator over all of a list, which lasts until Reset.
func (r *Request) IteratorOf(list locations.Postings) segment.Iterator {
	if list.Len() == 0 {
		return segment.Empty
	}
	own := r.postingsArena.New()
	*own = list
	return own
}
