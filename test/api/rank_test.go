//go:build integration

package api_test

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestRank(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"phrases, several terms and regexes":       namesInLongerQueries,
		"symbol: finds only definitions":           symbolFindsDefinitions,
		"a result shows its defining line":         definingLineIsShown,
		"a definition depends on the language":     definitionByLocation,
		"a hidden location doesn't lift a file":    hiddenLocationsDoNotRank,
		"a cursor keeps its order as stars change": cursorOutlivesStars,
		"each of the languages has definitions":    definitionsInEachLanguage,
	})
}

// inOrder returns repo/path of each result's first location, across pages of this size.
func (w *world) inOrder(query string, limit int) (order []string) {
	w.Helper()
	for _, result := range w.walk(contract.Search{Query: query, Limit: limit, MaxLines: longest, MaxLocations: longest}) {
		best := result.Locations[0]
		order = append(order, strings.TrimPrefix(best.Repo, w.owner+"/")+"/"+best.Path)
	}
	return order
}

// plantRanks pushes files of every class, role and standing for the name IndexWriter, and returns them in the promised order.
func plantRanks(w *world) []string {
	// Each list is in order of rank.
	classes := []struct{ name, text string }{
		{"a", "type IndexWriter struct{}"}, {"b", "func indexWriter() {}"},
		{"IndexWriter", "// empty"}, {"indexwriter", "// IndexWriter"},
		{"e", "func _() { use(IndexWriter) }"}, {"f", "func _() { use(INDEXWRITER) }"},
		{"g", "type IndexWriterConfig struct{}"},
	}
	roles := []string{"src", "test", "vendor"}
	repos := []struct {
		name     string
		settings contract.Settings
	}{
		{"own", contract.Settings{Readers: []string{"user:" + w.owner}}},
		{"famous", contract.Settings{Public: true, Stars: 20_000}},
		{"known", contract.Settings{Public: true, Stars: 40}},
		{"obscure", contract.Settings{Public: true}},
		{"fork", contract.Settings{Public: true, Stars: 20_000, Fork: true}},
	}
	type planted struct {
		class, role, standing int
		blob, place           string
	}
	var all []planted
	for standing, repo := range repos {
		tree := files{}
		for class, c := range classes {
			for role, folder := range roles {
				for n := range 4 {
					path := fmt.Sprintf("%s/%d/%s.go", folder, n, c.name)
					tree[path] = fmt.Sprintf("package p%d%d%d%d\n\n%s\n", standing, class, role, n, c.text)
					all = append(all, planted{class, role, standing, contract.BlobID(tree[path]), repo.name + "/" + path})
				}
			}
		}
		w.put(repo.name, repo.settings)
		w.push(repo.name, tree)
	}
	slices.SortFunc(all, func(a, b planted) int {
		return cmp.Or(a.class-b.class, a.role-b.role, a.standing-b.standing, strings.Compare(a.blob, b.blob))
	})
	order := make([]string, len(all))
	for i, p := range all {
		order[i] = p.place
	}
	return order
}

func TestOrderHoldsAcrossPagesReplicasAndMerges(t *testing.T) {
	t.Parallel()
	// One shard has too many candidates to gather, so it goes through the classes' own lists.
	for _, shards := range []string{"1", "80"} {
		t.Run(shards+" shards", func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, harness.Up(t, "--shards", shards, "--nodes", "2", "--replicas", "2", "--checkpoint-every", "1s"))
			want := plantRanks(w)
			public := slices.DeleteFunc(slices.Clone(want), func(place string) bool { return strings.HasPrefix(place, "own/") })
			check := func(when string) {
				for _, limit := range []int{3, 50, 1000} {
					require.Equal(t, want, w.inOrder("IndexWriter", limit), "%s, in pages of %d", when, limit)
				}
				require.Equal(t, public, w.as(w.admin.As("")).inOrder("IndexWriter", 7), when)
				require.Equal(t, want[:2*len(want)/7], w.inOrder("symbol:IndexWriter", 7), when)
			}
			check("after the pushes")
			w.awaitMerges()
			check("after merges")
			for _, process := range w.cluster.Processes("shard") {
				harness.AwaitReplicated(t, w.admin)
				process.Pause(t)
				check("without " + process.Name)
				process.Resume(t)
				w.awaitShards()
			}
		})
	}
}

func (w *world) awaitMerges() {
	harness.Eventually(w, "merges to end", func(ctx context.Context) error {
		status, err := w.admin.Status(ctx)
		if err == nil && status.Shards.Merging > 0 {
			err = fmt.Errorf("%d shards are merging", status.Shards.Merging)
		}
		return err
	})
}

func namesInLongerQueries(w *world) {
	w.push("r", files{
		"defines.go": "func OpenReader(path string) {}\n// retry\n",
		"uses.go":    "// func OpenReader( is elsewhere\n// retry\n",
		"longer.go":  "// func OpenReaderAt(\n// retrying\n",
	})
	for _, query := range []string{`OpenReader retry`, `"func OpenReader"`, `/func\s+OpenReader/`, `/Open(Reader|Writer)/`, `OpenReader OR absent`} {
		require.Equal(w, []string{"r/defines.go", "r/uses.go", "r/longer.go"}, w.inOrder("repo:@/r ("+query+")", 1), query)
	}
}

func symbolFindsDefinitions(w *world) {
	w.push("r", files{
		"parse.c":  "#include \"parse.h\"\nint parse_all(void);\nint parse_all(void) {\n  return parse_one();\n}\nint parse_one(void) { return 0; }\n",
		"parse.h":  "int parse_all(void);\nstruct parser;\n#define PARSE_MAX 3\n",
		"use.py":   "from parse import parse_all\n# def parse_all():\nparse_all()\n",
		"notes.md": "int parse_all(void) { return 0; }\n",
	})
	w.finds("repo:@/r symbol:parse_all", "r/parse.c:3")
	w.finds("repo:@/r sym:PARSE_ALL", "r/parse.c:3")
	w.finds("repo:@/r symbol:PARSE_ALL case:yes")
	w.finds("repo:@/r symbol:parse")
	w.finds("repo:@/r symbol:parser")
	w.finds("repo:@/r symbol:/^parse_/", "r/parse.c:3,6", "r/parse.h:3")
	w.finds("repo:@/r symbol:/_(one|max)$/ -path:.h", "r/parse.c:6")
	w.finds("repo:@/r content:parse_all -symbol:parse_all", "r/parse.h:1", "r/use.py:1,2,3", "r/notes.md:1")

	line := w.only("repo:@/r symbol:parse_one").Lines[0]
	require.True(w, line.Definition)
	require.Equal(w, [][2]int{{4, 13}}, line.Ranges)
}

func definingLineIsShown(w *world) {
	w.push("r", files{"a.go": strings.Repeat("// Late is defined below.\n", 500) + "func Late() {}\n"})
	for maxLines, want := range map[int][]int{1: {501}, 3: {1, 2, 501}} {
		var numbers []int
		for _, line := range w.page(contract.Search{Query: "repo:@/r Late", MaxLines: maxLines}).Results[0].Lines {
			numbers = append(numbers, line.Number)
			require.Equal(w, line.Number == 501, line.Definition)
		}
		require.Equal(w, want, numbers)
	}
}

// definitionByLocation stores a content as prose first, so that its definitions must be found when it comes again.
func definitionByLocation(w *world) {
	content := w.expand("# @\ndef launch():\n    pass\n")
	w.push("r", files{"a.txt": content})
	w.finds("repo:@/r symbol:launch")
	w.change("r", contract.File{Path: "z.py", Blob: contract.BlobID(content)})
	w.finds("repo:@/r symbol:launch", "r/z.py:2")
	require.Equal(w, []string{"r/z.py"}, w.inOrder("repo:@/r launch", 1))
}

func hiddenLocationsDoNotRank(w *world) {
	content := w.expand("def @launch():\n    pass\n")
	w.push("r", files{"vendor/a.txt": content, "b.py": w.expand("@launch()\n")})
	w.put("secret", contract.Settings{})
	w.push("secret", files{"a.py": content})
	require.Equal(w, []string{"r/b.py", "r/vendor/a.txt"}, w.inOrder("@launch", 1))
	require.False(w, w.only("@launch path:a.").Lines[0].Definition)
	w.finds("symbol:@launch")
	require.Equal(w, []string{"secret/a.py", "r/b.py"}, w.as(w.admin).inOrder("@launch", 1))
}

func cursorOutlivesStars(w *world) {
	for repo, stars := range map[string]int{"a": 5000, "b": 50, "c": 0} {
		w.put(repo, contract.Settings{Public: true, Stars: stars})
		w.push(repo, files{"f.go": w.expand("func @run() {} // ") + repo})
	}
	first := w.page(contract.Search{Query: "@run", Limit: 1})
	w.patch("a", contract.Patch{"fork": true})
	w.patch("c", contract.Patch{"stars": 50_000})
	rest := w.walk(contract.Search{Query: "@run", Limit: 1, Cursor: first.Cursor})
	require.Equal(w, []string{"a/f.go:1", "b/f.go:1", "c/f.go:1"}, w.describe(slices.Concat(first.Results, rest)))
	require.Equal(w, []string{"c/f.go", "b/f.go", "a/f.go"}, w.inOrder("@run", 1))
}

func definitionsInEachLanguage(w *world) {
	tree := files{
		"a.c": "int target(void) { return 0; }", "a.cpp": "class target {};", "a.cs": "class target { int n; }",
		"a.go": "func target() {}", "a.java": "interface target {}", "a.kt": "fun target() = 1", "a.scala": "object target",
		"a.swift": "func target() -> Int { 1 }", "a.js": "const target = () => {}", "a.ts": "type target = string",
		"a.py": "def target(): pass", "a.rb": "def target; end", "a.php": "<?php function target() {}",
		"a.rs": "fn target() {}", "a.sh": "target() { :; }",
	}
	var want []string
	for path := range tree {
		want = append(want, "r/"+path+":1")
	}
	w.push("r", tree)
	w.finds("repo:@/r symbol:target", want...)
}
