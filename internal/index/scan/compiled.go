package scan

import (
	"regexp/syntax"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/spur-search/spur/internal/index/lines"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/wire"
)

// cachedQueries carries a query from its probe to its fetch, a sixth of a second at peak.
// Each may hold a few megabytes of DFAs, so there are no more. It holds no results.
const cachedQueries = 64

var compiledQueries, _ = lru.New[queryKey, *compiled](cachedQueries) // It fails only for a size under 1.

// compiled is a query made ready to run. All shards and requests of a process share it.
type compiled struct {
	*query.Query
	patterns []pattern // by term
	// patternCount is how many terms have one.
	patternCount int
	// contentTerms are the terms that read content, and lineTerms those of them that give lines.
	contentTerms, lineTerms []int
	alternatives            []alternative
	// readsRepo means that some term tells apart two repositories that have a blob at one path.
	readsRepo bool
	// dialects holds, for each language term, all the languages that it finds.
	dialects  [][]string
	obstacles query.Obstacles
	// lateTiers is lateTiersOf the whole query.
	lateTiers *query.Expr
	// labels is labelsFor the whole query.
	labels [][]locations.Label
	// isLoneTerm means that the query has one term that reads content, and that labels stand for any others.
	isLoneTerm bool

	ranking   *rank.Ranking
	namePlans [rank.Other]namePlans
	// termsOf has, for each class, the terms that have names for it. The wholePassage counts as one.
	termsOf [rank.Other][]int
	// qualifiedTerms are the positive symbol: terms with a qualified name.
	qualifiedTerms []int
	// matchers share the memory of their DFAs. That of the phrase has its own.
	matchers *match.Group
	phrase   lazy[*match.Matcher]
	// wantsDefinitions means that reading a block must also read its definitions.
	wantsDefinitions bool
	forLines         lines.Query
	hasUses          bool
	hasSymbol        bool
	hasWeakPath      bool
	// isWatch means that the query has a term for the View's arrivals.
	isWatch bool
}

type pattern struct {
	// unplanned means that the index can rule nothing out.
	unplanned bool
	// byName is for a symbol: term that the lists of names find, so that it reads little.
	byName bool
	// findsVariants is for a language term that may hold where no language is stored: see variants.go.
	findsVariants bool
	// usedNames are the spellings of a uses: term's name.
	usedNames []string
	term      *query.Term
	plan      *planner.Plan
	// A shard that its bound rules out needs none of these, and most shards have no candidate to match.
	text, content, paths lazy[*segment.Query]
	matcher              lazy[*match.Matcher]
	// extensions is extensionsOf a path: term.
	extensions []locations.Label
	// isOnlyExtension means that those labels say about all that the term does.
	isOnlyExtension bool
	// stems is stemsOf a path: term that has no extensions.
	stems *segment.Query
	// weakPath is the plan of a path: term that may be costly to test on many paths. That is left to an
	// audit, so that it is charged. Until then only the plan rules a path out.
	weakPath *planner.Plan
}

// lazy is a value that is made when it is first needed. Unlike sync.OnceValue, it allocates nothing.
type lazy[T any] struct {
	once  sync.Once
	value T
}

func (l *lazy[T]) get(create func() T) T {
	l.once.Do(func() { l.value = create() })
	return l.value
}

// inText finds the blocks where the pattern may match.
func (p *pattern) inText() *segment.Query {
	return p.text.get(func() *segment.Query {
		return segment.Compile(p.plan, p.term.Pattern.Multiline).Refined(func() *planner.Plan { return planner.Refine(p.term.Pattern) })
	})
}

// inContent finds those where its term may hold.
func (p *pattern) inContent() *segment.Query {
	if p.term.Kind != query.Symbol {
		return p.inText()
	}
	return p.content.get(func() *segment.Query { return planSymbol(*p.term, p.inText()) })
}

// inPaths is inText for an index of paths, each of which is one line.
func (p *pattern) inPaths() *segment.Query {
	return p.paths.get(func() *segment.Query {
		if p.weakPath != nil {
			return segment.Compile(p.weakPath, false).ForPaths()
		}
		return p.inText().ForPaths()
	})
}

// Matcher implements lines.Patterns.
func (c *compiled) Matcher(term int) *match.Matcher {
	return c.patterns[term].matcher.get(func() *match.Matcher { return c.matchers.Compile(c.Terms[term].Pattern) })
}

// PhraseMatcher implements lines.Patterns.
func (c *compiled) PhraseMatcher() *match.Matcher {
	return c.phrase.get(func() *match.Matcher { return match.Compile(c.ranking.Phrase) })
}

type queryKey struct {
	source  string
	isWatch bool
}

func compile(view *wire.View) (*compiled, error) {
	key := queryKey{view.GetQuery(), view.GetArrivals() != nil}
	if c, ok := compiledQueries.Get(key); ok {
		return c, nil
	}
	q, err := query.Parse(key.source)
	if err != nil {
		return nil, err
	}
	if key.isWatch {
		q.RequireArrival()
	}
	c := &compiled{isWatch: key.isWatch, Query: q, patterns: make([]pattern, len(q.Terms)), dialects: make([][]string, len(q.Terms)), obstacles: q.Obstacles()}
	c.ranking = rank.For(q)
	c.listTermsOfClasses()
	c.matchers = match.NewGroup(regexTerms(q), func() { compiledQueries.Remove(key) })
	for i, term := range q.Terms {
		if term.Pattern != nil {
			c.patterns[i].prepare(&q.Terms[i])
			c.patternCount++
		}
		if term.Kind == query.Path {
			c.patterns[i].preparePath(term.Pattern)
			c.hasWeakPath = c.hasWeakPath || c.patterns[i].weakPath != nil
		}
		if term.Kind == query.Symbol {
			c.patterns[i].byName = symbolNames(term) != nil
			c.patterns[i].unplanned, c.hasSymbol = false, true
		}
		if term.Kind == query.Uses {
			c.patterns[i].usedNames, c.hasUses = q.UsedNames(term), true
		}
		if term.Qualified != nil && term.Positive {
			c.qualifiedTerms = append(c.qualifiedTerms, i)
		}
		if term.Kind == query.Language {
			c.dialects[i] = linguist.WithDialects(term.Name)
			c.patterns[i].findsVariants = slices.ContainsFunc(c.dialects[i], linguist.HasVariants)
		}
		if readsContent(term.Kind) {
			c.contentTerms = append(c.contentTerms, i)
			if term.Positive {
				c.lineTerms = append(c.lineTerms, i)
			}
		}
		c.readsRepo = c.readsRepo || readsRepo(term.Kind)
	}
	c.addAlternatives(q.Root)
	c.wantsDefinitions = c.readsCode() || len(c.ranking.Widest) > 0 && !q.History
	c.forLines = lines.Query{Terms: q.Terms, LineTerms: c.lineTerms, Ranking: c.ranking, Patterns: c, History: q.History, Signs: q.Signs}
	c.forLines.Prepare()
	c.labels, c.lateTiers = c.labelsFor(q.Root, true), c.lateTiersOf(q.Root)
	c.isLoneTerm = len(c.contentTerms) == 1 && c.lateTiers == nil && len(q.Terms) == 1+len(c.labels) && !c.outrunsLabels()
	compiledQueries.Add(key, c)
	return c, nil
}

// listTermsOfClasses fills termsOf.
func (c *compiled) listTermsOfClasses() {
	terms := make([]int, 0, rank.Other)
	for class := range rank.Other {
		first := len(terms)
		for term := range c.wholePassage() + 1 {
			if len(c.namesOf(term).For(class)) > 0 {
				terms = append(terms, term)
			}
		}
		c.termsOf[class] = terms[first:]
	}
}

// readsCode reports whether a location's language decides where some term matches.
func (c *compiled) readsCode() bool { return c.hasSymbol || c.hasUses }

// preparePath adds what a path: term needs.
func (p *pattern) preparePath(source *query.Pattern) {
	p.extensions = extensionsOf(source)
	p.isOnlyExtension = p.extensions != nil && isOnlyExtension(source)
	if p.extensions != nil {
		return
	}
	p.stems = stemsOf(source)
	if _, isLiteral := source.Literal(); p.stems == nil && (!isLiteral || p.unplanned) {
		p.weakPath = p.plan
	}
}

// outrunsLabels reports whether some path: term has labels, and may rule out far more than they do.
func (c *compiled) outrunsLabels() bool {
	for i := range c.patterns {
		if c.patterns[i].extensions != nil && !c.patterns[i].isOnlyExtension {
			return true
		}
	}
	return false
}

// regexTerms counts the terms that may need a large DFA.
func regexTerms(q *query.Query) (count int) {
	for _, term := range q.Terms {
		if term.Pattern != nil && term.Pattern.Regexp.Op != syntax.OpLiteral {
			count++
		}
	}
	return count
}

// prepare plans a term that has a pattern.
func (p *pattern) prepare(term *query.Term) {
	p.term, p.plan = term, planner.For(term.Pattern)
	p.unplanned = p.plan.Op == planner.All && p.inText().IsUnplanned()
}

func readsContent(kind query.Kind) bool { return kind.ReadsContent() }

func readsRepo(kind query.Kind) bool {
	return kind.NamesRepos() || kind == query.Ref || kind == query.Fork || kind == query.Archived || kind.IsDate() || kind == query.Arrived
}

// iterate combines the iterators that leaf gives into one that yields a superset of where e
// holds. Nil, from leaf or as the result, stands for everything.
func iterate(e *query.Expr, leaf func(term int) segment.Iterator) segment.Iterator {
	switch e.Op {
	case query.Leaf:
		return leaf(e.Term)
	case query.Not:
		return nil
	}
	kids := make([]segment.Iterator, 0, len(e.Kids))
	for _, kid := range e.Kids {
		if it := iterate(kid, leaf); it != nil {
			kids = append(kids, it)
		} else if e.Op == query.Or {
			return nil
		}
	}
	switch {
	case len(kids) == 0:
		return nil
	case e.Op == query.Or:
		return segment.Or(kids...)
	default:
		return segment.And(kids...)
	}
}

func tri(holds bool) query.Tri {
	if holds {
		return query.Yes
	}
	return query.No
}
