package lines

import (
	"bytes"
	"cmp"
	"slices"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/wire"
)

// addUses adds to a chunk of the whole text the uses that a collector with these options may show, and those of
// one more line, which tell it that there are more. A file may have millions, so the rest aren't listed.
func addUses(chunk *match.Chunk, uses symbols.Uses, options match.Options) {
	marked := slices.Clone(chunk.Names)
	// weight is at most that of the lines so far. shownEnd is the furthest that the last one's window may reach.
	var lines, weight, lineEnd, shownEnd int
	uses.Each(match.LineOffset(*chunk, options.AfterLine+1), func(start, end int) (from int) {
		marked = append(marked, match.Name{Start: start, End: end, IsUse: true})
		if start >= lineEnd {
			isForLaterPiece := weight >= options.MaxBytes
			if lines == int(options.MaxLines) || isForLaterPiece && !options.NamesFirst {
				return len(chunk.Text)
			}
			rest, _, _ := bytes.Cut(chunk.Text[start:], []byte("\n"))
			lineEnd, shownEnd = start+len(rest), start+match.MaxLine
			least := wire.Line{Text: rest[:min(len(rest), match.MaxLine-2*utf8.UTFMax)]}
			lines, weight = lines+1, weight+least.Weight()
			if isForLaterPiece {
				return lineEnd // Keeping room for such lines takes only their number.
			}
		}
		if end >= shownEnd {
			return lineEnd
		}
		return end
	})
	slices.SortFunc(marked, func(a, b match.Name) int { return cmp.Compare(a.Start, b.Start) })
	chunk.Names = marked
}
