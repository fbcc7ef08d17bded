package state_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

var (
	repoCount = flag.Uint("repos", 1_000_000, "repositories of BenchmarkFullSize, a multiple of 40")
	keepIn    = flag.String("keep", "", "folder that keeps BenchmarkFullSize's database between runs")
	peakFor   = flag.Duration("peak", time.Minute, "how long BenchmarkFullSize plays peak traffic")
)

// BenchmarkFullSize measures one catalog of a large code host: see docs/performance/catalog.md.
func BenchmarkFullSize(b *testing.B) {
	root := *keepIn
	if root == "" {
		root = b.TempDir()
	}
	h := &host{Population: state.Population(*repoCount), root: root}
	h.build(b)
	b.Run("restart", h.restart)
	b.Run("peak", h.peak)
	b.Run("restore", h.restore)
}

type host struct {
	state.Population
	root string
}

func (h *host) original() string { return filepath.Join(h.root, fmt.Sprint(h.Population)) }

func firstEntry(b *testing.B) log.Entry {
	payload, err := (&wire.Batch{Format: state.Format, Leader: "full#0", Cluster: &wire.Cluster{Id: "full", Shards: state.PopulationShards, Replicas: 2}}).MarshalVT()
	require.NoError(b, err)
	return log.Position{}.Next(payload)
}

func (h *host) build(b *testing.B) {
	if _, err := os.Stat(h.original()); err == nil {
		return
	}
	dir := filepath.Join(h.scratch(b), "db")
	s, err := state.Open(vfs.Default, dir)
	require.NoError(b, err)
	_, err = s.Apply(firstEntry(b), func(stamp time.Time) time.Time { return stamp })
	require.NoError(b, err)
	require.NoError(b, h.Fill(s, filepath.Dir(dir)))
	require.NoError(b, os.Rename(dir, h.original()))
}

// scratch returns a folder on the original's file system.
func (h *host) scratch(b *testing.B) string {
	require.NoError(b, os.MkdirAll(h.root, 0o700))
	dir, err := os.MkdirTemp(h.root, "scratch")
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, os.RemoveAll(dir)) })
	return dir
}

// clone returns a catalog's folder with a copy of the original, whose immutable files it shares.
func (h *host) clone(b *testing.B) (dir string, size int64) {
	dir = h.scratch(b)
	require.NoError(b, os.Mkdir(filepath.Join(dir, "db"), 0o700))
	entries, err := os.ReadDir(h.original())
	require.NoError(b, err)
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(b, err)
		size += info.Size()
		duplicate := vfs.Copy
		if strings.HasSuffix(entry.Name(), ".sst") {
			duplicate = vfs.LinkOrCopy
		}
		require.NoError(b, duplicate(vfs.Default, filepath.Join(h.original(), entry.Name()), filepath.Join(dir, "db", entry.Name())))
	}
	return dir, size
}

func timed(b *testing.B, unit string, f func()) {
	began := time.Now()
	f()
	b.ReportMetric(time.Since(began).Seconds(), unit)
}

func heapMB() float64 {
	runtime.GC()
	runtime.GC() // Empties pools.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6
}

func open(b *testing.B, dir string) *state.State {
	s, err := state.Open(vfs.Default, dir)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, s.Close()) })
	return s
}

func (h *host) restart(b *testing.B) {
	dir, size := h.clone(b)
	b.ReportMetric(float64(size)/1e9, "disk-GB")
	timed(b, "open-s", func() { open(b, filepath.Join(dir, "db")) })
}

// restore goes through a store in memory, so its times leave out the network.
func (h *host) restore(b *testing.B) {
	dir, _ := h.clone(b)
	s, outgoing := open(b, filepath.Join(dir, "db")), filepath.Join(dir, "outgoing")
	uploader := &checkpoint.Uploader{Store: memstore.New()}
	var files []string
	var uploaded *wire.Checkpoint
	var err error
	timed(b, "snapshot-s", func() { _, files, err = s.Snapshot(outgoing) })
	require.NoError(b, err)
	timed(b, "upload-s", func() {
		uploaded, err = uploader.Upload(context.Background(), "fullsize10", 1e9, 1, outgoing, files, nil)
	})
	require.NoError(b, err)
	b.ReportMetric(float64(len(files)), "files")
	timed(b, "verify-s", func() { require.NoError(b, s.Verify(outgoing, uploaded, nil)) })
	anchor, err := state.EncodeAnchor(nil, uploaded, uploaded)
	require.NoError(b, err)
	b.ReportMetric(float64(len(anchor))/1024, "anchor-KiB")
	b.ReportMetric(float64(uploaded.SizeVT())/1024, "listing-KiB")
	// The restored copy replaces the original, so that the disk need hold only one.
	require.NoError(b, errors.Join(s.Close(), os.RemoveAll(dir), os.RemoveAll(h.original())))
	timed(b, "restore-s", func() {
		require.NoError(b, checkpoint.Download(context.Background(), uploader.Store, uploaded, h.original()))
		require.EqualValues(b, h.Population, open(b, h.original()).Meta().Repos)
	})
}
