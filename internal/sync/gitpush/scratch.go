package gitpush

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/spur-search/spur/internal/search/text"
	"github.com/spur-search/spur/internal/sync/git"
)

// newScratch makes an empty repository in which git evaluates rules, with none of the user's own.
// The caller removes its work tree.
func newScratch(ctx context.Context) (git.Repo, error) {
	dir, err := os.MkdirTemp("", "spur-rules-")
	if err != nil {
		return git.Repo{}, err
	}
	scratch := git.Repo{
		Dir:    filepath.Join(dir, ".git"),
		Config: []string{"core.attributesFile=" + os.DevNull, "core.excludesFile=" + os.DevNull, "core.ignoreCase=false"},
		Env:    []string{"GIT_WORK_TREE=" + dir, "GIT_ATTR_NOSYSTEM=1"},
	}
	if _, err := scratch.Run(ctx, "init", "--quiet", "--template="); err != nil {
		return git.Repo{}, errors.Join(err, os.RemoveAll(dir))
	}
	return scratch, nil
}

func workTree(scratch git.Repo) string { return filepath.Dir(scratch.Dir) }

// lineEndingCR is a CR with more text behind it. One at a rule's end or in brackets is a file's name, as in macOS's "Icon\r".
var lineEndingCR = regexp.MustCompile(`\r([^\r\n\]])`)

// plainRules returns a copy of a file of rules that git reads as its author meant. Git takes bytes as they
// are, which is right for names in any encoding. But it can't read UTF-16, or lines that end in a lone CR.
func plainRules(raw []byte) []byte {
	// Text that has NULs and isn't binary is UTF-16 or UTF-32, with its mark.
	if decoded := text.Decode(raw); bytes.IndexByte(raw, 0) >= 0 && !decoded.Binary {
		return splitAtCRs(slices.Concat(decoded.Bytes, appendedBytes(raw)))
	}
	// PowerShell appends UTF-16 to a file of any encoding. Without its NULs, that is ASCII.
	return splitAtCRs(bytes.ReplaceAll(raw, []byte{0}, nil))
}

// appendedBytes returns the lines that another shell has appended to UTF-16, whose own last line ends in a NUL or just after one.
func appendedBytes(raw []byte) []byte {
	tail := raw[bytes.LastIndexByte(raw, 0)+1:]
	if !bytes.HasSuffix(tail, []byte("\n")) {
		return nil
	}
	return slices.Concat([]byte("\n"), tail)
}

func splitAtCRs(rules []byte) []byte {
	if !bytes.Contains(rules, []byte("\n")) {
		return bytes.ReplaceAll(rules, []byte("\r"), []byte("\n"))
	}
	return lineEndingCR.ReplaceAll(rules, []byte("\n$1"))
}

// writeRules writes nothing outside dir, whatever paths a commit holds.
func writeRules(dir string, rules map[string][]byte) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	for name, content := range rules {
		if err := root.MkdirAll(path.Dir(name), 0o700); err != nil {
			return err
		}
		if err := root.WriteFile(name, content, 0o600); err != nil {
			return err
		}
	}
	return nil
}
