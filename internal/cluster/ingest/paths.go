package ingest

import (
	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/store/tree"
)

// pathWeight keeps a push's paths within what shards can hold. They stage each path whole in memory,
// however well it packs, and all the paths of one content lie on one shard.
type pathWeight struct {
	layout sharding.Layout
	// added is the bytes of the paths that each shard gains.
	added map[uint32]int
	// sent is the overlength of the push's files, and replaced that of the stored ones at its paths.
	sent, replaced uint64
}

func newPathWeight(layout sharding.Layout) *pathWeight {
	return &pathWeight{layout: layout, added: map[uint32]int{}}
}

// overlength is how far a path goes past those of ordinary files.
func overlength(path []byte) uint64 { return uint64(max(0, len(path)-limits.OrdinaryPathBytes)) }

// add takes a file of the push, and refuses the push once it has too much.
func (w *pathWeight) add(f file) error {
	w.sent += overlength(f.Path)
	if w.sent > limits.RepoOverlengthBytes {
		return errOverlength()
	}
	if f.unchanged && !f.redated {
		return nil
	}
	shard := w.layout.ShardOf(f.Blob)
	w.added[shard] += len(f.Path)
	if w.added[shard] > limits.ShardPathBytes {
		return api.Errorf(api.CodeTooLarge, splitHint, "the push has over %d MiB of paths for one shard", limits.ShardPathBytes>>20)
	}
	return nil
}

// replace takes a stored file that the push rewrites or deletes.
func (w *pathWeight) replace(old tree.Entry) { w.replaced += overlength(old.Path) }

// overlengthAfter returns the overlength of the tree that the push leaves, given that of the tree that it changes.
// A commit of an earlier release has none recorded, so its files count only once they are pushed again.
func (w *pathWeight) overlengthAfter(before uint64) (uint64, error) {
	after := before - min(before, w.replaced) + w.sent
	if after > limits.RepoOverlengthBytes {
		return 0, errOverlength()
	}
	return after, nil
}

func errOverlength() error {
	return api.Errorf(api.CodeTooLarge, "Leave out or delete the files with the longest paths.",
		"a repository's paths may have at most %d MiB beyond the first %d bytes of each", limits.RepoOverlengthBytes>>20, limits.OrdinaryPathBytes)
}
