package ingest

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// sink is a cluster that keeps nothing, so that a benchmark measures the gateway alone.
type sink struct {
	*cluster
	shards uint32
	stored atomic.Int64
}

func (s *sink) GetRepo(context.Context, *wire.GetRepoRequest) (*wire.GetRepoResponse, error) {
	return &wire.GetRepoResponse{Cluster: &wire.Cluster{Id: "c", Shards: s.shards}, Epoch: 1, Head: 1}, nil
}

func (s *sink) Submit(context.Context, *wire.Command) (*wire.Result, error) {
	return &wire.Result{}, nil
}

func (s *sink) Put(_ context.Context, _ string, data []byte) error {
	s.stored.Add(int64(len(data)))
	return nil
}

// goSource returns the files of up to 64 KB in Go's own source tree, which average about 8 KB.
func goSource(b *testing.B) (lines []api.PushLine) {
	goroot, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(b, err)
	root := filepath.Join(strings.TrimSpace(string(goroot)), "src")
	require.NoError(b, fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(root, path))
		if len(content) <= 64<<10 && utf8.Valid(content) {
			lines = append(lines, inline(path, string(content)))
		}
		return err
	}))
	return lines
}

// BenchmarkPush sends a first push. Run it with -cpu 1 for the cost in CPU.
func BenchmarkPush(b *testing.B) {
	source := goSource(b)
	for _, shards := range []uint32{16, 2000} {
		for _, lines := range [][]api.PushLine{source[1000:1002], source[1000:1070], source} {
			b.Run(fmt.Sprintf("shards=%d/files=%d", shards, len(lines)), func(b *testing.B) {
				s, data, content := &sink{cluster: newCluster(b), shards: shards}, body(full("c"), lines...).Bytes(), 0
				in := New(Config{Catalog: s, Blobs: s, Store: s, Trees: tree.NewStore(s, 1<<24), Recent: bundle.NewRecent(1 << 26)})
				for _, line := range lines {
					content += len(*line.Content)
				}
				b.SetBytes(int64(content))
				b.ReportAllocs()
				for b.Loop() {
					_, err := in.Push(b.Context(), bytes.NewReader(data), "", false)
					require.NoError(b, err)
				}
				b.ReportMetric(float64(len(lines)*b.N)/b.Elapsed().Seconds(), "files/s")
				b.ReportMetric(float64(s.stored.Load())/float64(content*b.N), "stored/content")
			})
		}
	}
}
