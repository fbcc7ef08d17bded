package ingest

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// Each change of a file adds a shard to those that a search of its repository asks. A push that reads
// the whole stored tree, as any to a repository of up to 500 files does, can tell which are still needed.

func (p *push) occupy(e tree.Entry) {
	if e.Path != nil && !e.Deleted {
		p.occupied.Add(e.Blob.Shard(p.before.Cluster.GetShards()))
	}
}

// fewerShards returns the shards that the repository needs, if they are known and at most half of those that are asked.
func (p *push) fewerShards() []byte {
	asked := state.ShardsOf(p.before.Repo).GetCardinality()
	if !p.old.sweep || p.occupied.IsEmpty() || 2*p.occupied.GetCardinality() > asked {
		return nil
	}
	return wire.EncodeBitmap(&p.occupied)
}
