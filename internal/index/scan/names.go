package scan

import (
	"strings"

	"github.com/spur-search/spur/internal/index/paths"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
)

// namePlans find a query's names in the lists of the classes. Most shards have no candidate, and need none.
type namePlans struct {
	// content has, by term and class, a plan for definitions, words or the phrase, or nil.
	content [][rank.Other]*segment.Query
	// matching has those of content that are a term's, narrowed to the blocks where the term may match.
	matching [][rank.Other]*segment.Query
	// files are by class, for the index of paths.
	files [rank.Other]*segment.Query
}

func planNames(c *compiled) *namePlans {
	plans := &namePlans{content: make([][rank.Other]*segment.Query, c.wholePassage()+1)}
	plans.matching = make([][rank.Other]*segment.Query, c.wholePassage())
	for class := range rank.Other {
		var stems []string
		for _, term := range c.termsOf[class] {
			names := c.namesOf(term)
			switch class.Basis() {
			case rank.ByDefinition:
				// A qualified name is Meant by any kind.
				major := class.Major() && (class != rank.Meant || term == c.wholePassage())
				plans.content[term][class] = planDefinitions(names.Defined, class.ExactCase(), major)
			case rank.ByWords:
				plans.content[term][class] = planAny(names.Words, class.ExactCase(), segment.HoldingWord)
			case rank.ByPath:
				for _, name := range names.Files {
					stems = append(stems, string(paths.Stem([]byte(strings.ReplaceAll(name, "\n", " ")))))
				}
			}
			named := plans.content[term][class]
			switch {
			case named == nil || term == c.wholePassage():
			case c.Terms[term].Pattern.Multiline: // No one block need have all of its match.
				plans.matching[term][class] = named
			default:
				plans.matching[term][class] = c.patterns[term].inContent.Narrowed(named)
			}
		}
		if len(stems) > 0 {
			plans.files[class] = planDefinitions(stems, class.ExactCase(), false).Rough()
		}
	}
	if c.ranking.Phrase != nil {
		plans.content[c.wholePassage()][rank.Phrase] = segment.Compile(planner.For(c.ranking.Phrase), false)
	}
	return plans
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
