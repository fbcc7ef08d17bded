package lines

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/wire"
)

// fakeFile is a File and the Patterns of one query. Its index is exact for terms, unless it is loose.
type fakeFile struct {
	query   Query
	segment *segment.Segment
	isLoose bool
	reads   int
}

func newFile(t *testing.T, source, text string) *fakeFile {
	seg, err := segment.Build(t.Context(), []segment.Doc{{Info: segment.Info{RawSize: uint32(len(text))}, Text: []byte(text)}})
	require.NoError(t, err)
	t.Cleanup(seg.Release)
	parsed, err := query.Parse(source)
	require.NoError(t, err)
	f := &fakeFile{segment: seg}
	f.query = Query{Terms: parsed.Terms, Ranking: rank.For(parsed), Patterns: f}
	for term := range parsed.Terms {
		f.query.LineTerms = append(f.query.LineTerms, term)
	}
	f.query.Prepare()
	return f
}

func (f *fakeFile) Matcher(term int) *match.Matcher {
	return match.Compile(f.query.Terms[term].Pattern)
}
func (f *fakeFile) PhraseMatcher() *match.Matcher   { return match.Compile(f.query.Ranking.Phrase) }
func (f *fakeFile) TermsWithNames(rank.Class) []int { return nil }

func (f *fakeFile) Doc() (*segment.Segment, uint32)             { return f.segment, 0 }
func (f *fakeFile) MayMatch(int) bool                           { return true }
func (f *fakeFile) MayHavePhrase() bool                         { return true }
func (f *fakeFile) TermBlocks(term int) []uint32                { return f.blocksWith(f.Matcher(term)) }
func (f *fakeFile) NamedBlocks(term int, _ rank.Class) []uint32 { return f.TermBlocks(term) }
func (f *fakeFile) PhraseBlocks() []uint32                      { return f.blocksWith(f.PhraseMatcher()) }
func (f *fakeFile) ReadToScore(block uint32) ([]byte, bool)     { return f.Read(block), true }
func (f *fakeFile) Uses([]string, symbols.Grammar) symbols.Uses { return symbols.Uses{} }

func (f *fakeFile) AppendDefinitions(names []match.Name, _ []int, _ symbols.Grammar, _ bool) []match.Name {
	return names
}

func (f *fakeFile) blocksWith(m *match.Matcher) (blocks []uint32) {
	first, end := f.segment.Blocks(0)
	for block := first; block < end; block++ {
		found, _, _ := m.MatchYield(f.segment.AppendBlock(nil, block), nil)
		if found || f.isLoose {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

func (f *fakeFile) Read(block uint32) []byte {
	f.reads++
	if block == WholeText {
		return f.segment.AppendDefiningText(nil, 0, nil)
	}
	return f.segment.AppendBlock(nil, block)
}

// choose follows a file's pieces to the end. Each has a chooser of its own, as on another replica.
func (f *fakeFile) choose(t *testing.T, detail *wire.Detail, room int) (all []wire.Line, pieces int) {
	var want *wire.Want
	for {
		m := meter.New(t.Context(), meter.Options{Disk: new(disk.Meter)})
		chooser, piece := new(Chooser), Piece{Out: new(wire.File), Want: want, Detail: detail, Room: room}
		chooser.Start(&f.query, &m)
		if want.GetPending() != nil {
			require.Positive(t, chooser.AddPending(piece, f))
		} else {
			chooser.Add(piece, f, Shown{Terms: f.query.LineTerms})
		}
		require.NoError(t, m.Err())
		found, err := wire.UnpackFound(piece.Out.Lines)
		require.NoError(t, err)
		all, pieces, want = append(all, found...), pieces+1, piece.Out.Rest
		if want == nil {
			return all, pieces
		}
	}
}

func numbersOf(found []wire.Line) (numbers []uint32) {
	for _, line := range found {
		numbers = append(numbers, line.Number)
	}
	return numbers
}

// longText has many blocks. Each tenth line has the word "apple", and special replaces some lines, by number.
func longText(special map[int]string) string {
	var text strings.Builder
	for number := 1; number <= 5000; number++ {
		switch {
		case special[number] != "":
			fmt.Fprintln(&text, special[number])
		case number%10 == 0:
			fmt.Fprintln(&text, "an apple on line", number)
		default:
			fmt.Fprintln(&text, "nothing on line", number)
		}
	}
	return text.String()
}

func TestAFileShowsItsBestLinesWhateverTheIndexRulesOut(t *testing.T) {
	f := newFile(t, "apple pear", longText(map[int]string{2001: "a pear and an apple", 3001: "pears and apples", 4001: "an apple pear"}))
	for maxLines, want := range map[uint32][]uint32{1: {4001}, 2: {2001, 4001}, 5: {10, 20, 2001, 3001, 4001}} {
		for _, isLoose := range []bool{false, true} {
			f.isLoose = isLoose
			found, _ := f.choose(t, &wire.Detail{MaxLines: maxLines}, math.MaxInt)
			require.Equal(t, want, numbersOf(found), "%d lines, loose: %v", maxLines, isLoose)
		}
	}
}

func TestALookAlikeIsNotTheCaseThatWasTyped(t *testing.T) {
	const kelvin = "\u212A"
	for text, want := range map[string]uint32{"keys\nkey\nKEY\n": 2, "key\nKEY\n" + kelvin + "EY\n": 3} {
		found, _ := newFile(t, kelvin+"EY", text).choose(t, &wire.Detail{MaxLines: 1}, math.MaxInt)
		require.Equal(t, []uint32{want}, numbersOf(found), text)
	}
}

func TestAnUnrankedFileShowsItsFirstLines(t *testing.T) {
	f := newFile(t, "apple pear", longText(map[int]string{4001: "an apple pear"}))
	found, _ := f.choose(t, &wire.Detail{MaxLines: 3, Unranked: true}, math.MaxInt)
	require.Equal(t, []uint32{10, 20, 30}, numbersOf(found))
}

func TestBlocksThatCannotHaveABetterLineAreNotRead(t *testing.T) {
	f := newFile(t, "apple", longText(nil))
	require.Greater(t, len(f.TermBlocks(0)), 4)
	found, _ := f.choose(t, &wire.Detail{MaxLines: 3}, math.MaxInt)
	require.Equal(t, []uint32{10, 20, 30}, numbersOf(found))
	require.Equal(t, 1, f.reads)
}

func TestPiecesOfAnySizeAddUpToTheSameLines(t *testing.T) {
	text := longText(map[int]string{2001: "a pear and an apple", 4001: "an apple pear"})
	for _, source := range []string{"apple pear", `/apple.*\nnothing/`} {
		f, detail := newFile(t, source, text), &wire.Detail{MaxLines: 20, Context: 1}
		whole, _ := f.choose(t, detail, math.MaxInt)
		require.Len(t, whole, 20)
		for _, room := range []int{0, 300, 1000} {
			found, pieces := f.choose(t, detail, room)
			require.Greater(t, pieces, 1)
			require.Equal(t, whole, found, "%s in %d bytes", source, room)
		}
	}
}

func TestBlockAtFindsEachLinesBlock(t *testing.T) {
	seg := newFile(t, "apple", longText(nil)).segment
	for line := uint32(1); line <= 5000; line += 7 {
		text := seg.AppendBlock(nil, BlockAt(seg, 0, line))
		require.True(t, bytes.Contains(text, fmt.Appendf(nil, " line %d\n", line)), line)
	}
}
