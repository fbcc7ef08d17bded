package segment

import (
	"cmp"
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/index/segment/postings"
	"github.com/spur-search/spur/internal/search/planner"
)

// Query is a plan turned into grams. It suits every segment.
type Query struct {
	root      *clause
	multiline bool
	// byName means that it looks up only words or definitions. Their lists are short, and seldom rule each other out.
	byName bool
	// refinement, if set, gives a further condition. Only a query with some candidate is worth its planning.
	refinement func() *clause
}

// Refined returns a query that also uses a plan from planner.Refine, in the segments that have lists for it.
func (q *Query) Refined(plan func() *planner.Plan) *Query {
	return &Query{root: q.root, multiline: q.multiline, refinement: sync.OnceValue(func() *clause { return compile(plan()) })}
}

// refinementOf returns the further condition for a query that has up to so many candidate blocks, or nil.
func (s *Segment) refinementOf(q *Query, candidates int) *clause {
	if q.refinement == nil || candidates == 0 || s.outdated {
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
		return requiring(grams.ForLiteral(plan.Literal))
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

// holds says whether a block with these slots satisfies the clause.
func (c *clause) holds(slots grams.Set) bool {
	switch c.op {
	case planner.Literal:
		return !slices.ContainsFunc(c.literal.Slots, func(slot uint32) bool { return !slots.Has(slot) })
	case planner.And:
		return !slices.ContainsFunc(c.kids, func(kid *clause) bool { return !kid.holds(slots) })
	case planner.Or:
		return slices.ContainsFunc(c.kids, func(kid *clause) bool { return kid.holds(slots) })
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
			s.intersectRows(literal, w)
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
		l.list = l.segment.scratch.lists.New()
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

// bind finds a clause's lists. It returns false if no block can satisfy it.
func (s *Segment) bind(c *clause) (allOf, bool) {
	sc, start := s.scratch, len(s.scratch.places)
	defer func() { sc.places = sc.places[:start] }()
	others, ok := s.gather(nil, c)
	if !ok {
		return nil, false
	}
	places := sc.places[start:]
	if len(places) == 0 {
		slices.SortStableFunc(others, smallestFirst)
		return others, true
	}
	slices.SortFunc(places, rarestFirst)
	places = slices.Compact(places)
	sets := allOf(sc.sets.Make(len(places) + len(others)))[:0]
	for _, place := range places {
		sets = append(sets, s.newListSet(place))
	}
	return sets.with(others), true
}

func (s *Segment) newListSet(place listPlace) *listSet {
	set := s.scratch.listSets.New()
	set.segment, set.place = s, place
	return set
}

func smallestFirst(a, b blockSet) int { return cmp.Compare(a.most(), b.most()) }

// with adds parts to an intersection.
func (a allOf) with(parts allOf) allOf {
	if len(parts) > 0 {
		a = append(a, parts...)
		slices.SortStableFunc(a, smallestFirst)
	}
	return a
}

// gather finds the parts of a conjunction. Lists that may stand in for each other go on the scratch's stack
// of places. The rest are appended to others: unions, required lists, and a small segment's rows.
func (s *Segment) gather(others allOf, c *clause) (_ allOf, ok bool) {
	sc := s.scratch
	switch c.op {
	case planner.Literal:
		if s.small() {
			return sc.appendSet(others, &rowSet{s, &c.literal}), true
		}
		sc.places, ok = s.findLists(sc.places, c.literal.Slots)
		return others, ok
	case planner.And:
		for _, kid := range c.kids {
			others, ok = s.gather(others, kid)
			if !ok {
				return nil, false
			}
		}
	case planner.Or:
		return s.gatherUnion(others, c.kids)
	}
	return others, c.op != planner.None
}

// gatherUnion is gather for the kids of an Or.
func (s *Segment) gatherUnion(others allOf, kids []*clause) (_ allOf, ok bool) {
	sc := s.scratch
	parts, count := sc.parts.Make(len(kids))[:0], 0
	for _, kid := range kids {
		if part, ok := s.bind(kid); ok {
			parts = append(parts, part)
			count += part.most()
		}
	}
	if len(parts) == 0 {
		return nil, false
	}
	if len(parts) == 1 { // Most words have one spelling.
		for _, set := range parts[0] {
			others = sc.appendSet(others, set)
		}
		return others, true
	}
	union := sc.unions.New()
	union.parts, union.count = parts, count
	return sc.appendSet(others, union), true
}
