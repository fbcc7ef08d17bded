package ingest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/go-json-experiment/json"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

const (
	headerHint = `Begin the body with a line such as {"repo": "owner/name", "commit": "c1", "full": true, "files": 1}.`
	fileHint   = `Give "path" and one of "content", "content_base64", "blob", "symlink", "oversized" and "delete". ` +
		`Bytes that aren't UTF-8 go in "content_base64" or "path_base64". A "date" is like "2025-03-01T12:00:00Z".`
)

// file is one parsed line of a push.
type file struct {
	tree.Entry
	// content is what goes to the shard with the file's add, unless the line only refers to a blob.
	content   []byte
	reference bool
	// These are only for spread blobs. decoded is set if content is another shard's text. isGiven says that an earlier line had what a reference names.
	decoded *wire.Decoded
	isGiven bool
	// sameBlob says that the stored tree has this blob at this path, and unchanged that it has these attributes too.
	sameBlob, unchanged bool
	// hasDate says that the push gives it one, and onlyDate that its line has nothing else. redated says that it is unchanged but for that.
	hasDate, onlyDate, redated bool
	// isMerged and own are api.PushLine's Merged and Except.
	isMerged bool
	own      patch.Lines
	// commit is set if the line is one of a history's commits, and no file. Only its Date is set then.
	commit *commitLine
}

func badLine(number int, hint string, problem any) error {
	return api.Errorf(api.CodeInvalidRequest, hint, "line %d: %.300s", number, fmt.Sprint(problem))
}

func parseHeader(line []byte) (*api.PushHeader, error) {
	const absent = math.MinInt
	header := &api.PushHeader{Files: absent}
	if err := json.Unmarshal(line, header, strict); err != nil {
		return nil, badLine(1, headerHint, err)
	}
	if header.Files < 0 {
		return nil, badLine(1, headerHint, `"files" must count the lines that follow`)
	}
	if header.Files > limits.PushFiles {
		return nil, api.Errorf(api.CodeTooLarge, splitHint, "a push may have at most %d files", limits.PushFiles)
	}
	if err := cmp.Or(checkTarget(header), checkDates(header)); err != nil {
		return nil, err
	}
	return header, limits.CheckName(`"commit"`, header.Commit)
}

// parse reads and hashes a chunk's files. They don't share its memory.
func (c *chunk) parse() ([]file, error) {
	files := make([]file, len(c.lines))
	for i, line := range c.lines {
		if err := files[i].parse(c.text.Bytes()[line.start:line.end]); err != nil {
			return nil, badLine(line.number, fileHint, err)
		}
	}
	if c.long == nil {
		return files, nil
	}
	last, err := c.long.parse()
	return append(files, last), err
}

func (f *file) parse(text []byte) error {
	line, content, err := decodeLine(text)
	if err != nil {
		return err
	}
	if line.Commit != "" || line.Parent != "" || line.Side {
		return f.parseCommit(&line)
	}
	f.Path = []byte(api.DecodePath(line.Path, line.PathBase64))
	if err := checkPath(f.Path); err != nil {
		return err
	}
	f.Date, f.hasDate = date.Of(line.Date), !line.Date.IsZero()
	if len(line.Except) > count(line.Merged)*api.MaxOwnRanges {
		return fmt.Errorf(`"except" goes with "merged", and has at most %d ranges`, api.MaxOwnRanges)
	}
	f.isMerged, f.own = line.Merged, patch.LinesOf(line.Except)
	kinds := count(line.Content != nil, line.ContentBase64 != nil, line.Blob != "", line.Symlink, line.Oversized, line.Delete)
	if kinds == 0 && f.hasDate && line.Attributes == (api.Attributes{}) {
		f.onlyDate = true
		return nil
	}
	if kinds != 1 {
		return fmt.Errorf("%.100q must have exactly one kind of content", f.Path)
	}
	f.content = line.ContentBase64
	if line.Content != nil {
		f.content = content
	}
	if !line.Delete {
		f.Attributes = linguist.PackAttributes(line.Attributes)
	}
	switch {
	case line.Delete:
		f.Deleted = true
	case line.Symlink:
		f.Blob = blob.Empty
	case line.Oversized || len(f.content) > blob.MaxSize:
		f.Blob, f.Oversized, f.content = blob.Oversized(f.Path), true, nil
	case line.Blob != "":
		f.Blob, err = blob.Parse(line.Blob)
		// Results show this id for an oversized file, and a client may send it back.
		f.Oversized = f.Blob == blob.Oversized(f.Path)
		f.reference = !f.Oversized
	default:
		f.Blob, err = blob.Hash(f.content)
	}
	return err
}

func count(conditions ...bool) (n int) {
	for _, holds := range conditions {
		if holds {
			n++
		}
	}
	return n
}

// checkPath allows what git allows in a tree.
func checkPath(path []byte) error {
	if len(path) == 0 {
		return errors.New("it has no path")
	}
	if len(path) > tree.MaxPath {
		return fmt.Errorf("its path is over %d bytes", tree.MaxPath)
	}
	for part := range bytes.SplitSeq(path, []byte("/")) {
		if len(part) == 0 || string(part) == "." || string(part) == ".." || bytes.IndexByte(part, 0) >= 0 {
			return fmt.Errorf(`the path %.100q must be relative, with no NUL and no empty, "." or ".." part`, path)
		}
	}
	return nil
}
