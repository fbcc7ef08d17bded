// Package bench measures a search server on a folder of repositories, alone or
// beside Zoekt, and judges its answers by a scan with Go's regexp.
//
// The judge shares no code with Spur's search. Checking happens after a timed
// run, on answers kept from it, so it slows neither side.
package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/spur-search/spur/internal/lab/load"
)

// Folder is the text of some repositories, in memory.
type Folder struct {
	texts  []*text
	byBlob map[string]*text
	at     map[place]*text
}

type place struct{ repo, path string }

// text is a distinct file content, decoded as the API's contract says. A binary file's is empty.
type text struct {
	blob   string
	bytes  []byte
	lossy  bool
	places []place
}

// ReadFolder reads each dir/OWNER/NAME as the repository OWNER/NAME: its HEAD
// if it is a git repository, and otherwise its files.
func ReadFolder(ctx context.Context, dir string) (*Folder, error) {
	f := &Folder{byBlob: map[string]*text{}, at: map[place]*text{}}
	repos, err := fs.Glob(os.DirFS(dir), "*/*")
	if err != nil {
		return nil, err
	}
	for _, repo := range repos {
		root := filepath.Join(dir, repo)
		add := func(path string, content []byte) { f.add(place{repo, path}, content) }
		if _, notGit := os.Stat(filepath.Join(root, ".git")); notGit == nil {
			err = ReadHead(ctx, root, add)
		} else if info, _ := os.Stat(root); info != nil && info.IsDir() {
			err = readFiles(os.DirFS(root), add)
		}
		if err != nil {
			return nil, fmt.Errorf("reading %s: %w", root, err)
		}
	}
	if len(f.texts) == 0 {
		return nil, fmt.Errorf("%s has no repository at OWNER/NAME", dir)
	}
	return f, nil
}

func readFiles(repo fs.FS, add func(path string, content []byte)) error {
	return fs.WalkDir(repo, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := fs.ReadFile(repo, path)
		add(path, content)
		return err
	})
}

// ReadHead reads git's objects, because a work tree may have had its line ends changed.
func ReadHead(ctx context.Context, repo string, add func(path string, content []byte)) error {
	listing, err := exec.CommandContext(ctx, "git", "-C", repo, "ls-tree", "-rz", "HEAD").Output()
	if err != nil {
		return fmt.Errorf("git ls-tree: %w", err)
	}
	var paths []string
	var ids bytes.Buffer
	for entry := range strings.SplitSeq(string(listing), "\x00") {
		if info, path, _ := strings.Cut(entry, "\t"); strings.HasPrefix(info, "100") { // Not a link or a submodule.
			paths = append(paths, path)
			fmt.Fprintln(&ids, strings.Fields(info)[2])
		}
	}
	cat := exec.CommandContext(ctx, "git", "-C", repo, "cat-file", "--batch=%(objectsize)")
	cat.Stdin = &ids
	output, err := cat.Output()
	if err != nil {
		return fmt.Errorf("git cat-file: %w", err)
	}
	objects := bufio.NewReader(bytes.NewReader(output))
	for _, path := range paths {
		line, err := objects.ReadString('\n')
		if strings.HasSuffix(line, " missing\n") { // A partial clone leaves out its largest files.
			continue
		}
		size, badSize := strconv.Atoi(strings.TrimSpace(line))
		if err := cmp.Or(err, badSize); err != nil {
			return fmt.Errorf("git cat-file for %q: %w", path, err)
		}
		content := make([]byte, size+1) // with git's newline
		if _, err := io.ReadFull(objects, content); err != nil {
			return err
		}
		add(path, content[:size])
	}
	return nil
}

func (f *Folder) add(at place, content []byte) {
	id := load.BlobID(content)
	t := f.byBlob[id]
	if t == nil {
		t = &text{blob: id, bytes: Decode(content), lossy: !utf8.Valid(content)}
		f.byBlob[id] = t
		f.texts = append(f.texts, t)
	}
	t.places = append(t.places, at)
	f.at[at] = t
}

// Decode returns a file's text, as the API's contract defines it. A binary file has none.
func Decode(content []byte) []byte {
	decoded, _, _ := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), content) // It replaces what is invalid.
	if bytes.IndexByte(decoded, 0) >= 0 {
		return nil
	}
	return bytes.ReplaceAll(decoded, []byte("\r\n"), []byte("\n"))
}

// RandomText is a queries.Source.
func (f *Folder) RandomText(random *rand.Rand) []byte {
	return f.texts[random.IntN(len(f.texts))].bytes
}
