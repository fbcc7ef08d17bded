//go:build integration

package api_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func TestLinesOfAlternatives(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"a side that fails gives no lines":          failingSideGivesNoLines,
		"each copy gets its own sides":              copiesHaveOwnSides,
		"each copy gets its own definitions":        copiesHaveOwnDefinitions,
		"copies with the same lines are one result": likeCopiesStayOneResult,
		"large parts come whole":                    largePartsComeWhole,
		"the best lines are those of the sides":     bestLinesIgnoreFailingSides,
	})
}

func failingSideGivesNoLines(w *world) {
	w.create("r")
	w.push("r", files{"a.go": "// foo\nfunc bar() {}\nvar _ = bar\n"})
	for _, side := range []string{"bar lang:cobol", "bar nosuchword", "bar NOT foo", "symbol:bar path:zzz", "uses:bar is:test", "foo (nosuchword OR bar) is:test"} {
		w.finds("repo:@/r (foo OR ("+side+"))", "r/a.go:1")
	}
	w.finds("repo:@/r (foo OR (bar lang:go))", "r/a.go:1,2,3")
}

func copiesHaveOwnSides(w *world) {
	for _, repo := range []string{"x", "y"} {
		w.create(repo)
		w.push(repo, files{"a": "foo\nbar\n"})
	}
	export := w.export("(foo repo:@/x) OR (bar repo:@/y)")
	require.ElementsMatch(w, []string{"x/a:1", "y/a:2"}, w.describe(asResults(export)))
	w.finds("(foo repo:@/x) OR (bar repo:@/y)", "x/a:1", "y/a:2")
}

func copiesHaveOwnDefinitions(w *world) {
	w.create("r")
	text := "def twinfn():\n    alphaone = 1\n"
	w.push("r", files{"a.py": text, "b.txt": text})
	w.finds("repo:@/r (symbol:twinfn OR alphaone)", "r/a.py:1,2", "r/b.txt:2")
}

func likeCopiesStayOneResult(w *world) {
	w.create("r")
	text := "function twinfn() {}\n"
	w.push("r", files{"a.js": text, "b.ts": text})
	for _, query := range []string{"symbol:twinfn", "(twinfn path:a.js) OR (twinfn path:b.ts)"} {
		require.Len(w, w.only("repo:@/r ("+query+")").Locations, 2)
	}
}

func largePartsComeWhole(w *world) {
	w.create("r")
	padding := strings.Repeat(".", 900)
	text := strings.Repeat("foo"+padding+"\nbar"+padding+"\n", 1500)
	w.push("r", files{"x": text, "y": text})
	page := w.page(contract.Search{Query: "repo:@/r ((foo path:x) OR (bar path:y))", Limit: 1, MaxLines: 2000})
	require.Len(w, page.Results, 2)
	for part, result := range page.Results {
		require.Len(w, result.Lines, 1500)
		for i, line := range result.Lines {
			require.Equal(w, 2*i+part+1, line.Number)
		}
	}
}

func bestLinesIgnoreFailingSides(w *world) {
	w.create("r")
	w.push("r", files{"a": "foo\nfoo bar\nbar\n" + strings.Repeat("foo\n", 3)})
	page := w.page(contract.Search{Query: "repo:@/r (foo OR (bar nosuchword))", MaxLines: 1})
	require.Equal(w, []string{"r/a:1"}, w.describe(page.Results))
}
