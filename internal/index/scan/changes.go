package scan

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/search/query"
)

// changedLines counts a patch's matching lines.
type changedLines struct{ added, removed uint64 }

// countChanges follows the audit of a patch, and is charged as that is. It counts the lines that match any of the query's patterns.
func (a *costMeter) countChanges() (lines changedLines) {
	f := a.file
	var terms []int
	var blocks []uint32
	for _, term := range a.query.lineTerms {
		if f.truth[term] != query.No {
			terms, blocks = append(terms, term), append(blocks, f.termBlocks(term)...)
		}
	}
	slices.Sort(blocks)
	for _, block := range slices.Compact(blocks) {
		if !f.readToVerify(block, &a.account) {
			break
		}
		for line := range bytes.Lines(f.text) {
			text, isChanged := a.query.Signs.Text(line)
			switch {
			case !isChanged || !slices.ContainsFunc(terms, func(term int) bool { return a.account.matches(a.account.matcher(term), text) }):
			case line[0] == patch.Added:
				lines.added++
			default:
				lines.removed++
			}
		}
	}
	return lines
}
