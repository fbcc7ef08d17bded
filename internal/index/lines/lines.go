// Package lines chooses the lines that a hit shows, and cuts them into pieces that fit a response.
//
// If a file has more matching lines than may be shown, it gets the best, by rank.LineScore. The choice depends only on the
// file's text and the query: never on what the index rules out, or on where earlier pieces ended. So any replica can give the next piece.
//
// The package owns the buffers of that choice. It reads the index and the text through a File.
package lines

import (
	"slices"
	"sort"

	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/wire"
)

// Query is what the choice needs of a query. All requests share it, so it must not change after Prepare.
type Query struct {
	Terms []query.Term
	// LineTerms are the positive terms that read content.
	LineTerms []int
	Ranking   *rank.Ranking
	Patterns  Patterns
	// History and Signs are the query's.
	History bool
	Signs   patch.Signs

	// longestFirst has the LineTerms that have a matcher of lines.
	longestFirst []int
	// spansLines means that one of the LineTerms needs the whole text: a Multiline one, or uses:.
	spansLines bool
	hasSymbol  bool
}

// Patterns gives the compiled parts of a query.
type Patterns interface {
	Matcher(term int) *match.Matcher
	// PhraseMatcher is called only if the Ranking has a phrase.
	PhraseMatcher() *match.Matcher
	// TermsWithNames returns the terms for which File.NamedBlocks may be asked about a class of definitions.
	TermsWithNames(class rank.Class) []int
}

// Prepare must be called once, after the exported fields are set.
func (q *Query) Prepare() {
	q.hasSymbol = slices.ContainsFunc(q.Terms, func(term query.Term) bool { return term.Kind == query.Symbol })
	q.spansLines = slices.ContainsFunc(q.LineTerms, func(term int) bool {
		return q.Terms[term].Pattern.Multiline || q.Terms[term].Kind == query.Uses
	})
	q.longestFirst = slices.DeleteFunc(slices.Clone(q.LineTerms), func(term int) bool { return dependsOnGrammar(q.Terms[term]) })
	slices.SortStableFunc(q.longestFirst, func(a, b int) int {
		return len(q.Terms[b].Pattern.String()) - len(q.Terms[a].Pattern.String())
	})
}

// dependsOnGrammar reports whether a location's language decides where a term matches. Its matcher alone doesn't give its lines.
func dependsOnGrammar(term query.Term) bool {
	return term.Kind == query.Symbol || term.Kind == query.Uses
}

// WholeText stands for all of a doc's blocks.
const WholeText uint32 = segment.End

// File is one copy of a blob, with what the index says of it. Lists of blocks rise, and may have too many, never too few.
type File interface {
	Doc() (seg *segment.Segment, doc uint32)
	// MayMatch and MayHavePhrase are false only if the file is known to lack that.
	MayMatch(term int) bool
	MayHavePhrase() bool
	TermBlocks(term int) []uint32
	// NamedBlocks returns the blocks where a term may have a name of a class.
	NamedBlocks(term int, class rank.Class) []uint32
	PhraseBlocks() []uint32

	// Read returns the text of a block, or the WholeText. It lasts until the next read.
	Read(block uint32) []byte
	// ReadToScore is Read that also spends the work of reading. It is not ok if the request must stop.
	ReadToScore(block uint32) (text []byte, ok bool)
	// AppendDefinitions appends the names of the definitions that some terms want, in the text
	// that was read last. Unless byName is set, only symbol: terms want any.
	AppendDefinitions(names []match.Name, terms []int, grammar symbols.Grammar, byName bool) []match.Name
	// Uses finds names in the WholeText, which must have been read last.
	Uses(names []string, grammar symbols.Grammar) symbols.Uses
}

// Shown says what gives a file its lines at one location.
type Shown struct {
	// Terms are some of the query's LineTerms.
	Terms []int
	// Definitions is the grammar whose definitions count, or None. ByName says that any term may want one.
	Definitions symbols.Grammar
	ByName      bool
	// UsedNames are those of the uses: terms that hold, in the location's Language.
	UsedNames []string
	Language  symbols.Grammar
}

// Piece is the part of a file's answer that one response carries.
type Piece struct {
	// Out gets the lines, and a Rest if they don't all fit.
	Out *wire.File
	// Want says where the piece before ended. It may be nil.
	Want   *wire.Want
	Detail *wire.Detail
	// Room is the bytes that the response may still take. A piece gets one line even without room.
	Room int
	// Shard is where to ask for the Rest.
	Shard uint32
}

// target is the file whose lines are being chosen.
type target struct {
	file    File
	segment *segment.Segment
	doc     uint32
	terms   []int
	// grammar is None if no definitions count.
	grammar symbols.Grammar
}

func (t *target) blockAt(line uint32) uint32 { return BlockAt(t.segment, t.doc, line) }

func (t *target) appendDefinitions(names []match.Name, byName bool) []match.Name {
	if t.grammar == symbols.None {
		return names
	}
	return t.file.AppendDefinitions(names, t.terms, t.grammar, byName)
}

// BlockAt returns a doc's block that holds a line, or its last.
func BlockAt(seg *segment.Segment, doc, line uint32) uint32 {
	first, end := seg.Blocks(doc)
	return first + uint32(sort.Search(int(end-first-1), func(i int) bool { return seg.FirstLine(first+uint32(i)+1) > line }))
}
