package ingest

import (
	"context"
	"os"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
)

// spooledLine is a long line in a temporary file. However slowly it arrives, it holds no memory that another push needs.
type spooledLine struct {
	file         *os.File
	number, size int

	// disk holds so many bytes.
	disk     *claim
	reserved int
}

// A line reserves spoolStep bytes at a time.
const spoolStep = 4 << 20

func newSpooledLine(disk *claim, number int) (*spooledLine, error) {
	file, err := createSpoolFile()
	if err != nil {
		return nil, errSpool(err)
	}
	return &spooledLine{file: file, number: number, disk: disk}, nil
}

// createSpoolFile returns a file without a name, which goes when it is closed, even by a crash.
func createSpoolFile() (*os.File, error) {
	file, err := os.CreateTemp("", "spur-push-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func (l *spooledLine) write(ctx context.Context, part []byte) error {
	l.size += len(part)
	if l.size > limits.LineBytes {
		return api.Errorf(api.CodeTooLarge, `Use "content_base64" for a file with many escapes, and "oversized": true for one over 100 MiB.`,
			"line %d is over %d MiB", l.number, limits.LineBytes>>20)
	}
	for l.size > l.reserved {
		if err := reserve(ctx, l.disk, spoolStep, "large files"); err != nil {
			return err
		}
		l.reserved += spoolStep
	}
	if _, err := l.file.Write(part); err != nil {
		return errSpool(err)
	}
	return nil
}

// memory is the most that parse takes: the line, its content, and for an unusual line a copy of that.
func (l *spooledLine) memory() int { return 3 * l.size }

func (l *spooledLine) parse() (f file, err error) {
	text := make([]byte, l.size)
	if _, err := l.file.ReadAt(text, 0); err != nil {
		return f, errSpool(err)
	}
	if err := f.parse(text); err != nil {
		return f, badLine(l.number, fileHint, err)
	}
	return f, nil
}

func (l *spooledLine) close() {
	_ = l.file.Close() // Nothing in it is needed any more.
	l.disk.end()
}

func errSpool(cause error) error {
	return api.Errorf(api.CodeUnavailable, "Nothing has changed. Give the gateway a temporary folder ($TMPDIR) with room, and send the push again.",
		"a large file can't be kept while it arrives: %v", cause)
}
