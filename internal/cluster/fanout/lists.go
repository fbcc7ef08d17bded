package fanout

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/wire"
)

// ErrUnknownLists is how a peer asks for a set (a Caller.lists or a RepoSet.repos) of which it was sent only the hash.
var ErrUnknownLists = status.Error(codes.FailedPrecondition, "unknown reader lists")

// views is a view, and the same with its long sets named by their hashes.
type views struct{ whole, short *wire.View }

func newViews(view *wire.View) views {
	hasLongSet := len(view.Reader.GetListsHash()) > 0 || len(view.Ranker.GetListsHash()) > 0 || len(view.Damaged.GetHash()) > 0
	if !hasLongSet {
		return views{view, view}
	}
	damaged := view.Damaged
	if len(damaged.GetHash()) > 0 {
		damaged = &wire.RepoSet{Hash: damaged.Hash}
	}
	return views{view, view.WithSets(byHash(view.Reader), byHash(view.Ranker), damaged)}
}

func byHash(c *wire.Caller) *wire.Caller {
	if len(c.GetListsHash()) == 0 {
		return c
	}
	return &wire.Caller{ListsHash: c.ListsHash}
}

// withView makes a call with the short view, and repeats it with the whole one if the peer lacks a set.
// So a long set travels to each process once, whichever gateways ask it.
func withView[Resp any](v views, call func(*wire.View) (Resp, error)) (Resp, error) {
	resp, err := call(v.short)
	if status.Code(err) != status.Code(ErrUnknownLists) {
		return resp, err
	}
	return call(v.whole)
}

// cachedSetBytes is what a shard process has for the same sets.
const cachedSetBytes = 16 << 20

// setCache holds the long sets that an owner has been sent, by their hashes, for the processes that ask for them.
type setCache struct{ *lru.Cache[string, []byte] }

func newSetCache() setCache { return setCache{lru.New[string, []byte](cachedSetBytes)} }

// complete fills in the sets of a view that came as hashes, or fails with ErrUnknownLists. It keeps those that came whole.
func (c setCache) complete(view *wire.View) error {
	for _, caller := range []*wire.Caller{view.Reader, view.Ranker} {
		if caller != nil && !c.fill(&caller.Lists, caller.ListsHash) {
			return ErrUnknownLists
		}
	}
	if view.Damaged != nil && !c.fill(&view.Damaged.Repos, view.Damaged.Hash) {
		return ErrUnknownLists
	}
	return nil
}

// fill reports whether a set is whole, once it has been looked up.
func (c setCache) fill(set *[]byte, hash []byte) (whole bool) {
	switch {
	case len(hash) == 0:
	case len(*set) > 0:
		c.Add(string(hash), *set, len(*set))
	default:
		*set, whole = c.Get(string(hash))
		return whole
	}
	return true
}
