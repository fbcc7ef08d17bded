package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/scan"
)

func TestAShardThatOutgrewItsCacheStartsWithWhatItHadCached(t *testing.T) {
	const cachePages = 100
	w := newWorld(t, 1)
	w.push(1, numbered(20_000, "filler\n"))
	w.push(2, map[string]string{"a.txt": "needle\n"})
	w.settle(w.shards[0])
	dir := w.checkpoint(w.shards[0])
	readsAfterStart := func() uint64 {
		s, err := OpenAt((&disk.Disk{FS: disk.Local().FS, Cache: disk.NewCache(cachePages * disk.PageSize)}).Path(dir), w.table)
		require.NoError(t, err)
		defer s.Close()
		require.NoError(t, s.Folder.Warm(t.Context()))
		run := admin
		run.Disk = new(disk.Meter)
		resp, err := scan.Search(t.Context(), []*Shard{s}, all(w.now("needle")), run)
		require.NoError(t, err)
		require.Len(t, resp.Hits, 1)
		require.NoError(t, s.Folder.NoteCached(t.Context()))
		return run.Disk.Reads
	}
	require.NotZero(t, readsAfterStart())
	require.Zero(t, readsAfterStart())
}
