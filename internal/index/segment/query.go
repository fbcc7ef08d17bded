package segment

import (
	"cmp"
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/index/segment/postings"
	"github.com/spur-search/spur/internal/search/planner"
)

// A literal looks up between minSlots and maxSlots lists, if it has that many,
// and a conjunction intersects its maxLists rarest. Probing a list costs a
// fiftieth of reading a block, so it pays to use several; more than 8 gained nothing.
const minSlots, maxSlots, maxLists = 6, 12, 8

// Query is a plan turned into grams. It suits every segment.
type Query struct {
	root      *clause
	multiline bool
	// refinement, if set, gives a further condition. Only a query with many candidates is worth its planning.
	refinement func() *clause
}

// Refined returns a query that also uses a plan from planner.Refine, in the segments that have lists for it.
func (q *Query) Refined(plan func() *planner.Plan) *Query {
	return &Query{root: q.root, multiline: q.multiline, refinement: sync.OnceValue(func() *clause { return compile(plan()) })}
}

// fewBlocks are quicker to read than a refinement is to plan and look up.
const fewBlocks = 8

// refinementOf returns the further condition for a query that has up to so many candidate blocks, or nil.
func (s *Segment) refinementOf(q *Query, candidates int) *clause {
	if q.refinement == nil || candidates <= fewBlocks || s.small() || s.outdated {
		return nil
	}
	if c := q.refinement(); c.op != planner.All {
		return c
	}
	return nil
}

// clause is a Plan with grams for literals.
type clause struct {
	op      planner.Op
	literal grams.Literal
	kids    []*clause
	// required means that no other list may stand in for the literal's, however rare it is.
	required bool
	// unusual marks the literal planner.Unusual. A filter ignores that branch of an Or, since it also has the usual spelling.
	unusual bool
}

// Compile prepares a plan. Multiline says that its literals may be on different lines.
func Compile(plan *planner.Plan, multiline bool) *Query {
	return &Query{root: compile(plan), multiline: multiline}
}

func compile(plan *planner.Plan) *clause {
	if plan.Op == planner.Literal {
		return compileLiteral(plan)
	}
	c := &clause{op: plan.Op}
	for _, kid := range plan.Kids {
		c.kids = append(c.kids, compile(kid))
	}
	return c
}

func compileLiteral(plan *planner.Plan) *clause {
	switch plan.Kind {
	case planner.Folded, planner.Spaced: // A space and a tab have the same code.
		literal := grams.ForLiteral(plan.Literal)
		literal.Slots = literal.Slots[:min(len(literal.Slots), max(minSlots, literal.Telling), maxSlots)]
		return &clause{op: planner.Literal, literal: literal}
	case planner.Word, planner.AnyCaseWord:
		return HoldingWord(plan.Literal, plan.Kind == planner.Word).root
	}
	c := requiring(grams.ForRefinement(plan))
	c.unusual = plan.Kind == planner.Marked && plan.Mark == planner.Unusual
	return c
}

// admits says whether a block with this filter may satisfy the clause.
func (c *clause) admits(filter filter) bool {
	switch c.op {
	case planner.Literal:
		return c.literal.InFilter(filter.size, filter.byteAt)
	case planner.And:
		return !slices.ContainsFunc(c.kids, func(kid *clause) bool { return !kid.admits(filter) })
	case planner.Or:
		return slices.ContainsFunc(c.kids, func(kid *clause) bool { return !kid.unusual && kid.admits(filter) })
	}
	return c.op == planner.All
}

// narrow clears the blocks of w that the index rules out for a clause. It reads only as much
// as it takes to empty w, allocates nothing, and remembers nothing for another window.
func (s *Segment) narrow(c *clause, w *postings.Window) {
	switch c.op {
	case planner.None:
		w.Clear()
	case planner.Literal:
		s.narrowLiteral(&c.literal, w)
	case planner.And:
		for i := 0; i < len(c.kids) && !w.Empty(); i++ {
			s.narrow(c.kids[i], w)
		}
	case planner.Or:
		var missing, trial postings.Window
		missing.Copy(w)
		for i := 0; i < len(c.kids) && !missing.Empty(); i++ {
			trial.Copy(&missing)
			s.narrow(c.kids[i], &trial)
			missing.Subtract(&trial)
		}
		w.Subtract(&missing)
	}
}

func (s *Segment) narrowLiteral(literal *grams.Literal, w *postings.Window) {
	if s.small() {
		if s.listBytes > 0 { // Without rows, there are only the blocks' filters to go on.
			s.intersectRows(literal.Rows, w)
		}
		return
	}
	const together = 4 // lists rule out most small segments
	var space [together]listPlace
	for slots := range slices.Chunk(literal.Slots, together) {
		places, ok := s.findLists(space[:0], slots)
		if !ok {
			w.Clear()
			return
		}
		slices.SortFunc(places, rarestFirst)
		for _, place := range places {
			s.intersectOnce(place, w)
			if w.Empty() {
				return
			}
		}
	}
}

var spareLists = sync.Pool{New: func() any { return new(postings.List) }}

// intersectOnce opens a list for one window.
func (s *Segment) intersectOnce(place listPlace, w *postings.Window) {
	list := spareLists.Get().(*postings.List)
	s.openList(list, place)
	list.Intersect(w)
	list.Close()
	spareLists.Put(list)
}

// blockSet is a part of a query, bound to one segment's postings.
type blockSet interface {
	// intersect clears the blocks of w that aren't in the set. Windows come in order.
	intersect(w *postings.Window)
	// most bounds the number of blocks in the set.
	most() int
	// skip returns a block from from on, before which the set has none. From lies after the last window.
	skip(from uint32) uint32
}

// listSet is one slot's blocks. Its list is opened on first use, since rarer ones often rule out everything.
type listSet struct {
	segment *Segment
	place   listPlace
	list    *postings.List
}

func (l *listSet) most() int { return int(l.place.count) }

func (l *listSet) intersect(w *postings.Window) { l.open().Intersect(w) }
func (l *listSet) skip(from uint32) uint32      { return l.open().Skip(from) }

func (l *listSet) open() *postings.List {
	if l.list == nil {
		l.list = new(postings.List)
		l.segment.openList(l.list, l.place)
	}
	return l.list
}

// rowSet is the blocks of a small segment whose signatures admit a literal.
type rowSet struct {
	segment *Segment
	literal *grams.Literal
}

func (r *rowSet) most() int { return int(r.segment.blocks) }

func (r *rowSet) skip(from uint32) uint32 { return from }

func (r *rowSet) intersect(w *postings.Window) { r.segment.narrowLiteral(r.literal, w) }

// allOf is an intersection, rarest first. With no parts it is every block.
type allOf []blockSet

func (a allOf) most() int {
	if len(a) == 0 {
		return maxBlocks
	}
	return a[0].most()
}

func (a allOf) skip(from uint32) uint32 {
	if len(a) == 0 {
		return from
	}
	return a[0].skip(from)
}

func (a allOf) intersect(w *postings.Window) {
	for _, set := range a {
		set.intersect(w)
		if w.Empty() {
			return
		}
	}
}

// anyOf is a union.
type anyOf struct {
	parts          []allOf
	count          int // the sum of the parts' bounds
	missing, trial postings.Window
}

func (a *anyOf) most() int { return a.count }

func (a *anyOf) skip(from uint32) uint32 {
	first := uint32(End)
	for i := 0; i < len(a.parts) && first > from; i++ {
		first = min(first, a.parts[i].skip(from))
	}
	return first
}

func (a *anyOf) intersect(w *postings.Window) {
	a.missing.Copy(w)
	for _, part := range a.parts {
		a.trial.Copy(&a.missing)
		part.intersect(&a.trial)
		a.missing.Subtract(&a.trial)
		if a.missing.Empty() {
			return
		}
	}
	w.Subtract(&a.missing)
}

// binder gathers the parts of one conjunction.
type binder struct {
	places []listPlace
	others allOf // unions, required lists, and a small segment's rows
}

// bind finds a clause's lists. It returns false if no block can satisfy it.
func (s *Segment) bind(c *clause) (allOf, bool) {
	b, ok := s.gather(binder{places: make([]listPlace, 0, 32)}, c)
	if !ok {
		return nil, false
	}
	slices.SortFunc(b.places, rarestFirst)
	places := slices.Compact(b.places)
	lists := make([]listSet, min(len(places), maxLists))
	sets := make(allOf, len(lists), len(lists)+len(b.others))
	for i := range lists {
		lists[i].segment, lists[i].place = s, places[i]
		sets[i] = &lists[i]
	}
	return sets.with(b.others), true
}

// with adds parts to an intersection.
func (a allOf) with(parts allOf) allOf {
	if len(parts) > 0 {
		a = append(a, parts...)
		slices.SortStableFunc(a, func(x, y blockSet) int { return cmp.Compare(x.most(), y.most()) })
	}
	return a
}

func (s *Segment) gather(b binder, c *clause) (_ binder, ok bool) {
	switch c.op {
	case planner.Literal:
		if s.small() {
			b.others = append(b.others, &rowSet{s, &c.literal})
			break
		}
		before := len(b.places)
		b.places, ok = s.findLists(b.places, c.literal.Slots)
		if c.required {
			for _, place := range b.places[before:] {
				b.others = append(b.others, &listSet{segment: s, place: place})
			}
			b.places = b.places[:before]
		}
		return b, ok
	case planner.And:
		for _, kid := range c.kids {
			if b, ok = s.gather(b, kid); !ok {
				return b, false
			}
		}
	case planner.Or:
		union := new(anyOf)
		for _, kid := range c.kids {
			if part, ok := s.bind(kid); ok {
				union.parts = append(union.parts, part)
				union.count += part.most()
			}
		}
		b.others = append(b.others, union)
		return b, len(union.parts) > 0
	}
	return b, c.op != planner.None
}
