package git

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// BorrowObjects makes r a new, bare repository that can read all of another's objects.
func (r Repo) BorrowObjects(ctx context.Context, from Repo) error {
	answer, err := from.Run(ctx, "rev-parse", "--show-object-format", "--git-path", "objects")
	if err != nil {
		return err
	}
	format, objects, _ := strings.Cut(answer, "\n")
	if _, err := r.Run(ctx, "init", "--quiet", "--bare", "--template=", "--object-format="+format); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.Dir, "objects/info/alternates"), []byte(objects+"\n"), 0o600)
}

// ErrNoContent means that a git repository lacks one of its own files.
var ErrNoContent = errors.New("git lacks its content; the repository is damaged, or a partial clone")

// ReadBlob reads one answer of `git cat-file --batch`, which is "ID blob SIZE\nCONTENT\n", into buffer if that has room.
// It returns nil for a blob of over maxSize bytes, and io.EOF if git has died.
func ReadBlob(out *bufio.Reader, id string, maxSize int, buffer []byte) ([]byte, error) {
	header, err := out.ReadString('\n')
	if err != nil {
		return nil, err
	}
	size, err := strconv.Atoi(strings.TrimSpace(strings.TrimPrefix(header, id+" blob ")))
	if err != nil || size < 0 {
		return nil, ErrNoContent
	}
	if size > maxSize {
		_, err := out.Discard(size + 1)
		return nil, err
	}
	buffer = slices.Grow(buffer[:0], size+1)[:size+1]
	if _, err := io.ReadFull(out, buffer); err != nil {
		return nil, io.EOF
	}
	return buffer[:size], nil
}
