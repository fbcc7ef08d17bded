package scan

import (
	"github.com/spur-search/spur/internal/index/lines"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/wire"
)

// addLines gives a piece as many of the lines of some terms as there is room for. Its definitions and uses are those of a location's language.
func (d *describer) addLines(out *wire.File, want *wire.Want, detail *wire.Detail, terms []int, language symbols.Grammar) {
	shown := lines.Shown{Terms: terms, Language: language, ByName: !detail.GetUnranked() && len(d.ranker.classes) > 1}
	if d.query.wantsDefinitions && d.file.readBy(segment.GrammarsOf(language)) {
		shown.Definitions = language
	}
	d.file.probe()
	shown.UsedNames = d.usedNames(terms, language)
	if d.meter.Err() == nil {
		d.room -= d.chooser.Add(d.pieceOf(out, want, detail), fileForLines{d.file}, shown)
	}
}

// addPendingLines gives a piece the lines that an earlier piece found.
func (d *describer) addPendingLines(out *wire.File, want *wire.Want, detail *wire.Detail) {
	d.room -= d.chooser.AddPending(d.pieceOf(out, want, detail), fileForLines{d.file})
}

func (d *describer) pieceOf(out *wire.File, want *wire.Want, detail *wire.Detail) lines.Piece {
	return lines.Piece{Out: out, Want: want, Detail: detail, Room: d.room, Shard: d.file.shard.number}
}

// fileForLines is the lines.File of a file that has been located.
type fileForLines struct{ file *file }

func (l fileForLines) Doc() (*segment.Segment, uint32) { return l.file.cursors.segment, l.file.doc }
func (l fileForLines) MayMatch(term int) bool          { return l.file.truth[term] != query.No }
func (l fileForLines) MayHavePhrase() bool             { return l.file.phrase != query.No }
func (l fileForLines) TermBlocks(term int) []uint32    { return l.file.termBlocks(term) }
func (l fileForLines) PhraseBlocks() []uint32          { return l.file.phraseBlocks() }

func (l fileForLines) NamedBlocks(term int, class rank.Class) []uint32 {
	return l.file.cursors.named(term, class).Blocks(l.file.doc)
}

func (l fileForLines) Read(block uint32) []byte {
	l.file.read(block)
	return l.file.text
}

func (l fileForLines) ReadToScore(block uint32) (text []byte, ok bool) {
	ok = l.file.readToVerify(block, l.file.uncharged)
	return l.file.text, ok
}

func (l fileForLines) AppendDefinitions(names []match.Name, terms []int, grammar symbols.Grammar, byName bool) []match.Name {
	for i, class := range l.file.classifyDefinitions(terms, grammar, byName) {
		if class != unwanted {
			// No one term matches all of the joined name.
			names = append(names, match.Name{Start: l.file.definitions[i].Start, End: l.file.definitions[i].End, OnlyMarks: class < rank.Phrase})
		}
	}
	return names
}

func (l fileForLines) Uses(names []string, grammar symbols.Grammar) symbols.Uses {
	return l.file.usesOf(names, grammar, l.file.uncharged)
}

// TermsWithNames implements lines.Patterns.
func (c *compiled) TermsWithNames(class rank.Class) []int { return c.termsOf[class] }
