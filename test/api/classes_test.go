//go:build integration

package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func TestClasses(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"a language includes its dialects":                  dialects,
		"an extension's main language wins":                 mainLanguages,
		"tests are a class":                                 testsAreAClass,
		"attributes hold for one location":                  attributesOfOneLocation,
		"a change of attributes is a change of the file":    changedAttributes,
		"an export pages through mixed attributes":          exportOfMixedAttributes,
		"an empty answer tells of files that aren't text":   filesThatAreNotText,
		"an empty answer tells only of files in scope":      onlyFilesInScope,
		"a long line at many paths leaves its shard served": longLineAtManyPaths,
	})
}

func TestAnEmptyAnswerTellsOfFoldersThatAreNotSearched(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"a submodule": func(w *world) {
			w.push("r", files{".gitmodules": "[submodule \"pay\"]\n\tpath = libs/pay\n\turl = ../pay.git\n"})
			require.Contains(w, w.hintOfEmpty("invoice_total repo:@/r path:libs/pay/schema.sql"), "submodule")
		},
		"a submodule of a repository that isn't named": func(w *world) {
			w.push("r", files{".gitmodules": "[submodule \"tax\"]\n\tpath = outside/tax\n"})
			w.push("other", files{"a.txt": "a\n"})
			for _, scope := range []string{"", "org:@", "(repo:@/other OR repo:@/r)", "-repo:@/other"} {
				require.Contains(w, w.hintOfEmpty("invoice_total path:outside/tax/schema.sql "+scope), "/r, that path is in a submodule", scope)
			}
			for _, scope := range []string{"repo:@/other", "org:@ -repo:@/r"} {
				require.Empty(w, w.hintOfEmpty("invoice_total path:outside/tax/schema.sql "+scope), scope)
			}
		},
		"a submodule at the root, or in an OR": func(w *world) {
			w.push("r", files{".gitmodules": "[submodule \"dep\"]\n\tpath = dep\n"})
			for _, paths := range []string{"path:dep", "path:/dep", "(path:dep/a.c OR path:dep/b.c)"} {
				require.Contains(w, w.hintOfEmpty("invoice_total repo:@/r "+paths), "submodule", paths)
			}
		},
		"a file that is called as a deeper folder is": func(w *world) {
			w.push("r", files{"build": "make\n", "tools/build/x.go": "a\n"})
			require.Empty(w, w.hintOfEmpty("invoice_total repo:@/r path:build/x.go"))
		},
		"a path that other repositories have": func(w *world) {
			w.push("r", files{".gitmodules": "[submodule \"src\"]\n\tpath = src\n"})
			w.push("other", files{"src/a.txt": "a\n"})
			require.Empty(w, w.hintOfEmpty("invoice_total org:@ path:src/"))
			require.Contains(w, w.hintOfEmpty("invoice_total repo:@/r path:src/"), "submodule")
		},
		"a plain folder's hidden folder": func(w *world) {
			require.NoError(w, w.raw(http.MethodPost, "/api/v1/push?wait=true", `{"repo": "@/r", "commit": "folder-1", "full": true, "files": 1, "settings": {"public": true}}
{"path": "a.txt", "content": "a"}`))
			require.Contains(w, w.hintOfEmpty("checkout repo:@/r path:.github/**"), "hidden folders")
			require.Contains(w, w.hintOfEmpty("checkout org:@ path:.github/**"), "hidden folders")
		},
		"none of them": func(w *world) {
			w.push("r", files{".gitmodules": "[submodule \"pay\"]\n\tpath = libs/pay\n", "libs/payroll/a.sql": "a\n"})
			for _, path := range []string{"libs/payroll/a.sql", "libs/*.go", ".github/**"} {
				require.Empty(w, w.hintOfEmpty("invoice_total repo:@/r path:"+path))
			}
		},
		"a path in another case": func(w *world) {
			w.push("r", files{"Src/a.txt": "invoice_total\n", "src/b.txt": "b\n", "lib/c.txt": "c\n"})
			for _, scope := range []string{"repo:@/r", "org:@"} {
				for _, path := range []string{"src/", "src/*.txt", `"src/a.txt"`} {
					require.Contains(w, w.hintOfEmpty("invoice_total case:yes path:"+path+" "+scope), "makes paths exact too", path)
				}
				require.Empty(w, w.hintOfEmpty("invoice_total case:yes path:lib/ "+scope))
			}
		},
		"a symbolic link": func(w *world) {
			w.change("r", contract.File{Path: "current", Symlink: true})
			require.Contains(w, w.hintOfEmpty("invoice_total repo:@/r path:current/schema.sql"), "symbolic link")
			require.Contains(w, w.hintOfEmpty("invoice_total path:current/schema.sql"), "symbolic link")
		},
	})
}

func dialects(w *world) {
	w.push("r", files{
		"a.tsx": "const a = <b/>\n", "b.ts": "let b: number\n", "t.sql": "DECLARE @tok int\nGO\n",
		"pg.sql": "CREATE FUNCTION f() RETURNS int AS $$ BEGIN END $$ LANGUAGE plpgsql;\n", "build.gradle.kts": "plugins {}\n",
	})
	w.finds("org:@ lang:typescript", "r/a.tsx", "r/b.ts")
	w.finds("org:@ lang:tsx", "r/a.tsx")
	w.finds("org:@ lang:sql", "r/t.sql", "r/pg.sql")
	w.finds("org:@ declare lang:sql", "r/t.sql:1")
	w.finds("org:@ -lang:sql -lang:typescript", "r/build.gradle.kts")
	w.finds("org:@ lang:kotlin,tsql", "r/build.gradle.kts", "r/t.sql")
	require.Equal(w, "TSX", w.only("org:@ path:a.tsx").Language)
}

func mainLanguages(w *world) {
	w.push("r", files{"id.rs": "type Id = u64;\n", "blur.rs": "#pragma version(1)\n", "a.C": "int a;\n", "b.c": "int b;\n"})
	w.finds("org:@ lang:rust", "r/id.rs")
	w.finds("org:@ lang:c++", "r/a.C")
	w.finds("org:@ lang:c", "r/b.c")
}

func testsAreAClass(w *world) {
	w.push("r", files{"a.go": "one\n", "a_test.go": "one\n", "vendor/b_test.go": "two\n", "tests/c.py": "three\n"})
	w.finds("org:@ is:test", "r/a_test.go", "r/vendor/b_test.go", "r/tests/c.py")
	w.finds("org:@ one -is:test", "r/a.go:1")
}

// line is a line of a push, as JSON.
type line map[string]any

// pushLines sends lines as the next commit, and waits until it is searchable.
func (w *world) pushLines(repo string, full bool, lines ...line) {
	w.Helper()
	push := w.next(repo)
	require.NoError(w, w.sendLines(push, full, lines...))
	w.heads[repo] = push.Commit
}

func (w *world) sendLines(push contract.Push, full bool, lines ...line) error {
	var body strings.Builder
	header := line{"repo": push.Repo, "commit": push.Commit, "base": push.Base, "full": full, "files": len(lines)}
	for _, l := range append([]line{header}, lines...) {
		require.NoError(w, json.NewEncoder(&body).Encode(l))
	}
	return w.raw(http.MethodPost, "/api/v1/push?wait=true", body.String())
}

func attributesOfOneLocation(w *world) {
	content := w.owner + " shared\n"
	w.push("plain", files{"a.go": content, "vendor/b_test.go": content})
	w.put("secret", contract.Settings{})
	w.pushLines("secret", true, line{"path": "a.go", "content": content, "attributes": line{"language": "Fortran", "test": true}})
	w.pushLines("marked", true,
		line{"path": "a.go", "content": content, "attributes": line{"generated": true, "language": "emacs-lisp"}},
		line{"path": "vendor/b_test.go", "content": content, "attributes": line{"vendored": false, "test": false, "language": "no-such-language"}})

	w.finds("org:@ is:generated", "marked/a.go")
	w.finds("org:@ is:vendored", "plain/vendor/b_test.go")
	w.finds("org:@ is:test", "plain/vendor/b_test.go")
	w.finds("org:@ shared lang:go", "plain/a.go:1", "plain/vendor/b_test.go:1", "marked/vendor/b_test.go:1")
	w.finds("org:@ lang:fortran")
	require.Equal(w, "Emacs Lisp", w.only("repo:@/marked path:a.go").Language)
	require.Equal(w, "Go", w.only("repo:@/plain path:a.go").Language)
	w.as(w.admin).finds("org:@ lang:fortran is:test", "secret/a.go")

	w.refused(w.sendLines(w.next("marked"), false, line{"path": "c.go", "content": "", "attributes": line{"vendored": "yes"}}), "invalid_request")
}

func changedAttributes(w *world) {
	content := w.owner + " needle\n"
	generated := line{"path": "a.go", "blob": contract.BlobID(content), "attributes": line{"generated": true}}
	w.push("r", files{"a.go": content})
	for _, full := range []bool{false, true} {
		w.pushLines("r", full, generated)
		w.finds("org:@ needle is:generated", "r/a.go:1")
		w.finds("org:@ -is:generated")
		w.pushLines("r", full, line{"path": "a.go", "content": content})
		w.finds("org:@ needle", "r/a.go:1")
		w.finds("org:@ is:generated")
	}

	same := w.next("r")
	same.Commit = w.heads["r"]
	w.refused(w.sendLines(same, true, generated), "invalid_request")

	w.pushLines("r", false, generated)
	w.patch("r", contract.Patch{"public": true})
	w.as(w.admin.As("")).finds("org:@ is:generated", "r/a.go")
	w.change("r", contract.File{Path: "a.go", Delete: true})
	w.finds("org:@")
}

// exportOfMixedAttributes has more locations of one file than an export fetches at once.
func exportOfMixedAttributes(w *world) {
	const paths = 100
	for repo, attributes := range map[string]line{"a": {"test": true}, "b": {}, "c": {"vendored": true}} {
		var lines []line
		for i := range paths {
			lines = append(lines, line{"path": fmt.Sprint("f", i), "content": w.owner, "attributes": attributes})
		}
		w.pushLines(repo, true, lines...)
	}
	seen := map[contract.Location]bool{}
	export := w.export("org:@")
	for _, file := range export.Files {
		seen[file.Location] = true
	}
	require.Len(w, export.Files, 3*paths)
	require.Len(w, seen, 3*paths)
}

// hintOfEmpty returns the hint of a query that finds nothing, which an export must give too.
func (w *world) hintOfEmpty(query string) string {
	w.Helper()
	page := w.search(query)
	require.Empty(w, page.Results, query)
	require.False(w, page.Partial, query)
	require.Equal(w, page.Hint, w.export(query).Closing.Hint, query)
	return page.Hint
}

var lfsPointer = "version https://git-lfs.github.com/spec/v1\noid sha256:" + strings.Repeat("4d", 32) + "\nsize 12345\n"

func filesThatAreNotText(w *world) {
	for _, c := range []struct{ repo, path, content, query, lists, unaffected string }{
		{"gbk", "a.c", "// \xc4\xe3\xba\xc3\n", "你好", "is:lossy", "needle"},
		{"latin", "a.txt", "caf\xe9\n", "café", "is:lossy", "/[a-z]+needle/"},
		{"wide", "a.ps1", "n\x00e\x00e\x00d\x00l\x00e\x00", "needle", "is:binary-source", "path:needle"},
		{"nul", "a.go", "needle\n\x00\n", "needle", "is:binary-source", "path:needle"},
		{"book", "a.ipynb", `{"source": ["print(\"hi\")\n"]}`, `print("hi")`, "path:*.ipynb", "needle"},
		{"large", "schema.sql", lfsPointer, "invoice_total", "is:lfs", "path:needle"},
		{"windows", "schema.sql", strings.ReplaceAll(lfsPointer, "\n", "\r\n"), "invoice_total", "is:lfs", "path:needle"},
		{"mac", "a.py", "x = 1\rimport os\r", "/^import/", "is:cr-only", "needle"},
	} {
		w.push(c.repo, files{c.path: c.content, "ordinary.go": "package a\r\n"})
		scope := " repo:@/" + c.repo
		require.Contains(w, w.hintOfEmpty(c.query+scope), c.lists, c.repo)
		w.finds(c.lists+scope, c.repo+"/"+c.path)
		require.Empty(w, w.hintOfEmpty(c.unaffected+scope), c.repo)
		require.Empty(w, w.search("package"+scope).Hint, "an answer with results")
	}
	w.push("images", files{"logo.png": "\x89PNG\x00\x00", "de.mo": "\xde\x12\x04\x95\x00", "tool": "\x7fELF\x00"})
	require.Empty(w, w.hintOfEmpty("needle repo:@/images"))
	w.finds("is:binary repo:@/images", "images/logo.png", "images/de.mo", "images/tool")
	w.finds("is:binary-source org:@", "wide/a.ps1", "nul/a.go")

	w.push("art", files{"logo.png": lfsPointer, "about-lfs.md": "A pointer looks like this:\n" + lfsPointer})
	require.Empty(w, w.hintOfEmpty("needle repo:@/art"))
	w.finds("is:lfs repo:@/art", "art/logo.png")
}

func onlyFilesInScope(w *world) {
	unsearchable := files{"src/wide.cs": "n\x00e\x00", "src/latin.cs": "caf\xe9\n"}
	w.push("plain", files{"a.go": "package a\n"})
	w.put("secret", contract.Settings{})
	w.push("secret", unsearchable)
	require.Empty(w, w.hintOfEmpty("café org:@"))
	require.NotEmpty(w, w.as(w.admin).hintOfEmpty("café org:@"))

	w.push("own", unsearchable)
	require.NotEmpty(w, w.hintOfEmpty("café org:@ lang:c# path:src"))
	for _, qualifier := range []string{"lang:go", "-path:src", "-repo:@/own", "is:test"} {
		require.NotContains(w, w.hintOfEmpty("café org:@ "+qualifier), "in scope", qualifier)
	}
	w.change("own", contract.File{Path: "src/wide.cs", Delete: true}, contract.File{Path: "src/latin.cs", Content: "cafe\n"})
	require.Empty(w, w.hintOfEmpty("café org:@"))
}

// longLineAtManyPaths fills a bundle with the content, so that the other paths go in the next.
// The short lines keep the file from counting as minified, which would end its classifying early.
func longLineAtManyPaths(w *world) {
	content := strings.Repeat("a();", 26<<20/4) + strings.Repeat("\nx", 300_000) + "\nneedle\n"
	changes := []contract.File{{Path: "0.js", Content: content}}
	want := []string{"r/0.js:300002"}
	id := contract.BlobID(content)
	for i := 1; i < 200; i++ {
		changes = append(changes, contract.File{Path: fmt.Sprint(i, ".js"), Blob: id})
		want = append(want, fmt.Sprintf("r/%d.js:300002", i))
	}
	w.change("r", changes...)
	w.finds("org:@ needle lang:javascript", want...)
}
