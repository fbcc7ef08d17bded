package lines

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/wire"
)

// A patch shows its first matching lines. They are collected, cut into pieces and given their context by their
// numbers in the patch, as any file's are. Only then do they get their signs, and their numbers in the old or the new file.
// Those follow from a header that may lie in any earlier block, so a patch is read from its start, or from where its last piece ended.

// change is a changed line of a patch.
type change struct {
	sign   byte
	number uint32
	// after is what patch.Numbers are once the line is passed.
	after patch.Numbers
}

// resumption returns Want.Matches for the piece that follows the line.
func (c change) resumption() []uint32 { return []uint32{c.after.Old, c.after.New} }

// addPatch is Add for a patch, once its blocks are chosen.
func (c *Chooser) addPatch(piece Piece, options match.Options) (used int) {
	c.collector.Start(c.matchers, options)
	c.changes = c.changes[:0]
	var numbers patch.Numbers
	if resumed := piece.Want.GetMatches(); len(resumed) == 2 {
		numbers = patch.Numbers{Old: resumed[0], New: resumed[1]}
	}
	for block := c.target.blockAt(options.AfterLine + 1); block <= c.blocks[len(c.blocks)-1]; block++ {
		if c.collectChanges(block, options.AfterLine, &numbers) {
			break
		}
	}
	if c.meter.Err() != nil {
		return 0
	}
	return c.pack(piece, c.collector.Finish(), false)
}

// collectChanges passes a block's lines after one, and reports whether that is the end.
func (c *Chooser) collectChanges(block, afterLine uint32, numbers *patch.Numbers) (done bool) {
	text := c.target.file.Read(block)
	_, mayMatch := slices.BinarySearch(c.blocks, block)
	at, before := c.target.segment.FirstLine(block)-1, len(c.changes)
	for line := range bytes.Lines(text) {
		at++
		if at <= afterLine {
			continue
		}
		number := numbers.Pass(line)
		changed, isChosen := c.query.Signs.Text(line)
		if !isChosen || !mayMatch {
			continue
		}
		full, err := c.collector.Add(match.Chunk{Text: changed, FirstLine: at})
		c.meter.Stop(err)
		if len(c.collector.Finish().Lines) > len(c.changes) {
			c.changes = append(c.changes, change{line[0], number, *numbers})
		}
		done = full || err != nil
		if done {
			break
		}
	}
	if len(c.changes) > before {
		c.meter.ChargeShown(text)
	} else {
		c.meter.Spend(len(text))
	}
	return done || c.meter.Err() != nil
}

// inFiles returns a patch's first collected lines as an answer shows them. Each keeps the context that its own file has around it.
func (c *Chooser) inFiles(lines []wire.Line) []wire.Line {
	shown := slices.Clone(lines)
	for i := range shown {
		line, sign := &shown[i], c.changes[i].sign
		line.Number, line.Sign = c.changes[i].number, sign
		before := slices.Clone(line.Before)
		slices.Reverse(before)
		line.Before, line.After = withSign(before, sign), withSign(line.After, sign)
		slices.Reverse(line.Before)
	}
	return shown
}

// withSign returns the first lines that all have a sign, without it.
func withSign(lines [][]byte, sign byte) (texts [][]byte) {
	for _, line := range lines {
		text, hasSign := patch.Signs(sign).Text(line)
		if !hasSign {
			break
		}
		texts = append(texts, text)
	}
	return texts
}
