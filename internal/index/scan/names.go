package scan

import (
	"strings"

	"github.com/spur-search/spur/internal/index/paths"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
)

// namePlans find a query's names in the lists of the classes. Most shards have no candidate, and need none.
type namePlans struct {
	// content has, by term and class, a plan for definitions or words, or nil.
	content [][rank.Other]*segment.Query
	// files are for the index of paths, in exact case and in any.
	files [2]*segment.Query
}

func planNames(r *rank.Ranking) *namePlans {
	plans := &namePlans{content: make([][rank.Other]*segment.Query, len(r.Terms))}
	var stems []string
	for term, names := range r.Terms {
		for _, class := range []rank.Class{rank.DefinesExactly, rank.Defines} {
			plans.content[term][class] = planAny(names.Defined, class, segment.Defining)
		}
		for _, class := range []rank.Class{rank.WordExactly, rank.Word} {
			plans.content[term][class] = planAny(names.Words, class, segment.HoldingWord)
		}
		for _, name := range names.Files {
			stems = append(stems, string(paths.Stem([]byte(strings.ReplaceAll(name, "\n", " ")))))
		}
	}
	if len(stems) > 0 {
		plans.files = [...]*segment.Query{planAny(stems, rank.NamedExactly, segment.Defining).Rough(), planAny(stems, rank.Named, segment.Defining).Rough()}
	}
	return plans
}

func planAny(names []string, class rank.Class, plan func(name string, exactCase bool) *segment.Query) *segment.Query {
	if len(names) == 0 {
		return nil
	}
	each := make([]*segment.Query, len(names))
	for i, name := range names {
		each[i] = plan(name, class.ExactCase())
	}
	return segment.Either(each...)
}

// planSymbol narrows a symbol: term's plan to the blocks that have a definition which may match.
func planSymbol(p *query.Pattern, inText *segment.Query) *segment.Query {
	name, ok := symbolName(p)
	if !ok {
		return segment.Both(segment.DefiningAny(), inText)
	}
	return segment.Defining(name, !p.IgnoresCase())
}

// symbolName returns the name by which a symbol: term can be looked up, if there is one.
// The lists have a name as it was written, and one that isn't ASCII may match in other Unicode forms.
func symbolName(p *query.Pattern) (name string, ok bool) {
	name, ok = p.Literal()
	return name, ok && !strings.ContainsFunc(name, func(r rune) bool { return r > 0x7f })
}
