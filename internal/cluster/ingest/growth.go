package ingest

import (
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// tableGrowth bounds what a push adds to the tables that shards keep in memory. It takes each file to be new to
// them, and private. So it depends on the push alone, and tells nothing of what others have stored.
type tableGrowth struct {
	layout  sharding.Layout
	byShard map[uint32]uint64
	bound   wire.TableGrowth
}

func newTableGrowth(layout sharding.Layout) *tableGrowth {
	return &tableGrowth{layout: layout, byShard: map[uint32]uint64{}}
}

func (g *tableGrowth) add(f file) {
	g.count(f.Blob, limits.TableBytesToAdd(len(f.Path), len(f.content)))
}

// addText is for the copies of a blob that a push only names.
func (g *tableGrowth) addText(id blob.ID, size int32, copies int) {
	g.count(id, uint64(copies)*limits.TableBytesOfText(int(size)))
}

func (g *tableGrowth) remove(old tree.Entry) {
	g.count(old.Blob, limits.TableBytesToRemove(len(old.Path)))
}

func (g *tableGrowth) count(id blob.ID, bytes uint64) {
	shard := g.layout.ShardOf(id)
	g.byShard[shard] += bytes
	g.bound.Total += bytes
	g.bound.PerShard = max(g.bound.PerShard, g.byShard[shard])
}
