package scan

import (
	"slices"
	"strings"
	"sync"

	"github.com/spur-search/spur/internal/index/paths"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
)

// namePlans find a query's names in the lists of one class. Most scans get to few classes, so each is planned when it is first needed.
type namePlans struct {
	planned, narrowed sync.Once
	// content has, by term, a plan for definitions, words or the phrase, or nil.
	content []*segment.Query
	// matching has those of content that are a term's, narrowed to the blocks where the term may match.
	matching []*segment.Query
	// files is for the index of paths.
	files *segment.Query
}

// plansFor returns those of a class, without matching.
func (c *compiled) plansFor(class rank.Class) *namePlans {
	plans := &c.namePlans[class]
	plans.planned.Do(func() {
		if class.Basis() == rank.ByPath {
			plans.files = c.planFileNames(class)
			return
		}
		plans.content = make([]*segment.Query, c.wholePassage()+1)
		for _, term := range c.termsOf[class] {
			plans.content[term] = c.planNames(term, class)
		}
		if class == rank.Phrase && c.ranking.Phrase != nil {
			plans.content[c.wholePassage()] = segment.Compile(planner.For(c.ranking.Phrase), false)
		}
	})
	return plans
}

// matchingPlan returns a term's plan for a class, less the blocks where the term can't match.
func (c *compiled) matchingPlan(term int, class rank.Class) *segment.Query {
	plans := c.plansFor(class)
	plans.narrowed.Do(func() {
		plans.matching = slices.Clone(plans.content[:c.wholePassage()])
		for i, named := range plans.matching {
			if named != nil && !c.Terms[i].Pattern.Multiline { // No one block need have all of a match that spans lines.
				plans.matching[i] = c.patterns[i].inContent().Narrowed(named)
			}
		}
	})
	return plans.matching[term]
}

func (c *compiled) planNames(term int, class rank.Class) *segment.Query {
	names := c.namesOf(term)
	if class.Basis() == rank.ByWords {
		return planAny(names.Words, class.ExactCase(), segment.HoldingWord)
	}
	// A qualified name is Meant by any kind.
	major := class.Major() && (class != rank.Meant || term == c.wholePassage())
	return planDefinitions(names.Defined, class.ExactCase(), major)
}

func (c *compiled) planFileNames(class rank.Class) *segment.Query {
	var stems []string
	for _, term := range c.termsOf[class] {
		for _, name := range c.namesOf(term).Files {
			stems = append(stems, string(paths.Stem([]byte(strings.ReplaceAll(name, "\n", " ")))))
		}
	}
	if len(stems) == 0 {
		return nil
	}
	return planDefinitions(stems, class.ExactCase(), false).Rough()
}

// stemsOf finds a path: term's files by their names, or is nil unless the pattern spells out whole paths.
// The grams of ^src$ would admit every file in any folder of that name.
func stemsOf(p *query.Pattern) *segment.Query {
	var stems []string
	for _, whole := range planner.Wholes(p) {
		stems = append(stems, string(paths.Stem([]byte(whole[strings.LastIndexByte(whole, '/')+1:]))))
	}
	if len(stems) == 0 || slices.Contains(stems, "") {
		return nil
	}
	return planDefinitions(stems, false, false).Rough()
}

func planDefinitions(names []string, exactCase, major bool) *segment.Query {
	if major {
		return planAny(names, exactCase, segment.DefiningMajor)
	}
	return planAny(names, exactCase, segment.Defining)
}

func planAny(names []string, exactCase bool, plan func(name string, exactCase bool) *segment.Query) *segment.Query {
	if len(names) == 0 {
		return nil
	}
	each := make([]*segment.Query, len(names))
	for i, name := range names {
		each[i] = plan(name, exactCase)
	}
	return segment.Either(each...)
}

// planSymbol narrows a symbol: term's plan to the blocks that have a definition which may match.
func planSymbol(term query.Term, inText *segment.Query) *segment.Query {
	names := symbolNames(term)
	if names == nil {
		return segment.Both(segment.DefiningAny(), inText)
	}
	return planDefinitions(names, !term.Pattern.IgnoresCase(), false)
}

// symbolNames returns those by which a symbol: term can be looked up, if it can.
// The lists have a name as it was written, and one that isn't ASCII may match in other Unicode forms.
func symbolNames(term query.Term) []string {
	name, isLiteral := term.Pattern.Literal()
	switch {
	case !isLiteral || strings.ContainsFunc(name, func(r rune) bool { return r > 0x7f }):
		return nil
	case term.Sign != "":
		return []string{name[len(term.Sign):], name}
	case term.Qualified != nil:
		return []string{term.Qualified.Name, name}
	}
	return []string{name}
}
