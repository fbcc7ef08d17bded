package patches

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spur-search/spur/internal/search/text"
	"github.com/spur-search/spur/internal/sync/git"
)

// compareTexts makes a patch from the decoded text of a path's old and new blobs.
func (r *diffReader) compareTexts(ctx context.Context, path string, olds, news []string) error {
	after, isOversized, err := r.readText(ctx, news...)
	if err != nil {
		return err
	}
	var before []byte
	if !isOversized {
		before, isOversized, err = r.readText(ctx, olds...)
	}
	r.patch = r.patch[:0]
	switch {
	case err != nil:
		return err
	case isOversized:
		return r.visitor.Patch(Patch{Path: path})
	case bytes.Equal(before, after):
	case len(before) == 0:
		r.appendHunk("@@ -0,0 +%s @@\n", '+', 1, after)
	case len(after) == 0:
		r.appendHunk("@@ -%s +0,0 @@\n", '-', 1, before)
	default:
		err = r.askGit(ctx, before, after)
	}
	if err != nil {
		return err
	}
	return r.send(path)
}

// readText returns the lines of some blobs, one after the other. An id may be "".
func (r *diffReader) readText(ctx context.Context, ids ...string) (all []byte, isOversized bool, _ error) {
	for _, id := range ids {
		if id == "" {
			continue
		}
		raw, err := r.readBlob(ctx, id)
		if raw == nil {
			return nil, true, err
		}
		if len(all) == 0 {
			all = text.Decode(raw).Bytes
			continue
		}
		all = slices.Concat(bytes.TrimSuffix(all, []byte("\n")), []byte("\n"), text.Decode(raw).Bytes)
	}
	return all, false, nil
}

// appendHunk appends some lines, if there are any, of which the first has a number.
func (r *diffReader) appendHunk(header string, sign byte, first int, content []byte) {
	if len(content) == 0 {
		return
	}
	content = bytes.TrimSuffix(content, []byte("\n"))
	lines := strconv.Itoa(first)
	if count := bytes.Count(content, []byte("\n")) + 1; count > 1 {
		lines += "," + strconv.Itoa(count)
	}
	r.patch = fmt.Appendf(r.patch, header, lines)
	for line := range bytes.SplitSeq(content, []byte("\n")) {
		r.appendLine(sign, line)
	}
}

// askGit compares two texts, and leaves the hunks in r.patch.
func (r *diffReader) askGit(ctx context.Context, texts ...[]byte) error {
	args := []string{"--text"}
	for _, content := range texts {
		id, err := r.scratch.RunWithInput(ctx, string(content), "hash-object", "-w", "--stdin")
		if err != nil {
			return err
		}
		args = append(args, id)
	}
	output, err := r.diff(ctx, "diff", args...).Output()
	if err != nil {
		return fmt.Errorf("git diff: %w", err)
	}
	hunks := diffReader{Maker: r.Maker, isDecoded: true, in: bufio.NewReader(bytes.NewReader(output))}
	_, err = hunks.readSection(len(args[1]))
	r.patch = hunks.patch
	return err
}

// blobReader is `git cat-file --batch`, once a blob has been needed.
type blobReader struct {
	cmd *git.Command
	in  io.WriteCloser
	out *bufio.Reader
}

// readBlob returns nil for one that is oversized.
func (r *diffReader) readBlob(ctx context.Context, id string) ([]byte, error) {
	b := &r.blobs
	if b.cmd == nil {
		if err := b.start(r.scratch.Command(ctx, "cat-file", "--batch")); err != nil {
			return nil, err
		}
	}
	_, _ = io.WriteString(b.in, id+"\n") // If git has died, there is no answer.
	content, err := git.ReadBlob(b.out, id, r.maxSize, nil)
	if err != nil {
		return nil, r.explain(ctx, err)
	}
	return content, nil
}

func (b *blobReader) start(cmd *git.Command) (err error) {
	b.in, err = cmd.StdinPipe()
	if err != nil {
		return err
	}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	b.cmd, b.out = cmd, bufio.NewReader(out)
	return nil
}

// close must follow the end of the context that readBlob was given.
func (b *blobReader) close() {
	if b.cmd != nil {
		b.in.Close()
		_ = b.cmd.Wait() // It was stopped on purpose.
	}
}
