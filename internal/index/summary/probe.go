package summary

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
)

// Probe is a query, hashed once for all summaries.
type Probe struct {
	query   *query.Query
	ranking *rank.Ranking
	// isUnknown says that the query has a kind of term that a summary can't bound.
	isUnknown bool
	terms     []probedTerm
	phrase    *gramPlan
	// names has those of each class of definitions or of paths.
	names [rank.Classes][]entry
}

type probedTerm struct {
	grams *gramPlan
	// A path that matches the term has one of extensions, unless that is nil.
	extensions []string
	words      []entry
	// hasUnlistedWord says that one of the term's words is too short or too long to be in a summary.
	hasUnlistedWord bool
}

// gramPlan is a planner.Plan whose literals are hashed.
type gramPlan struct {
	isOr     bool
	kids     []*gramPlan
	byLength [17][]uint64
}

// NewProbe prepares a query.
func NewProbe(q *query.Query) *Probe {
	p := &Probe{query: q, ranking: rank.For(q), terms: make([]probedTerm, len(q.Terms))}
	for i, term := range q.Terms {
		switch term.Kind {
		case query.Text, query.Content:
			p.terms[i].grams = hashPlan(planner.For(term.Pattern))
		case query.Path:
			p.terms[i].extensions = extensionsOf(term.Pattern)
		case query.Symbol, query.Uses, query.Ref:
			p.isUnknown = true
		}
		for _, name := range p.ranking.Terms[i].Words {
			p.terms[i].words = append(p.terms[i].words, entryOf(name, word))
			if utf8.RuneCountInString(name) < shortestWord || len(name) > longestWord {
				p.terms[i].hasUnlistedWord = true
			}
		}
	}
	if p.ranking.Phrase != nil {
		p.phrase = hashPlan(planner.For(p.ranking.Phrase))
	}
	for _, class := range p.ranking.Classes {
		for _, names := range append(slices.Clone(p.ranking.Terms), p.ranking.Joined) {
			for _, name := range names.For(class) {
				p.names[class] = append(p.names[class], entryOf(name, roleFor(class)))
			}
		}
	}
	return p
}

func entryOf(name string, r role) entry {
	return newEntry([]byte(name), planner.Fold(nil, []byte(name)), r)
}

func extensionsOf(pattern *query.Pattern) (extensions []string) {
	for _, ending := range planner.Endings(pattern) {
		if !strings.Contains(ending, ".") {
			return nil
		}
		extensions = append(extensions, string(extensionOf(planner.Fold(nil, []byte(ending)))))
	}
	return extensions
}

func hashPlan(plan *planner.Plan) *gramPlan {
	hashed := &gramPlan{isOr: plan.Op == planner.Or}
	for _, kid := range plan.Kids {
		hashed.kids = append(hashed.kids, hashPlan(kid))
	}
	eachPlainRun([]byte(plan.Literal), func(run []byte) {
		for _, length := range []int{privateGram, 8, 12, 16} {
			for end := length; end <= len(run); end++ {
				hashed.byLength[length] = append(hashed.byLength[length], hashGram(run[end-length:end]))
			}
		}
	})
	return hashed
}

// Bound returns a bound that no hit among the summary's files beats.
func (s *Summary) Bound(p *Probe) Bound {
	if p.isUnknown {
		return 0
	}
	among := s.mayMatch(p, p.query.Root)
	if among == 0 {
		return Nothing
	}
	for _, class := range p.ranking.Classes {
		best := nowhere
		switch class.Basis() {
		case rank.ByNothing:
			best = s.bestOf(among)
		case rank.ByPhrase:
			best = s.bestOf(s.holders(p.phrase, among))
		case rank.ByWords:
			best = s.bestWithWords(p, p.ranking.Words, class.ExactCase(), among)
		default:
			best = s.bestOfAny(p.names[class], class.ExactCase(), among)
		}
		if best != nowhere {
			return best.in(class)
		}
	}
	return Nothing
}

// mayMatch returns the families in which an expression may hold.
func (s *Summary) mayMatch(p *Probe, e *query.Expr) (among familySet) {
	switch e.Op {
	case query.And:
		among = s.present
		for _, kid := range e.Kids {
			among &= s.mayMatch(p, kid)
		}
	case query.Or:
		for _, kid := range e.Kids {
			among |= s.mayMatch(p, kid)
		}
	case query.Leaf:
		among = s.mayHold(&p.query.Terms[e.Term], &p.terms[e.Term])
	default:
		among = s.present
	}
	return among
}

func (s *Summary) mayHold(term *query.Term, probed *probedTerm) (among familySet) {
	switch {
	case probed.grams != nil:
		return s.holders(probed.grams, s.present)
	case term.Kind == query.Language:
		return s.present & (1 << familyOf(term.Name))
	case probed.extensions == nil:
		return s.present
	}
	for _, extension := range probed.extensions {
		among |= s.byExtension[extension]
	}
	return among
}

// holders returns those of some families whose grams may satisfy a plan.
func (s *Summary) holders(plan *gramPlan, among familySet) familySet {
	if plan.isOr {
		var found familySet
		for _, kid := range plan.kids {
			found |= s.holders(kid, among&^found)
		}
		return found
	}
	for i := range s.filters {
		f := &s.filters[i]
		for _, gram := range plan.byLength[f.length] {
			if among == 0 {
				return 0
			}
			among = f.holders(gram, among)
		}
	}
	for _, kid := range plan.kids {
		among = s.holders(kid, among)
	}
	return among
}

func (s *Summary) bestOf(among familySet) place {
	best := nowhere
	for family, own := range s.best {
		if among>>family&1 != 0 {
			best = min(best, own)
		}
	}
	return best
}

func (s *Summary) bestOfAny(names []entry, exactCase bool, among familySet) place {
	best := nowhere
	for _, name := range names {
		best = min(best, s.bestPlace(name, exactCase, among))
	}
	return best
}

// bestWithWords takes the worst place of an And's terms, since a file that has them all is no better than the best file of each.
func (s *Summary) bestWithWords(p *Probe, e *query.Expr, exactCase bool, among familySet) place {
	if e.Op == query.Leaf {
		term := &p.terms[e.Term]
		if !s.hasWords || term.hasUnlistedWord {
			return s.bestOf(among)
		}
		return s.bestOfAny(term.words, exactCase, among)
	}
	places := make([]place, len(e.Kids))
	for i, kid := range e.Kids {
		places[i] = s.bestWithWords(p, kid, exactCase, among)
	}
	if e.Op == query.And {
		return slices.Max(places)
	}
	return slices.Min(places)
}
