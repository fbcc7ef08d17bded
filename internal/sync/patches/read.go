package patches

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/search/text"
	"github.com/spur-search/spur/internal/sync/git"
)

// mostPlain ids take about 50 MB.
const mostPlain = 1 << 19

// diffReader turns the output of `git diff-tree --stdin -z --raw -p` into patches. For each commit, that is
//
//	COMMIT\0
//	:OLDMODE MODE OLDBLOB BLOB STATUS\0PATH\0      for each change, and then \0
//	diff --git …\n                                 for each change, or twice if its status is T, with headers and hunks
//
// Git compares bytes. Its hunks serve if both files are plain: not binary, not oversized, and not in UTF-16 or UTF-32.
// A file is plain if the one before it was and the hunks show nothing odd, so few need to be read. Any other change is left to compareTexts.
type diffReader struct {
	*Maker
	visitor Visitor
	in      *bufio.Reader
	blobs   blobReader
	// plain has some of the blobs that are known to be.
	plain map[string]bool
	// isDecoded says that git has compared text that needs no decoding.
	isDecoded bool
	// shiftsTop says that the last section added or removed lines before the first, and so doesn't show how both files begin.
	shiftsTop bool
	// line and patch are buffers.
	line, patch []byte
}

// change is what a commit did to a path. A blob is "" where there is no regular file.
type change struct {
	path, old, new string
	// sections is how many times git writes "diff --git" for it.
	sections int
	// isRegular says that neither side is a link or a submodule.
	isRegular bool
	// olds is for a side merge, in place of old. It has a blob for each parent.
	olds []string
}

func (r *diffReader) readBatch(ctx context.Context, b *batch) error {
	for _, commit := range b.commits {
		if err := r.visitor.Commit(commit); err != nil {
			return err
		}
		var err error
		if commit.isSideMerge() {
			err = r.visitSideMerge(ctx, b.merges[commit.ID])
		} else {
			err = r.readCommit(ctx, commit.ID)
		}
		if err != nil {
			return fmt.Errorf("commit %s: %w", commit.ID, err)
		}
	}
	return nil
}

func (r *diffReader) readCommit(ctx context.Context, id string) error {
	changes, err := r.readChanges(id)
	if err != nil {
		return r.explain(ctx, err) // Git passes over a commit that it can't find.
	}
	// A tree that is out of git's order, or that has a name twice, gives one path several changes.
	byPath := make(map[string][]change, len(changes))
	for _, c := range changes {
		byPath[c.path] = append(byPath[c.path], c)
	}
	for _, c := range changes {
		if all := byPath[c.path]; len(all) == 1 {
			err = r.readPatch(ctx, c, len(id))
		} else {
			delete(byPath, c.path)
			err = r.joinChanges(ctx, c, all, len(id))
		}
		if err != nil {
			return fmt.Errorf("%q: %w", c.path, err)
		}
	}
	return nil
}

// joinChanges passes over git's patch for one change, and makes one patch of all that a path has, if those are given.
func (r *diffReader) joinChanges(ctx context.Context, c change, all []change, idSize int) error {
	for range c.sections {
		if _, err := r.readSection(idSize); err != nil {
			return err
		}
	}
	var olds, news []string
	for _, each := range all {
		olds, news = append(olds, each.old), append(news, each.new)
	}
	slices.Sort(olds)
	slices.Sort(news)
	if slices.Equal(olds, news) {
		return nil
	}
	return r.compareTexts(ctx, c.path, olds, news)
}

func (r *diffReader) readChanges(commit string) (changes []change, _ error) {
	if id, _ := r.in.ReadString(0); id != commit+"\x00" {
		return nil, fmt.Errorf("git diff-tree wrote %.100q for %s", id, commit)
	}
	for r.isNext(":") {
		record, _ := r.in.ReadString(0)
		path, err := r.in.ReadString(0)
		words := strings.Fields(strings.Trim(record, ":\x00"))
		if err != nil || len(words) != 5 {
			return nil, fmt.Errorf("git diff-tree wrote %.200q", record)
		}
		c := change{path: path[:len(path)-1], old: regularBlob(words[0], words[2]), new: regularBlob(words[1], words[3]), sections: 1}
		if words[4] == "T" {
			c.sections = 2
		}
		c.isRegular = c.sections == 1 && c.old+c.new != ""
		changes = append(changes, c)
	}
	if r.isNext("\x00") {
		_, _ = r.in.Discard(1) // It has been seen.
	}
	return changes, nil
}

func regularBlob(mode, id string) string {
	if strings.HasPrefix(mode, "100") {
		return id
	}
	return ""
}

func (r *diffReader) isNext(prefix string) bool {
	next, _ := r.in.Peek(len(prefix))
	return string(next) == prefix
}

func (r *diffReader) readPatch(ctx context.Context, c change, idSize int) error {
	isPlain := c.isRegular
	for range c.sections {
		showsPlain, err := r.readSection(idSize)
		if err != nil {
			return err
		}
		isPlain = isPlain && showsPlain
	}
	if c.old == c.new {
		return nil
	}
	if isPlain {
		var err error
		isPlain, err = r.isRestPlain(ctx, c)
		if err != nil {
			return err
		}
	}
	if !isPlain {
		return r.compareTexts(ctx, c.path, []string{c.old}, []string{c.new})
	}
	if len(r.plain) >= mostPlain {
		clear(r.plain)
	}
	r.plain[strings.Clone(c.new)] = true
	return r.send(c.path)
}

// isRestPlain reads the files of a change, if its hunks and the earlier changes leave any doubt.
func (r *diffReader) isRestPlain(ctx context.Context, c change) (bool, error) {
	var doubted []string
	switch {
	case c.old == "" || c.new == "":
	case r.shiftsTop:
		doubted = []string{c.old, c.new}
	case !r.plain[c.old]:
		doubted = []string{c.old}
	}
	for _, id := range doubted {
		raw, err := r.readBlob(ctx, id)
		// A mark is text anywhere but at the start, so a line that moves with it changes.
		if raw == nil || isOdd(raw) || r.shiftsTop && bytes.HasPrefix(raw, byteOrderMark) {
			return false, err
		}
	}
	return true, nil
}

// send visits the patch in the buffer, if it has a line.
func (r *diffReader) send(path string) error {
	switch {
	case len(r.patch) == 0:
		return nil
	case len(r.patch) > r.maxSize:
		return r.visitor.Patch(Patch{Path: path})
	}
	return r.visitor.Patch(Patch{Path: path, Text: r.patch})
}

var byteOrderMark = []byte("\uFEFF")

// isOdd reports the start of a file, or a line of it, that shows the file to be binary, UTF-16 or UTF-32.
func isOdd(raw []byte) bool {
	return bytes.IndexByte(raw, 0) >= 0 || bytes.HasPrefix(raw, []byte("\xFF\xFE")) || bytes.HasPrefix(raw, []byte("\xFE\xFF"))
}

// readSection reads from one "diff --git" to the next, or to the next commit, and leaves its hunks in r.patch.
func (r *diffReader) readSection(idSize int) (isPlain bool, _ error) {
	const begin = "diff --git "
	if !r.isNext(begin) {
		return false, errors.New("git wrote no patch")
	}
	r.patch, r.shiftsTop, isPlain = r.patch[:0], false, true
	for isFirst := true; isFirst || !r.isNext(begin) && !r.isNext("@@ ") && !r.isAtCommit(idSize); isFirst = false {
		if err := r.readLine(); err != nil {
			return false, err
		}
		isPlain = isPlain && !bytes.HasPrefix(r.line, []byte("Binary files "))
	}
	for r.isNext("@@ ") {
		if err := r.readLine(); err != nil {
			return false, err
		}
		ranges, _, _ := bytes.Cut(r.line[len("@@ "):], []byte(" @@"))
		r.patch = fmt.Appendf(r.patch, "@@ %s @@\n", ranges)
		removed, added, _ := strings.Cut(string(ranges), " ")
		for _, side := range []string{removed, added} {
			arePlain, err := r.readLines(side)
			if err != nil {
				return false, err
			}
			isPlain = isPlain && arePlain
		}
	}
	return isPlain, nil
}

// isAtCommit also reports the end.
func (r *diffReader) isAtCommit(idSize int) bool {
	next, _ := r.in.Peek(idSize + 1)
	return len(next) == 0 || len(next) > idSize && next[idSize] == 0 && git.IsID(string(next[:idSize]))
}

// readLines appends those of one side of a hunk, such as "-12,2", decoded.
func (r *diffReader) readLines(side string) (arePlain bool, _ error) {
	arePlain = true
	r.shiftsTop = r.shiftsTop || side[1:] == "0,0"
	for isFirstOfFile := side[1:] == "1" || strings.HasPrefix(side[1:], "1,"); r.isNext(side[:1]); isFirstOfFile = false {
		if err := r.readLine(); err != nil {
			return false, err
		}
		line := r.line[1:]
		if isFirstOfFile && !r.isDecoded {
			// A file of nothing but the mark has no line.
			arePlain = !isOdd(line) && !bytes.Equal(line, byteOrderMark)
			line = bytes.TrimPrefix(line, byteOrderMark)
		}
		arePlain = arePlain && bytes.IndexByte(line, 0) < 0
		if r.isNext(`\`) { // The file ends with no newline.
			_, _ = r.in.ReadString('\n') // The next read meets any failure again.
		} else if !r.isDecoded {
			line = bytes.TrimSuffix(line, []byte("\r"))
		}
		if !utf8.Valid(line) {
			line = text.Repair(line)
		}
		r.appendLine(side[0], line)
	}
	return arePlain, nil
}

func (r *diffReader) appendLine(sign byte, line []byte) {
	if len(r.patch) > r.maxSize {
		return
	}
	r.patch = append(append(r.patch, sign), line...)
	if bytes.HasSuffix(line, []byte("\r")) {
		r.patch = append(r.patch, '\r') // The server decodes the patch too, and takes one away.
	}
	r.patch = append(r.patch, '\n')
}

// readLine leaves the next in r.line, without its newline.
func (r *diffReader) readLine() error {
	r.line = r.line[:0]
	for {
		piece, err := r.in.ReadSlice('\n')
		r.line = append(r.line, piece...)
		switch {
		case err == nil:
			r.line = r.line[:len(r.line)-1]
			return nil
		case errors.Is(err, io.EOF):
			return io.ErrUnexpectedEOF
		case !errors.Is(err, bufio.ErrBufferFull):
			return err
		}
	}
}
