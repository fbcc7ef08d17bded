//go:build linux && stress

package cost

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// upWith returns the admin of a new cluster that has these files.
func upWith(t *testing.T, files []contract.File) *client.Client {
	c := harness.Up(t, "--shards", "2", "--nodes", "1", "--replicas", "1")
	require.NoError(t, c.Admin.PutRepo(t.Context(), "o/r", contract.Settings{Public: true}))
	harness.PushSearchable(t, c.Admin, contract.Push{Repo: "o/r", Commit: "1", Full: true, Files: files})
	admin, err := client.New(client.Config{Server: c.URL, Token: c.AdminToken})
	require.NoError(t, err)
	return admin
}

// Up to 128 alternatives are looked for one by one, and more by an automaton. No number may be much dearer than the next.
func TestManyHexIDsAreAnOrdinarySearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var files []contract.File
	var ids []string
	for i := range 200 {
		var text strings.Builder
		for range 1000 {
			fmt.Fprintf(&text, "%016x%016x\n", random.Uint64(), random.Uint64())
		}
		files = append(files, contract.File{Path: fmt.Sprint(i), Content: text.String()})
		ids = append(ids, text.String()[text.Len()-9:][:8])
	}
	admin := upWith(t, files)
	work := map[int]float64{}
	for _, count := range []int{64, 128, 129} {
		page, err := admin.Search(t.Context(), api.SearchRequest{Query: "/" + strings.Join(ids[:count], "|") + "/", Limit: 1000, TimeoutMS: 10000})
		require.NoError(t, err)
		require.Empty(t, page.PartialReasons)
		var want, got []string
		for _, file := range files {
			if slices.ContainsFunc(ids[:count], func(id string) bool { return strings.Contains(file.Content, id) }) {
				want = append(want, file.Path)
			}
		}
		for _, result := range page.Results {
			got = append(got, result.Locations[0].Path)
		}
		require.ElementsMatch(t, want, got)
		work[count] = page.Stats.Work.TotalMS
	}
	t.Log("milliseconds of work, by the number of ids:", work)
	require.Less(t, max(work[64], work[128]), 3*work[129])
}

// A class's lists hold the files of earlier classes too, so a page that enters it reads those again.
// That must stay in proportion to what the earlier pages gave.
func TestPagingAcrossClassesReadsEachFileOnlyAFewTimes(t *testing.T) {
	for _, words := range []int{1000, 8000} {
		files := []contract.File{{Path: "substring", Content: "needles\n"}}
		for i := range words {
			files = append(files, contract.File{Path: fmt.Sprint(i), Content: fmt.Sprintf("needle %1000d\n", i)})
		}
		admin := upWith(t, files)
		results, candidates := 0, 0
		for request, more := (api.SearchRequest{Query: "needle", Limit: 1000, TimeoutMS: 10000}), true; more; more = request.Cursor != "" {
			page, err := admin.Search(t.Context(), request)
			require.NoError(t, err)
			require.NotContains(t, page.PartialReasons, api.ReasonBudget)
			request.Cursor = page.Cursor
			results += len(page.Results)
			candidates += int(page.Stats.Work.Candidates)
			t.Logf("%d of %d files: %+v", results, len(files), *page.Stats.Work)
		}
		require.Equal(t, len(files), results)
		require.Less(t, candidates, 5*len(files))
	}
}
