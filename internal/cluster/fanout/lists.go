package fanout

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
