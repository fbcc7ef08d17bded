package patches

import (
	"bytes"
	"context"
	"fmt"
	"hash/maphash"
	"iter"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/sync/git"
)

// A merge on the mainline is compared with its first parent, as sums need, and so repeats what it merges.
// Any other merge has only the lines that none of its parents has, as when a conflict is resolved.

// mostMergedLines hashes take about 40 MB.
const mostMergedLines = 1 << 21

var lineSeed = maphash.MakeSeed()

// listMerged returns the files that each side merge among some commits has, and that differ from those of all its parents.
// For each commit git writes "COMMIT\0", and then "::OLDMODE OLDMODE MODE OLDBLOB OLDBLOB BLOB STATUS\0PATH\0", with a colon for each parent.
func (m *Maker) listMerged(ctx context.Context, commits []Commit) (map[string][]change, error) {
	var input strings.Builder
	for _, c := range commits {
		if c.isSideMerge() {
			fmt.Fprintln(&input, c.ID) // Git finds the parents itself. It would cut a line that had some dozens.
		}
	}
	if input.Len() == 0 {
		return nil, nil
	}
	rest, err := m.scratch.RunWithInput(ctx, input.String(), "diff-tree", "--stdin", "-c", "-r", "-z", "--raw", "--no-abbrev", "--always", "--no-renames")
	if err != nil {
		return nil, m.explain(ctx, err)
	}
	changes := map[string][]change{}
	var commit, record string
	for rest != "" {
		record, rest, _ = strings.Cut(rest, "\x00")
		if git.IsID(record) {
			commit, changes[record] = record, nil
			continue
		}
		parents, words := strings.Count(record, ":"), strings.Fields(strings.TrimLeft(record, ":"))
		if parents == 0 || len(words) != 2*parents+3 {
			return nil, fmt.Errorf("git diff-tree wrote %.200q", record)
		}
		modes, blobs := words[:parents+1], words[parents+1:]
		c := change{new: regularBlob(modes[parents], blobs[parents])}
		c.path, rest, _ = strings.Cut(rest, "\x00")
		for i := range parents {
			c.olds = append(c.olds, regularBlob(modes[i], blobs[i]))
		}
		changes[commit] = append(changes[commit], c)
	}
	if len(changes) != strings.Count(input.String(), "\n") {
		return nil, fmt.Errorf("%w (git diff-tree has passed over a merge)", ErrIncomplete)
	}
	return changes, nil
}

func (r *diffReader) visitSideMerge(ctx context.Context, changes []change) error {
	isSent := map[string]bool{} // An odd tree may have a path twice.
	for _, c := range changes {
		if c.new == "" || isSent[c.path] {
			continue
		}
		isSent[c.path] = true
		if err := r.visitOwnLines(ctx, c); err != nil {
			return fmt.Errorf("%q: %w", c.path, err)
		}
	}
	return nil
}

// visitOwnLines makes a patch that adds the lines of a merge's file which that file has in none of its parents.
func (r *diffReader) visitOwnLines(ctx context.Context, c change) error {
	after, isOversized, err := r.readText(ctx, c.new)
	var before []byte
	if !isOversized {
		before, isOversized, err = r.readText(ctx, c.olds...)
	}
	if err != nil {
		return err
	}
	if isOversized {
		return r.visitor.Patch(Patch{Path: c.path})
	}
	inherited := map[uint64]bool{}
	hash := func(line []byte) uint64 { return maphash.Bytes(lineSeed, bytes.TrimSuffix(line, []byte("\n"))) }
	for line := range bytes.Lines(before) {
		inherited[hash(line)] = true
	}
	r.patch = r.patch[:0]
	var hunk []byte
	first, number := 0, 0
	for line := range bytes.Lines(after) {
		number++
		if inherited[hash(line)] {
			r.appendHunk("@@ -0,0 +%s @@\n", '+', first, hunk)
			hunk = hunk[:0]
			continue
		}
		if len(hunk) == 0 {
			first = number
		}
		hunk = append(hunk, line...)
	}
	r.appendHunk("@@ -0,0 +%s @@\n", '+', first, hunk)
	return r.send(c.path)
}

// mergeMarker sets Patch.IsMerged on the way to a Visitor.
type mergeMarker struct {
	Visitor
	isSide bool
	// lines has the changed lines of the side commits since the last mainline commit, each hashed with its path.
	lines map[uint64]bool
}

func (m *mergeMarker) Commit(commit Commit) error {
	if !m.isSide {
		m.lines = map[uint64]bool{}
	}
	m.isSide = commit.IsSide
	return m.Visitor.Commit(commit)
}

func (m *mergeMarker) Patch(p Patch) error {
	switch {
	case m.isSide:
		for _, hash := range changedLines(p) {
			if len(m.lines) < mostMergedLines {
				m.lines[hash] = true
			}
		}
	case len(m.lines) > 0:
		m.mark(&p)
	}
	return m.Visitor.Patch(p)
}

// mark leaves a patch alone if it repeats no line, or if its own lines are in too many places.
func (m *mergeMarker) mark(p *Patch) {
	var own [][2]int32
	hasRepeats, followsOwn := false, false
	for number, hash := range changedLines(*p) {
		isOwn := !m.lines[hash]
		switch {
		case !isOwn:
			hasRepeats = true
		case followsOwn && (number < 0) == (own[len(own)-1][1] < 0):
			own[len(own)-1][1] = number
		case len(own) == api.MaxOwnRanges:
			return
		default:
			own = append(own, [2]int32{number, number})
		}
		followsOwn = isOwn
	}
	if hasRepeats {
		p.IsMerged, p.Except = true, own
	}
}

// changedLines yields each one's number, which is negative for a removed line, and its hash with the path.
func changedLines(p Patch) iter.Seq2[int32, uint64] {
	return func(yield func(int32, uint64) bool) {
		var numbers patch.Numbers
		path := maphash.String(lineSeed, p.Path)
		for line := range bytes.Lines(p.Text) {
			number := int32(numbers.Pass(line))
			if line[0] == patch.Removed {
				number = -number
			}
			if number != 0 && !yield(number, 3*path+maphash.Bytes(lineSeed, line)) {
				return
			}
		}
	}
}
