package fanout

import (
	"bytes"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/wire"
)

// CachedListBytes holds the reader lists of 80 callers who read 100,000 repositories each, or of thousands of usual ones.
const CachedListBytes = 16 << 20

// ErrUnknownLists is a peer's request for a Caller.lists or a RepoSet.repos that it was sent only the hash of.
var ErrUnknownLists = status.Error(codes.FailedPrecondition, "unknown reader lists")

// withView makes a call that names a view's long sets by their hashes, and repeats it with the sets if the peer lacks one.
// So they travel to each process once, whichever gateways and relays ask it.
func withView[Resp any](view *wire.View, call func(*wire.View) (Resp, error)) (Resp, error) {
	if len(view.Reader.GetListsHash())+len(view.Ranker.GetListsHash())+len(view.Damaged.GetHash()) == 0 {
		return call(view)
	}
	damaged := view.Damaged
	if len(damaged.GetHash()) > 0 {
		damaged = &wire.RepoSet{Hash: damaged.Hash}
	}
	resp, err := call(view.WithSets(byHash(view.Reader), byHash(view.Ranker), damaged))
	if status.Code(err) != status.Code(ErrUnknownLists) {
		return resp, err
	}
	return call(view)
}

func byHash(c *wire.Caller) *wire.Caller {
	if len(c.GetListsHash()) == 0 {
		return c
	}
	return &wire.Caller{ListsHash: c.ListsHash}
}

// listCache holds the long sets that a relay may have to pass on, by hash.
type listCache struct{ *lru.Cache[string, []byte] }

// complete fills in the sets that a view names only by hash, and keeps those that it brings.
func (c listCache) complete(view *wire.View) error {
	for _, caller := range []*wire.Caller{view.GetReader(), view.GetRanker()} {
		if caller != nil && !c.fill(caller.ListsHash, &caller.Lists) {
			return ErrUnknownLists
		}
	}
	if damaged := view.GetDamaged(); damaged != nil && !c.fill(damaged.Hash, &damaged.Repos) {
		return ErrUnknownLists
	}
	return nil
}

// fill reports false if a set is named only by a hash that isn't known.
func (c listCache) fill(hash []byte, set *[]byte) (ok bool) {
	if len(hash) == 0 {
		return true
	}
	if len(*set) > 0 {
		c.Add(string(hash), bytes.Clone(*set), len(*set))
		return true
	}
	*set, ok = c.Get(string(hash))
	return ok
}
