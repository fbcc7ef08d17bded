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
	name locations.ListName
	locations.SeenList
	terms     [fewTerms]int
	termCount int
	copied    *segment.Subset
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
	run := slices.Index(v.parts.Stack, in)
	if v.runMasks[run] == nil {
		return v.request.IteratorOf(in.Lists.Named(name))
	}
	seen := v.seenListOf(run, name)
	if seen.copied == nil && !seen.admits(term) {
		seen.copied = seen.Copy(in, v.request.scratch.Spend)
	}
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

// seenListOf takes one of the Stack, which has a mask. The result lasts until the next call.
func (v *View) seenListOf(run int, name locations.ListName) *seenList {
	if len(v.seenLists) != len(v.parts.Stack) {
		v.seenLists = v.request.seenListTables.Make(len(v.parts.Stack))
	}
	known, in := v.seenLists[run], v.parts.Stack[run]
	for i := range known {
		if known[i].name == name {
			return &known[i]
		}
	}
	if len(known) == cap(known) {
		known = append(v.request.seenLists.Make(2*len(known) + 2)[:0], known...)
	}
	v.seenLists[run] = append(known, seenList{name: name, SeenList: in.Narrow(v.runMasks[run], in.Lists.Named(name))})
	return &v.seenLists[run][len(known)]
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
