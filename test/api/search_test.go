//go:build integration

package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func TestSearch(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"the shape of an answer":        answerShape,
		"defaults and their reasons":    defaults,
		"exactly at a bound":            exactlyAtBounds,
		"bad parameters":                badParameters,
		"ranges":                        ranges,
		"context":                       contextLines,
		"windows":                       windows,
		"ranking":                       ranking,
		"definitions first":             definitionsFirst,
		"a cursor keeps its snapshot":   cursorKeepsSnapshot,
		"a cursor keeps its repository": cursorKeepsRepository,
		"commits":                       commits,
		"reading at a snapshot":         readingAtSnapshot,
		"export leaves out nothing":     exportLeavesOutNothing,
		"no time to finish":             noTime,
		"oversized files":               oversizedFiles,
		"unreadable looks like absent":  unreadableLooksAbsent,
	})
}

// The client's types would read a missing field as zero, so this looks at the JSON itself.
func answerShape(w *world) {
	const content = "package main\n\treturn parseError(s)\n"
	commit := w.push("r", files{"main.go": content})
	body, err := w.user.Do(w.Context(), http.MethodGet, "/api/v1/search?timeout_ms=10000&q="+url.QueryEscape(`/\w+Error\(/ lang:go`), nil, nil)
	require.NoError(w, err)
	var got, want any
	require.NoError(w, json.Unmarshal(body, &got))
	require.NoError(w, json.Unmarshal(fmt.Appendf(nil, `{
		"results": [{"blob": %q, "language": "Go", "locations": [{"repo": %[2]q, "commit": %[3]q, "path": "main.go"}],
		             "lines": [{"number": 2, "text": "\treturn parseError(s)", "offset": 0, "ranges": [[8, 19]]}]}],
		"partial": false, "partial_reasons": [], "snapshot": null, "commits": {%[2]q: %[3]q}, "shards": {"total": 8, "missing": 0},
		"lag": {"repos": 0, "max_seconds": 0, "behind": []}, "stats": {"took_ms": null}}`, contract.BlobID(content), w.name("r"), commit), &want))
	requireFields(w, "answer", want, got)
}

// requireFields lets got have more fields than want. A null in want stands for any value.
func requireFields(w *world, where string, want, got any) {
	require.NotNil(w, got, where)
	switch want := want.(type) {
	case nil:
	case map[string]any:
		require.IsType(w, want, got, where)
		for name, value := range want {
			requireFields(w, where+"."+name, value, got.(map[string]any)[name])
		}
	case []any:
		require.Len(w, got, len(want), where)
		for i, value := range want {
			requireFields(w, where+"[]", value, got.([]any)[i])
		}
	default:
		require.Equal(w, want, got, where)
	}
}

func copiesOf(n int, content string) files {
	copies := files{}
	for i := range n {
		copies[fmt.Sprint("copy", i)] = content
	}
	return copies
}

func defaults(w *world) {
	w.push("r", numbered(51, "many"))
	w.push("r", files{"long": strings.Repeat("often\n", 11)})
	w.push("r", copiesOf(6, "copied\n"))

	page := w.search(`many`)
	require.Equal(w, []string{contract.ReasonLimit}, page.Reasons)
	require.Len(w, page.Results, 50)
	page = w.search(`often`)
	require.Equal(w, []string{contract.ReasonLines}, page.Reasons)
	require.Equal(w, []string{"r/long:1,2,3,4,5,6,7,8,9,10"}, w.describe(page.Results))
	page = w.search(`copied`)
	require.Equal(w, []string{contract.ReasonLocations}, page.Reasons)
	require.Len(w, page.Results[0].Locations, 5)
}

func exactlyAtBounds(w *world) {
	w.push("r", copiesOf(5, strings.Repeat("often\n", 10)))
	require.False(w, w.search(`often`).Partial)
	w.push("r", numbered(6, "many"))
	require.Len(w, w.walk(contract.Search{Query: `many`, Limit: 3}), 6)
	require.Len(w, w.walk(contract.Search{Query: `many`, Limit: 1}), 6)
}

func badParameters(w *world) {
	for _, field := range []string{
		`"limit": 1001`, `"limit": -1`, `"limit": "many"`, `"max_lines": 10001`, `"max_lines": -1`, `"max_locations": 10001`,
		`"timeout_ms": 10001`, `"timeout_ms": -1`, `"context": -1`, `"cursor": "nonsense"`, `"cursor": "AAAA"`, `"limit": 5,`,
	} {
		w.refused(w.raw(http.MethodPost, "/api/v1/search", `{"query": "word", `+field+`}`), "invalid_request", field)
	}
	w.refused(w.raw(http.MethodGet, "/api/v1/search?q=word&limit=many", ""), "invalid_request")
	w.refused(w.raw(http.MethodGet, "/api/v1/nothing", ""), "not_found")
	w.create("r")
	w.refused(errorOf(w.user.Repo(w.Context(), w.name("r"), "nonsense!")), "invalid_request")
}

func ranges(w *world) {
	w.push("r", files{"f": "é abcdef x abc\n"})
	for query, want := range map[string][][2]int{
		`abc`:                 {{3, 6}, {12, 15}},
		`cdef abcd`:           {{3, 9}},
		`/x/ É bcd`:           {{0, 2}, {4, 7}, {10, 11}},
		`abcdef cd`:           {{3, 9}},
		`abcdef NOT (abc zz)`: {{3, 9}},
		`content:/$/`:         {{15, 15}},
		`/abc|abcdef/`:        {{3, 6}, {12, 15}},
		`/a.*?c/`:             {{3, 6}, {12, 15}},
	} {
		require.Equal(w, want, w.only(query + ` repo:@/r`).Lines[0].Ranges, query)
	}
}

func contextLines(w *world) {
	w.push("r", files{"f": "1\r\nhit\n3\n4\n5\n6\n7\n8\nhit\n"})
	found := w.page(contract.Search{Query: `hit`, Context: 2}).Results[0].Lines
	require.Len(w, found, 2)
	require.Equal(w, []string{"1"}, found[0].Before)
	require.Equal(w, []string{"3", "4"}, found[0].After)
	require.Equal(w, []string{"7", "8"}, found[1].Before)
	require.Empty(w, found[1].After)

	// Context has to come from the neighbouring block wherever a block ends.
	var long strings.Builder
	for i := 1; i <= 9000; i++ {
		fmt.Fprintf(&long, "row %d\n", i)
	}
	w.push("r", files{"long": long.String()})
	found = w.page(contract.Search{Query: `/^row \d*[13579]$/`, Context: 1, MaxLines: longest}).Results[0].Lines
	require.Len(w, found, 4500)
	for _, line := range found[1:] {
		require.Equal(w, []string{fmt.Sprint("row ", line.Number-1)}, line.Before)
		require.Equal(w, []string{fmt.Sprint("row ", line.Number+1)}, line.After)
	}
}

func windows(w *world) {
	fits, wide := strings.Repeat("x", 1020)+"fits", strings.Repeat("語", 2000)+"wide"+strings.Repeat("語", 2000)+"wide"
	w.push("r", files{"f": fits + "\n" + wide + "\n"})
	require.Equal(w, fits, w.only(`fits`).Lines[0].Text)
	line := w.only(`wide`).Lines[0]
	require.LessOrEqual(w, len(line.Text), 1024)
	require.Equal(w, wide[line.Offset:][:len(line.Text)], line.Text)
	require.Equal(w, [][2]int{{6000 - line.Offset, 6004 - line.Offset}}, line.Ranges)
}

func ranking(w *world) {
	word := unique("ranked")
	w.put("obscure", contract.Settings{Public: true})
	w.put("popular", contract.Settings{Public: true, Stars: 50_000})
	w.push("obscure", files{"a.go": word + " 1\n"})
	w.push("popular", files{
		"z.go": word + " 2\n", "a_test.go": word + " 3\n", "vendor/a.go": word + " 4\n",
		"gen.go": "// Code generated by tool. DO NOT EDIT.\n" + word + "\n",
	})
	require.Equal(w, []string{"popular/z.go:1", "obscure/a.go:1"}, w.describe(w.search(word+` path:/^.\.go/`).Results))
	require.Equal(w, []string{"popular/z.go:1"}, w.describe(w.page(contract.Search{Query: word, Limit: 1}).Results))
	order := w.describe(w.search(word).Results)
	for range 10 {
		require.Equal(w, order, w.describe(w.search(word).Results))
	}

	w.push("copies", files{"a/vendor/x.py": "twice\n", "z/x.go": "twice\n"})
	best := w.page(contract.Search{Query: `twice`, MaxLocations: 1}).Results
	require.Equal(w, []string{"copies/z/x.go:1"}, w.describe(best))
	require.Equal(w, "Go", best[0].Language)
}

func definitionsFirst(w *world) {
	contents := numbered(20, "\tx := openLedger(name)")
	contents["m.go"] = "func openLedger(name string) {\n"
	w.push("r", contents)
	require.Equal(w, "r/m.go:1", w.describe(w.search(`openLedger`).Results)[0])
}

func cursorKeepsSnapshot(w *world) {
	old := w.push("r", numbered(40, "paged"))
	want := w.describe(w.walk(contract.Search{Query: `paged`, Limit: 1000}))
	page := w.page(contract.Search{Query: `paged`, Limit: 7})
	snapshot, results := page.Snapshot, page.Results
	for round := 0; page.Cursor != ""; round++ {
		replace := w.next("r", numbered(30, fmt.Sprint("paged ", round)).list()...)
		replace.Full = true
		w.send(replace)
		w.push(fmt.Sprint("late", round), files{"f": "paged\n"})
		page = w.page(contract.Search{Query: `paged`, Limit: 7, Cursor: page.Cursor})
		require.Equal(w, snapshot, page.Snapshot)
		require.Equal(w, map[string]string{w.name("r"): old}, page.Commits)
		results = append(results, page.Results...)
	}
	require.ElementsMatch(w, want, w.describe(results))
}

func cursorKeepsRepository(w *world) {
	w.push("r", numbered(6, "paged"))
	first := w.page(contract.Search{Query: `paged repo:@/r`, Limit: 2})
	w.rename("r", "moved")
	w.push("r", numbered(6, "paged by another"))
	rest := w.describe(w.walk(contract.Search{Query: `paged repo:@/r`, Limit: 2, Cursor: first.Cursor}))
	require.Len(w, rest, 4)
	for _, location := range rest {
		require.Contains(w, location, "moved/")
	}
}

func commits(w *world) {
	found, named := w.push("found", files{"f": "word\n"}), w.push("named", files{"f": "other\n"})
	require.Equal(w, map[string]string{w.name("found"): found}, w.search(`word repo:@/found`).Commits)
	require.Equal(w, map[string]string{w.name("found"): found, w.name("named"): named},
		w.search(`word (repo:@/found OR repo:@/NAMED OR repo:@/absent)`).Commits)
}

func readingAtSnapshot(w *world) {
	old := w.push("r", files{"a b/ü&.txt": "old\n", "gone": "soon\n"})
	w.create("late")
	snapshot := w.search(`anything`).Snapshot
	current := w.change("r", contract.File{Path: "a b/ü&.txt", Content: "\xFF\xFEn\x00e\x00w\x00"}, contract.File{Path: "gone", Delete: true})
	w.push("late", files{"f": "x"})

	require.Equal(w, &contract.Repo{Name: w.name("r"), Acknowledged: current, Indexed: current}, w.repo("r", ""))
	require.Equal(w, old, w.repo("r", snapshot).Indexed)
	require.Equal(w, current, w.repo("r", snapshot).Acknowledged)
	require.Empty(w, w.repo("late", snapshot).Indexed)
	read := func(path, snapshot string) string {
		text, err := w.user.File(w.Context(), w.name("r"), path, snapshot)
		require.NoError(w, err)
		return text
	}
	require.Equal(w, "new", read("a b/ü&.txt", ""))
	require.Equal(w, "old\n", read("a b/ü&.txt", snapshot))
	require.Equal(w, "soon\n", read("gone", snapshot))
	w.refused(errorOf(w.user.File(w.Context(), w.name("r"), "gone", "")), "not_found")
	w.refused(errorOf(w.user.File(w.Context(), w.name("r"), "a b", "")), "not_found")
}

// The sizes are above what one page can hold.
func exportLeavesOutNothing(w *world) {
	w.push("lines", files{"f": strings.Repeat("often\n", 25_000)})
	w.push("copies", copiesOf(12_000, "copied\n"))
	w.push("many", numbered(1500, "distinct"))
	export := w.export(`often`)
	require.Len(w, export.Files, 1)
	require.Len(w, export.Files[0].Lines, 25_000)
	require.Equal(w, 25_000, export.Files[0].Lines[24_999].Number)
	for query, count := range map[string]int{`copied`: 12_000, `distinct`: 1500} {
		export, paths := w.export(query), map[string]bool{}
		for _, file := range export.Files {
			require.Len(w, file.Lines, 1)
			paths[file.Path] = true
		}
		require.Equal(w, count, len(paths))
		require.Equal(w, count, export.Closing.Files)
		require.False(w, export.Closing.Partial)
		require.Equal(w, 8, export.Closing.Shards.Total)
		require.NotEmpty(w, export.Closing.Snapshot)
	}
}

func oversizedFiles(w *world) {
	w.change("r", contract.File{Path: "dump.sql", Oversized: true}, contract.File{Path: "big.py", Oversized: true},
		contract.File{Path: "small.go", Content: "word\n"})
	w.push("s", files{"f": "word\n"})
	for query, count := range map[string]int{`word`: 2, `content:word lang:python`: 1, `word -path:*.py`: 1} {
		page := w.search(query)
		require.Equal(w, []string{contract.ReasonOversized}, page.Reasons, query)
		require.Equal(w, count, page.OversizedFiles, query)
		require.Equal(w, []string{contract.ReasonOversized}, w.export(query).Closing.Reasons, query)
	}
	w.finds(`path:dump`, "r/dump.sql")
	require.Equal(w, []string{"r/dump.sql"}, w.describe(w.search(`dump`).Results))
	w.finds(`word lang:go`, "r/small.go:1")
	w.finds(`word repo:@/s`, "s/f:1")
	w.as(w.signIn("stranger")).finds(`word`)

	standIn := w.only(`path:dump`).Blob
	missing, err := w.admin.MissingBlobs(w.Context(), standIn)
	require.NoError(w, err)
	require.Equal(w, []string{standIn}, missing)
	w.refused(w.tryPush(w.next("t", contract.File{Path: "moved.sql", Blob: standIn})), "missing_blobs")

	w.change("r", contract.File{Path: "dump.sql", Delete: true}, contract.File{Path: "big.py", Content: "word\n"})
	w.finds(`word`, "r/small.go:1", "r/big.py:1", "s/f:1")
}

func unreadableLooksAbsent(w *world) {
	observe := func() []any {
		page := w.search(`word repo:@/r`)
		page.Snapshot = ""
		return []any{page, errorOf(w.user.Repo(w.Context(), w.name("r"), "")), errorOf(w.user.File(w.Context(), w.name("r"), "f", ""))}
	}
	absent := observe()
	w.put("r", contract.Settings{})
	w.change("r", contract.File{Path: "f", Content: "word\n"}, contract.File{Path: "huge", Oversized: true})
	require.Equal(w, absent, observe())
}

// However little time a page gets, the walk has no repeat, and no gap that it doesn't own up to.
func noTime(w *world) {
	contents, letters := files{}, randomLetters(4<<20)
	for i := range 256 {
		contents[fmt.Sprint(i)] = letters[i<<14:][:1<<14] + "\n7 8\n"
	}
	w.push("r", contents)
	for _, timeout := range []int{1, 3, 10, 30} {
		search, seen := contract.Search{Query: w.expand(`/[a-m][a-z]{16}\d|\d \d/ repo:@/r`), Limit: 40, TimeoutMS: timeout}, map[string]bool{}
		gaps := false
		for more := true; more; more = search.Cursor != "" {
			page, err := w.user.Search(w.Context(), search)
			if status := contract.StatusOf(err); status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
				gaps = true
				break
			}
			require.NoError(w, err)
			stopped := page.Has(contract.ReasonBudget) || page.Has(contract.ReasonMissing)
			require.True(w, stopped || !gaps, "a gap stays on every later page")
			require.True(w, page.Hint != "" || !page.Has(contract.ReasonBudget))
			for _, result := range page.Results {
				require.False(w, seen[result.Blob], "a repeat")
				seen[result.Blob] = true
				require.True(w, stopped || len(result.Lines) == 1)
			}
			gaps, search.Cursor = stopped, page.Cursor
		}
		require.True(w, gaps || len(seen) == 256, "%d of 256 files in %d ms a page", len(seen), timeout)
	}
}
