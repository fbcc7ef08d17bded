//go:build integration

package large

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// peakMegabytes returns the most memory that a process has had.
func peakMegabytes(t *testing.T, process harness.Process) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.PID))
	require.NoError(t, err)
	kilobytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	return kilobytes / 1000
}

func TestAFileOfNothingButDefinitionsFitsInAGigabyte(t *testing.T) {
	const size = blob.MaxSize - 100
	for path, text := range map[string]func() string{
		"lines.go":   func() string { return "const (\nFirst\n" + strings.Repeat("a\n", size/2) + "Last\n)\n" },
		"one-line.c": func() string { return "enum {First," + strings.Repeat("a,", size/2) + "Last};\n" },
	} {
		t.Run(path, func(t *testing.T) {
			c := harness.Up(t, "--shards", "1", "--nodes", "1", "--replicas", "1")
			push(t, c.Admin, contract.File{Path: path, Content: text()})
			var searches errgroup.Group
			for _, query := range []string{"a", "symbol:a", "symbol:/./", `First /a\n/`, "First", "Last", "symbol:First", "symbol:Last"} {
				searches.Go(func() error {
					_, err := c.Admin.Search(t.Context(), contract.Search{Query: query, TimeoutMS: 10000})
					return err
				})
			}
			require.NoError(t, searches.Wait())
			peak := peakMegabytes(t, c.Processes("shard")[0])
			t.Log(peak, "MB")
			require.Less(t, peak, 1000)

			for query, want := range map[string]int{"symbol:First": 1, "symbol:Last": 0, "Last": 1} {
				page, err := c.Admin.Search(t.Context(), contract.Search{Query: query, TimeoutMS: 10000})
				require.NoError(t, err)
				require.Len(t, page.Results, want, query)
				require.Equal(t, query != "Last", strings.Contains(fmt.Sprint(page.Reasons), api.ReasonOversizedFiles), query)
			}
		})
	}
}
