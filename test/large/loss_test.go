//go:build integration

package large

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// lossLines makes answers that are far larger than the buffers of a connection, so that one which isn't read stands still.
const lossLines = 150_000

func lossLine(number int) string { return fmt.Sprintf("word %200d", number) }

// begin starts a request, and returns a function that reads the rest of its answer.
func begin(t *testing.T, c *harness.Cluster, path string) (finish func() ([]byte, error)) {
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.URL+"/api/v1/"+path, nil)
	require.NoError(t, err)
	resp, err := http.DefaultClient.Do(req) //nolint:bodyclose // The cleanup closes it.
	require.NoError(t, err)
	t.Cleanup(func() { resp.Body.Close() })
	require.Equal(t, http.StatusOK, resp.StatusCode)
	return func() ([]byte, error) { return io.ReadAll(resp.Body) }
}

func requireFirstLines(t *testing.T, lines []api.Line) {
	t.Helper()
	require.NotEmpty(t, lines)
	for i, line := range lines {
		if line.Number != i+1 || line.Text != lossLine(i+1) {
			require.FailNow(t, "a wrong line", "line %d is %d, %q", i+1, line.Number, line.Text)
		}
	}
}

func TestReplicasAreLostInTheMiddleOfAFile(t *testing.T) {
	var text strings.Builder
	for i := range lossLines {
		text.WriteString(lossLine(i+1) + "\n")
	}
	// Which twin a request begins with isn't known, so each is lost in turn.
	for _, lost := range [][]int{{0}, {1}, {0, 1}} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			c := harness.Up(t, "--shards", "1", "--nodes", "2", "--replicas", "2", "--restart-after", "1h")
			push(t, c.Admin, contract.File{Path: "f", Content: text.String()})
			awaitEveryReplica(t, c)
			var exports, pages []func() ([]byte, error)
			for _, query := range []string{"word", url.QueryEscape(`/\d\n/`)} {
				exports = append(exports, begin(t, c, "export?q="+query))
				pages = append(pages, begin(t, c, "search?max_lines=10000&context=6&timeout_ms=10000&q="+query))
			}
			view := begin(t, c, "file?repo=o/a&path=f")
			twins := c.Processes("shard")
			for _, i := range lost {
				twins[i].Kill(t)
			}
			missing := len(lost) - 1

			for _, export := range exports {
				body, err := export()
				require.NoError(t, err)
				checkExport(t, body, missing)
			}
			for _, page := range pages {
				body, err := page()
				require.NoError(t, err)
				checkPage(t, body, missing)
			}
			body, err := view()
			if missing > 0 {
				require.ErrorIs(t, err, io.ErrUnexpectedEOF, "a part of a text must not pass for all of it")
				require.True(t, strings.HasPrefix(text.String(), string(body)))
			} else {
				require.NoError(t, err)
				require.True(t, text.String() == string(body))
			}
		})
	}
}

func checkExport(t *testing.T, body []byte, missing int) {
	lines := bytes.Split(bytes.TrimSpace(body), []byte("\n"))
	require.Equal(t, 2, len(lines))
	var file api.ExportFile
	var done api.ExportDone
	require.NoError(t, json.Unmarshal(lines[0], &file))
	require.NoError(t, json.Unmarshal(lines[1], &done))
	requireFirstLines(t, file.Lines)
	require.True(t, done.Done)
	require.Equal(t, []int{1, missing}, []int{done.Files, done.Shards.Missing})
	require.Equal(t, missing > 0, file.MoreLines)
	require.Equal(t, missing > 0, len(file.Lines) < lossLines)
	require.Equal(t, []string{api.ReasonShardsMissing}[:missing], done.PartialReasons)
}

func checkPage(t *testing.T, body []byte, missing int) {
	var page api.SearchResponse
	require.NoError(t, json.Unmarshal(body, &page))
	require.Equal(t, []int{1, missing}, []int{len(page.Results), page.Shards.Missing})
	lines := page.Results[0].Lines
	requireFirstLines(t, lines)
	for _, line := range lines[6:] {
		require.Equal(t, []string{lossLine(line.Number - 6), lossLine(line.Number + 6)}, []string{line.Before[0], line.After[5]})
	}
	require.True(t, page.Results[0].MoreLines)
	require.Equal(t, missing > 0, len(lines) < 10_000)
	require.Equal(t, []string{api.ReasonLines, api.ReasonShardsMissing}[:1+missing], page.PartialReasons)
}

// awaitEveryReplica waits until both twins have the push, so that either can go on.
func awaitEveryReplica(t *testing.T, c *harness.Cluster) {
	for _, paused := range c.Processes("shard") {
		paused.Pause(t)
		harness.Eventually(t, "the other twin to answer", func(ctx context.Context) error {
			_, err := c.Admin.Do(ctx, http.MethodGet, "/api/v1/file?repo=o/a&path=f&end_line=1", nil, nil)
			return err
		})
		paused.Resume(t)
	}
	harness.AwaitSettled(t, c.Admin)
	harness.AwaitReplicated(t, c.Admin)
}
