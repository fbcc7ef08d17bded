package ingest

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/store/tree"
)

// Each change of a file adds a shard to those that a search of its repository asks. A push that reads
// the whole stored tree, as any to a repository of up to 500 files does, can tell which are still needed.

func (p *push) occupy(e tree.Entry) {
	if e.Path != nil && !e.Deleted {
		p.occupied.Add(p.before.Cluster.Slicing().ShardOf(e.Blob))
	}
}

// fewerShards returns Accept.occupied.
func (p *push) fewerShards() []byte {
	if !p.old.sweep {
		return nil
	}
	return repos.FewerShards(p.before.Repo, p.before.Cluster.Slicing(), &p.occupied)
}
