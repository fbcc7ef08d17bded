//go:build integration

package large

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

var oneOfEach = harness.Shape{
	Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 1, harness.Shard: 1}, Shards: 1, Replicas: 1,
}

// oneShard returns a cluster's admin, and a function that says how many bytes its shard process allocates during a call.
// Each decoding of a large text allocates its size, so that counts how often one is read.
func oneShard(t *testing.T) (admin *contract.Client, allocated func(func()) float64) {
	fleet := harness.NewFleet(t, oneOfEach)
	total := func() float64 {
		bytes, err := fleet.Members(harness.Shard)[0].Metric(t.Context(), "go_memstats_alloc_bytes_total")
		require.NoError(t, err)
		return bytes
	}
	return fleet.Members(harness.Gateway)[0].Admin, func(call func()) float64 {
		before := total()
		call()
		return total() - before
	}
}

func TestAMultiLineExportReadsItsFileOnce(t *testing.T) {
	admin, allocated := oneShard(t)
	const lines = 300_000
	text := strings.Repeat(strings.Repeat(" ", 60)+"ok\n", lines)
	push(t, admin, contract.File{Path: "f", Content: text})
	bytes := allocated(func() {
		export, err := admin.Export(t.Context(), `/ok\n/`)
		require.NoError(t, err)
		require.Equal(t, lines, len(export.Files[0].Lines))
	})
	require.Less(t, bytes/float64(len(text)), 15.0, "times the file's size; the answer itself takes some")
}

func TestSearchesShareALongLine(t *testing.T) {
	admin, allocated := oneShard(t)
	const searches = 30
	text := strings.Repeat("minified;", 2_000_000) + "needle"
	push(t, admin, contract.File{Path: "f", Content: text})
	bytes := allocated(func() {
		for range searches {
			page, err := admin.Search(t.Context(), contract.Search{Query: "needle", TimeoutMS: 10000})
			require.NoError(t, err)
			require.Len(t, page.Results, 1)
		}
	})
	require.Less(t, bytes/float64(len(text)), searches/2.0, "times the line's size")
}

// charged returns the core-seconds that a gateway charges during a call.
func charged(t *testing.T, gateway *harness.Member, call func()) float64 {
	before, err := gateway.Metric(t.Context(), "spur_charged_seconds_total")
	require.NoError(t, err)
	call()
	after, err := gateway.Metric(t.Context(), "spur_charged_seconds_total")
	require.NoError(t, err)
	return after - before
}

func TestAFileViewIsChargedForWhatItDecodes(t *testing.T) {
	gateway := harness.NewFleet(t, oneOfEach).Members(harness.Gateway)[0]
	const size = 30_000_000
	push(t, gateway.Admin, contract.File{Path: "f", Content: "short\n" + strings.Repeat("x", size) + "\n"})
	seconds := charged(t, gateway, func() {
		text, err := gateway.Admin.Do(t.Context(), http.MethodGet, "/api/v1/file?repo=o/a&path=f&end_line=1", nil, nil)
		require.NoError(t, err)
		require.Equal(t, "short\n", string(text))
	})
	require.Less(t, seconds, (size * cost.TextByte).Seconds(), "a range must not read the lines after it")
	seconds = charged(t, gateway, func() {
		text, err := gateway.Admin.Do(t.Context(), http.MethodGet, "/api/v1/file?repo=o/a&path=f&start_line=2", nil, nil)
		require.NoError(t, err)
		require.Equal(t, size+1, len(text))
	})
	require.Greater(t, seconds, (3 * size * cost.TextByte).Seconds(), "decoding, and two hops")
}

func TestReadingATreeIsCharged(t *testing.T) {
	gateway := harness.NewFleet(t, oneOfEach).Members(harness.Gateway)[0]
	push(t, gateway.Admin, contract.File{Path: "f", Content: "text\n"})
	for path, status := range map[string]int{"tree?repo=o/a": http.StatusOK, "file?repo=o/a&path=absent": http.StatusNotFound} {
		seconds := charged(t, gateway, func() {
			_, err := gateway.Admin.Do(t.Context(), http.MethodGet, "/api/v1/"+path, nil, nil)
			require.Equal(t, status, contract.StatusOf(err))
		})
		require.InEpsilon(t, cost.Request.Seconds(), seconds, 0.1, path)
	}
}

func TestAMultiLinePageNeedsItsWholeTextOnlyToFindLines(t *testing.T) {
	gateway := harness.NewFleet(t, oneOfEach).Members(harness.Gateway)[0]
	const lines = 2000
	text := strings.Repeat(strings.Repeat("y", 99)+"\n", 200_000) + strings.Repeat(strings.Repeat(" ", 60)+"ok\n", 2*lines)
	push(t, gateway.Admin, contract.File{Path: "f", Content: text})
	body, err := gateway.Admin.JSON(t.Context(), http.MethodPost, "/api/v1/search", contract.Search{Query: `/ok\n/`, MaxLines: lines, Context: 50, TimeoutMS: 10000})
	require.NoError(t, err)
	var page api.SearchResponse
	require.NoError(t, json.Unmarshal(body, &page))
	require.Equal(t, []string{api.ReasonLines}, page.PartialReasons)
	require.Equal(t, lines, len(page.Results[0].Lines))
	for i, line := range page.Results[0].Lines {
		require.Equal(t, []int{200_001 + i, 50, 50}, []int{line.Number, len(line.Before), len(line.After)})
		require.Equal(t, [][2]int{{60, 62}}, line.Ranges)
	}
	require.Less(t, int(page.Stats.Work.VerifiedBytes)/len(text), 4, "times the file's size, for an answer of 30 pieces")
}

func TestSlowUploadsHoldBackNoOther(t *testing.T) {
	c := harness.Up(t, "--shards", "2")
	random := rand.NewChaCha8([32]byte{})
	body := func(repo string) []byte {
		content := make([]byte, 10<<20)
		_, _ = random.Read(content) // It never fails.
		return contract.Push{Repo: repo, Commit: "1", Full: true, Files: []contract.File{{Path: "f", Content: fmt.Sprintf("%x", content)}}}.Body()
	}
	var uploads sync.WaitGroup
	defer uploads.Wait()
	for i := range 2 {
		reader, writer := io.Pipe()
		defer writer.Close()
		uploads.Go(func() { _, _ = c.Admin.Do(t.Context(), http.MethodPost, "/api/v1/push", reader, nil) }) // It is cut off at the end.
		_, err := writer.Write(body(fmt.Sprint("slow/r", i))[:18<<20])
		require.NoError(t, err)
	}
	_, err := c.Admin.Do(t.Context(), http.MethodPost, "/api/v1/push", bytes.NewReader(body("o/fast")), nil)
	require.NoError(t, err)
}
