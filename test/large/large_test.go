//go:build integration

package large

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/scenario"
	"github.com/spur-search/spur/test/harness"
)

func push(t *testing.T, admin *contract.Client, files ...contract.File) {
	t.Helper()
	const repo = "o/a"
	require.NoError(t, admin.PutRepo(t.Context(), repo, contract.Settings{Public: true}))
	harness.PushSearchable(t, admin, contract.Push{Repo: repo, Commit: "1", Full: true, Files: files})
}

// The requests are fewer and the files smaller than the scenario's, and so is the growth that is allowed.
func TestLargeRequestsTakeLittleMemory(t *testing.T) {
	c := harness.Up(t, "--shards", "4", "--nodes", "2")
	large := scenario.Large{Admin: c.Admin, Data: c.Dir, Size: 30_000_000, Out: t.Output()}
	require.NoError(t, large.Load(t.Context()))
	for _, kind := range large.Cases() {
		t.Run(kind.Name, func(t *testing.T) {
			allowed := int64(250)
			large.AtOnce = 8
			// These fill budgets that are the same for any size of file, so they are held to the goal itself.
			// They send so many requests that one copy of the file for each would miss it.
			if strings.HasPrefix(kind.Name, "upload") || strings.HasSuffix(kind.Name, "different huge files") {
				allowed, large.AtOnce = scenario.GrowthGoal, 40
			}
			growth, err := large.Run(t.Context(), kind)
			require.NoError(t, err)
			require.Less(t, growth, allowed, "megabytes")
		})
	}
}

func TestPagesEndAt32MBWithNoGapOrRepeat(t *testing.T) {
	c := harness.Up(t, "--shards", "4", "--nodes", "2")
	const count, lines = 12, 1000
	var files []contract.File
	for i := range count {
		files = append(files, contract.File{Path: fmt.Sprint(i), Content: strings.Repeat(fmt.Sprintf("word %50d\n", i), lines)})
	}
	push(t, c.Admin, files...)
	search, seen, pages := contract.Search{Query: "word", Limit: 1000, MaxLines: 10000, Context: 50, TimeoutMS: 10000}, map[string]bool{}, 0
	for more := true; more; more, pages = search.Cursor != "", pages+1 {
		page, err := c.Admin.Search(t.Context(), search)
		require.NoError(t, err)
		require.Less(t, page.Bytes, contract.FullPageBytes+6<<20, "a page ends with the result that fills it")
		search.Cursor = page.Cursor
		if page.Cursor != "" {
			require.Equal(t, []string{contract.ReasonLimit}, page.Reasons)
			require.GreaterOrEqual(t, page.Bytes, contract.FullPageBytes)
		}
		for _, result := range page.Results {
			require.False(t, seen[result.Blob])
			seen[result.Blob] = true
			require.Equal(t, lines, len(result.Lines))
			for i, line := range result.Lines {
				require.Equal(t, [3]int{i + 1, min(i, 50), min(lines-1-i, 50)}, [3]int{line.Number, len(line.Before), len(line.After)})
			}
		}
	}
	require.Equal(t, []int{count, 2}, []int{len(seen), pages})
}

func TestAnExportResumesAtItsSnapshotWithNoGapOrRepeat(t *testing.T) {
	c := harness.Up(t, "--shards", "8", "--nodes", "2")
	var files []contract.File
	for i := range 5000 {
		// Half are copies of one file, so that requests end among its locations.
		files = append(files, contract.File{Path: fmt.Sprint(i), Content: strings.Repeat(fmt.Sprintln("word", i%2*i), 20)})
	}
	push(t, c.Admin, files...)
	seen, requests := map[string]bool{}, 0
	for request := (contract.Search{Query: "word", TimeoutMS: 1}); ; requests++ {
		part, err := c.Admin.ExportPart(t.Context(), request)
		require.NoError(t, err)
		for _, file := range part.Files {
			require.False(t, seen[file.Path], file.Path)
			require.Equal(t, 20, len(file.Lines))
			seen[file.Path] = true
		}
		request.Cursor = part.Closing.Cursor
		if request.Cursor == "" {
			require.False(t, part.Closing.Partial)
			break
		}
		require.Equal(t, []string{contract.ReasonBudget}, part.Closing.Reasons)
		request.TimeoutMS = 1 + requests/20
		if requests == 0 {
			_, err := c.Admin.Push(t.Context(), contract.Push{Repo: "o/a", Commit: "2", Full: true, Wait: true})
			require.NoError(t, err)
			_, err = c.Admin.ExportPart(t.Context(), contract.Search{Query: "other", Cursor: request.Cursor})
			require.Equal(t, http.StatusBadRequest, contract.StatusOf(err))
		}
	}
	require.Equal(t, len(files), len(seen))
	require.Positive(t, requests)
}

func TestStalledExportsHoldBackNoOther(t *testing.T) {
	c := harness.Up(t, "--shards", "4", "--nodes", "2")
	push(t, c.Admin, contract.File{Path: "large", Content: strings.Repeat("word\n", 1_000_000)}, contract.File{Path: "small", Content: "other\n"})
	for range 32 {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.URL+"/api/v1/export?q=word", nil)
		require.NoError(t, err)
		resp, err := http.DefaultClient.Do(req)
		require.NoError(t, err)
		defer resp.Body.Close()
		require.Equal(t, http.StatusOK, resp.StatusCode)
	}
	for _, caller := range []*contract.Client{c.Admin, c.Admin.As("")} {
		export, err := caller.Export(t.Context(), "other")
		require.NoError(t, err)
		require.Len(t, export.Files, 1)
	}
}

func TestARangeOfLines(t *testing.T) {
	c := harness.Up(t, "--shards", "1")
	var lines []string
	for i := range 100_000 {
		lines = append(lines, fmt.Sprintln("line", i+1))
	}
	lines[50_000] = strings.Repeat("long ", 400_000) + "\n"
	push(t, c.Admin, contract.File{Path: "f", Content: strings.Join(lines, "")})
	for _, r := range [][2]int{{1, 1}, {777, 1300}, {49_999, 50_002}, {2, 100_000}, {99_999, 200_000}, {100_001, 100_002}} {
		text, err := c.Admin.Do(t.Context(), http.MethodGet, fmt.Sprintf("/api/v1/file?repo=o/a&path=f&start_line=%d&end_line=%d", r[0], r[1]), nil, nil)
		require.NoError(t, err)
		require.True(t, strings.Join(lines[r[0]-1:min(r[1], len(lines))], "") == string(text), "lines %v", r)
	}
}
