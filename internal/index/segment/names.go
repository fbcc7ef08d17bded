package segment

import (
	"slices"

	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/symbols"
)

// These queries use the lists of words and definitions.

func requiring(literal grams.Literal) *clause {
	return &clause{op: planner.Literal, literal: literal}
}

// HoldingWord finds the blocks that have a whole word.
func HoldingWord(word string, exactCase bool) *Query {
	if exactCase {
		return &Query{root: requiring(grams.ForWord(word))}
	}
	root := &clause{op: planner.Or}
	for _, spelling := range grams.ForSpellings(word) {
		root.kids = append(root.kids, requiring(spelling))
	}
	return &Query{root: root}
}

// Defining finds the blocks that define a name, by any grammar.
func Defining(name string, exactCase bool) *Query {
	return &Query{root: requiring(grams.ForDefinition(name, exactCase))}
}

// DefiningMajor is Defining for the major kinds. Only a Searchable segment has its lists.
func DefiningMajor(name string, exactCase bool) *Query {
	return &Query{root: requiring(grams.ForMajorDefinition(name, exactCase))}
}

// FindsIn reports whether a query for definitions would find a block if only one grammar had read it.
func (q *Query) FindsIn(block []byte, definitions []Definition, grammar symbols.Grammar) bool {
	own := slices.DeleteFunc(slices.Clone(definitions), func(d Definition) bool { return d.Grammar != grammar })
	return q.root.holds(grams.NewSet(appendDefinitionSlots(nil, block, own, 0)))
}

// DefiningAny finds the blocks that have a definition.
func DefiningAny() *Query { return &Query{root: requiring(grams.ForAnyDefinition())} }

// Either finds the blocks that any of some queries does. None may be multiline.
func Either(queries ...*Query) *Query { return combine(planner.Or, queries) }

// Both finds the blocks that two queries do. Neither may be multiline.
func Both(a, b *Query) *Query { return combine(planner.And, []*Query{a, b}) }

// Narrowed returns a query for those of its blocks that another finds too. Neither may be multiline, and the other has no refinement.
func (q *Query) Narrowed(other *Query) *Query {
	return &Query{root: &clause{op: planner.And, kids: []*clause{other.root, q.root}}, refinement: q.refinement}
}

func combine(op planner.Op, queries []*Query) *Query {
	if len(queries) == 1 {
		return queries[0]
	}
	all := &Query{root: &clause{op: op}}
	for _, q := range queries {
		all.root.kids = append(all.root.kids, q.root)
	}
	return all
}
