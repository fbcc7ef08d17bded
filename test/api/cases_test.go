//go:build integration

package api_test

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// inFile is a test that pushes one file, and wants each query to return these lines of it:
// "1,2", or "" for no result.
func inFile(content string, linesByQuery map[string]string) func(*world) {
	return func(w *world) {
		w.push("r", files{"f": content})
		for query, lines := range linesByQuery {
			if lines == "" {
				w.finds(query)
			} else {
				w.finds(query, "r/f:"+lines)
			}
		}
	}
}

type lines = map[string]string

func randomLetters(n int) string {
	random, letters := rand.New(rand.NewPCG(1, 2)), make([]byte, n)
	for i := range letters {
		letters[i] = 'a' + byte(random.IntN(26))
	}
	return string(letters)
}

// Each of these is a kind of ordinary input that some code search tool has got wrong.
func TestCases(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"repeat count": inFile("tok\ntoktok\n", lines{
			`/(tok){2,}/`: "2", `/(tok){2}/`: "2", `/^(tok){1,2}$/`: "1,2", `/(tok){3}/`: "", `/(zip){0}tok/`: "1,2"}),
		"literal that one branch needs": inFile("p-q\n", lines{`/(?i:p.q|pq)/ case:yes`: "1", `/absent|p-q/`: "1", `/(absent|)p-q/`: "1"}),
		"inline flag against case:yes": inFile("WIDGET\n", lines{
			`/(?i)widget/ case:yes`: "1", `/widget/ case:yes`: "", `/(?-i)widget/`: "", `/W(?i:idge)T/ case:yes`: "1"}),
		"case variants of another length": inFile("\u212Aey=1\ncla\u017Fs\n", lines{
			`/key|class/`: "1,2", `key`: "1", `CLASS`: "2", `/[j-l]ey/`: "1", `key case:yes`: "", "\u212Aey case:yes": "1"}),
		"odd case variants in the query": inFile("key\nclass\n", lines{"\u212Aey": "1", "cla\u017Fs": "2"}),
		"short non-ASCII literal":        inFile("cafés\n", lines{`És`: "1", `é`: "1", `És case:yes`: "", `es`: ""}),
		"word boundary":                  inFile("LoadAll()\nLoad()\n", lines{`/\bLoad\b/`: "2", `/Load\B/`: "1"}),
		"byte-order mark":                inFile("\xEF\xBB\xBFusing X;\n", lines{`/^using/`: "1", `/\x{FEFF}/`: ""}),
		"UTF-16":                         inFile("\xFF\xFEp\x00o\x00r\x00t\x00\n\x00", lines{`port`: "1", `/^port$/`: "1"}),
		"UTF-16 big-endian":              inFile("\xFE\xFF\x00a\x00\r\x00\n\x00p\x00o\x00r\x00t", lines{`port`: "2", `/^a$/`: "1"}),
		"very many distinct trigrams":    inFile(randomLetters(100_000)+"\nneedle_here\n", lines{`needle_here`: "2"}),
		"empty lines":                    inFile("a\n\nb\n", lines{`content:/^$/ repo:@/r`: "2", `content:/^/ repo:@/r`: "1,2,3"}),
		"a class stays on its line": inFile("a =\nb\n", lines{
			`/a\s*=\s*b/`: "", `/=[^x]b/`: "", `/=\Wb/`: "", `/=\x0Ab/`: "", `/=\nb/`: "1,2", `/(?s)a\s*=\s*b/`: "1,2"}),
		"brackets in a regex": inFile("open(f)\n", lines{`/open[(]/`: "1", `(/[)]$/)`: "1", `/open\(/`: "1"}),

		"optional group": func(w *world) {
			w.push("r", files{"a": "getName\n", "b": "getFullName\n"})
			w.finds(`/get(Full)?Name/`, "r/a:1", "r/b:1")
			w.finds(`/get(Full)*Name/`, "r/a:1", "r/b:1")
		},
		"CRLF": func(w *world) {
			w.push("r", files{"f": "done\r\ndone\n"})
			want := []contract.Line{{Number: 1, Text: "done", Ranges: [][2]int{{0, 4}}}, {Number: 2, Text: "done", Ranges: [][2]int{{0, 4}}}}
			require.Equal(w, want, bare(w.only(`/done$/`).Lines))
			w.finds(`/done\ndone/`, "r/f:1,2")
			w.finds(`/\r/`)
		},
		"one Latin-1 byte": func(w *world) {
			w.push("r", files{"f": "// caf\xE9\nint retries;\n", "clean": "genuine \uFFFD\n"})
			w.finds(`retries`, "r/f:2")
			require.True(w, w.only(`retries`).Lossy)
			require.Equal(w, "// caf\uFFFD", w.only(`/caf.$/`).Lines[0].Text)
			require.False(w, w.only(`genuine`).Lossy)
		},
		"a 2 MiB line": func(w *world) {
			content := strings.Repeat("x", 2<<20) + "needle"
			w.push("r", files{"f": content})
			w.finds(`needle`, "r/f:1")
			line := w.only(`needle`).Lines[0]
			require.LessOrEqual(w, len(line.Text), 1024)
			require.Equal(w, content[line.Offset:], line.Text)
			require.Equal(w, [][2]int{{len(line.Text) - 6, len(line.Text)}}, line.Ranges)
		},
		"under 3 bytes": func(w *world) {
			w.push("r", files{"VERSION": "7\n", "x": "7"})
			w.finds(`/^7$/ path:VERSION`, "r/VERSION:1")
			w.finds(`content:7`, "r/VERSION:1", "r/x:1")
		},
		"across lines and index blocks": acrossBlocks,
		"negating a term with a colon": func(w *world) {
			w.push("r", files{"a": "url x:y\n", "b": "url\n"})
			w.finds(`url NOT x:y`, "r/b:1")
		},
		"a caller who can read nothing": func(w *world) {
			w.push("r", files{"f": "secret\n"})
			w.as(w.admin.As("")).finds(`secret`)
			w.as(w.signIn("nobody")).finds(`secret`)
		},
		"symbolic link and submodule": linkAndSubmodule,
		"a name that isn't UTF-8": func(w *world) {
			w.push("r", files{"r\xE9s.txt": "hello\n"})
			w.finds(`hello`, "r/r\xE9s.txt:1")
			w.finds(`path:s.txt`, "r/r\xE9s.txt")
			location := w.only(`hello`).Locations[0]
			require.Equal(w, base64.StdEncoding.EncodeToString([]byte("r\xE9s.txt")), location.PathBase64)
			require.Contains(w, location.Path, "s.txt")
		},
		"a repository with no commit": func(w *world) {
			w.create("r")
			w.finds(`anything`)
			w.finds(`repo:@/r`)
			require.Equal(w, &contract.Repo{Name: w.name("r")}, w.repo("r", ""))
			w.push("r", files{"f": "anything\n"})
			w.finds(`anything`, "r/f:1")
		},
		"rename, then push": func(w *world) {
			w.push("old", files{"f": "alpha\n"})
			w.rename("old", "new")
			w.push("new", files{"f": "beta\n"})
			w.finds(`alpha OR beta`, "new/f:1")
			require.Equal(w, "beta", w.only(`alpha OR beta`).Lines[0].Text)
		},
		"one blob at six places": func(w *world) {
			copies := files{"a": "shared_token\n", "b": "shared_token\n", "c": "shared_token\n"}
			w.push("r", copies)
			w.push("s", copies)
			search := contract.Search{Query: `shared_token`, MaxLocations: 10}
			require.Len(w, w.page(search).Results, 1)
			require.Len(w, w.page(search).Results[0].Locations, 6)
			w.change("r", contract.File{Path: "b", Delete: true})
			require.Len(w, w.page(search).Results, 1)
			w.finds(`shared_token`, "r/a:1", "r/c:1", "s/a:1", "s/b:1", "s/c:1")
		},
	})
}

// bare drops empty context, which may come as null or as [].
func bare(lines []contract.Line) []contract.Line {
	for i, line := range lines {
		if len(line.Before)+len(line.After) == 0 {
			lines[i].Before, lines[i].After = nil, nil
		}
	}
	return lines
}

// acrossBlocks puts a two-line match, and two words that an AND needs, on both sides of every power
// of two that an index block might end at.
func acrossBlocks(w *world) {
	contents := files{}
	var want []string
	for size := 256; size <= 128<<10; size *= 2 {
		for offset := size - 16; offset <= size+8; offset += 2 {
			path := fmt.Sprint("f", offset)
			contents[path] = strings.Repeat(".\n", offset/2) + "left,\nright\n" + strings.Repeat(".\n", 100)
			want = append(want, fmt.Sprintf("r/%s:%d,%d", path, offset/2+1, offset/2+2))
		}
	}
	w.push("r", contents)
	w.finds(`/left,\nright/`, want...)
	w.finds(`/(?s)left.*right/`, want...)
	w.finds(`left right`, want...)
	w.finds(`left NOT right`)
}

func git(t testing.TB, dir string, args ...string) string {
	t.Helper()
	command := exec.Command("git", append([]string{"-c", "user.name=Test", "-c", "user.email=test@example.com"}, args...)...)
	command.Dir, command.Env = dir, append(os.Environ(), "GIT_CONFIG_GLOBAL="+os.DevNull)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return strings.TrimSpace(string(output))
}

// writeFiles creates the files, and their folders, under dir.
func writeFiles(t testing.TB, dir string, contents files) {
	t.Helper()
	for path, content := range contents {
		path = filepath.Join(dir, path)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	}
}

// commitFiles commits the files, and all else that changed in dir, and returns the commit.
func commitFiles(t testing.TB, dir string, contents files) string {
	t.Helper()
	writeFiles(t, dir, contents)
	git(t, dir, "init", "-q")
	git(t, dir, "add", "-A")
	git(t, dir, "commit", "-qm", "change")
	return git(t, dir, "rev-parse", "HEAD")
}

// pushWithCommand runs `spur push` for the repository r.
func (w *world) pushWithCommand(dir string, flags ...string) {
	w.Helper()
	args := append([]string{"push", "--server", w.cluster.URL, "--repo", w.name("r"), "--wait"}, flags...)
	output := harness.Run(w, w.cluster.AdminToken, append(args, dir)...)
	require.Zero(w, output.ExitCode, output.Stderr)
}

func linkAndSubmodule(w *world) {
	dir, outside := w.TempDir(), w.TempDir()
	writeFiles(w, outside, files{"target": "beyond the tree\n"})
	require.NoError(w, os.Symlink(filepath.Join(outside, "target"), filepath.Join(dir, "shortcut")))
	commitFiles(w, dir, files{"main.go": "the rest\n"})
	git(w, dir, "update-index", "--add", "--cacheinfo", "160000,"+strings.Repeat("12", 20)+",module")
	git(w, dir, "commit", "-qm", "add a submodule")
	w.create("r")
	w.pushWithCommand(dir)
	w.finds(`beyond OR target`)
	w.finds(`rest`, "r/main.go:1")
	w.finds(`shortcut`, "r/shortcut")
	require.Equal(w, contract.BlobID(""), w.only(`shortcut`).Blob)
}
