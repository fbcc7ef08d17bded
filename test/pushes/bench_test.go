// Package pushes times pushes and views on a real `spur up`, as repositories grow.
package pushes

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/local"
	"github.com/spur-search/spur/test/harness"
)

func folder(i int) string { return fmt.Sprintf("src/team%d/part%d", i/2000, i/20) }

func path(i int) string { return fmt.Sprintf("%s/file%d.go", folder(i), i) }

func source(version, lines int) string {
	var text strings.Builder
	for line := range lines {
		fmt.Fprintf(&text, "\tvalue%d := compute(%d)\n", line, version)
	}
	return text.String()
}

// BenchmarkRepository has one client make one request at a time. The pushes change one file of 2.5 KB.
func BenchmarkRepository(b *testing.B) {
	for _, files := range []int{200, 20_000, 200_000, 2_000_000} {
		b.Run(fmt.Sprint("files=", files), func(b *testing.B) {
			c := harness.Up(b, "--shards", "16", "--nodes", "2")
			load := contract.Push{Repo: "o/r", Commit: "0", Full: true}
			for i := range files {
				load.Files = append(load.Files, contract.File{Path: path(i), Content: source(i, 1)})
			}
			_, err := c.Admin.Push(b.Context(), load)
			require.NoError(b, err)
			harness.AwaitSettled(b, c.Admin)

			// n spreads requests over the tree.
			version, n := 0, func(i int) int { return i * 7919 % files }
			push := func(wait bool) error {
				version++
				_, err := c.Admin.Push(b.Context(), contract.Push{Repo: "o/r", Base: new(fmt.Sprint(version - 1)), Commit: fmt.Sprint(version),
					Wait: wait, Files: []contract.File{{Path: path(n(version)), Content: source(version, 100)}}})
				return err
			}
			measure(b, c, "acknowledged", func(int) error { return push(false) })
			measure(b, c, "searchable", func(int) error { return push(true) })
			measure(b, c, "file", func(i int) error {
				_, err := c.Admin.File(b.Context(), "o/r", path(n(i)), "")
				return err
			})
			measure(b, c, "folder", func(i int) error {
				_, err := c.Admin.Do(b.Context(), http.MethodGet, "/api/v1/tree?repo=o/r&path="+folder(n(i)), nil, nil)
				return err
			})
		})
	}
}

func measure(b *testing.B, c *harness.Cluster, name string, request func(i int) error) {
	b.Run(name, func(b *testing.B) {
		before := gatewayCPU(b, c)
		var waits []float64
		for b.Loop() {
			began := time.Now()
			require.NoError(b, request(len(waits)))
			waits = append(waits, time.Since(began).Seconds()*1000)
		}
		slices.Sort(waits)
		b.ReportMetric(waits[len(waits)/2], "p50-ms")
		b.ReportMetric(waits[len(waits)*99/100], "p99-ms")
		b.ReportMetric((gatewayCPU(b, c)-before).Seconds()*1000/float64(b.N), "gateway-cpu-ms")
	})
}

// gatewayCPU includes its feeding of the shard processes.
func gatewayCPU(b *testing.B, c *harness.Cluster) time.Duration {
	processes, err := local.Processes(c.Dir)
	require.NoError(b, err)
	usage, err := processes[slices.IndexFunc(processes, func(p local.Process) bool { return p.Role == "gateway" })].Usage()
	require.NoError(b, err)
	return usage.CPU
}
