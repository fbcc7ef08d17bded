package fanout

import (
	"bytes"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/lru"
	"github.com/spur-search/spur/internal/wire"
)

// CachedListBytes holds the reader lists of 80 callers who read 100,000 repositories each, or of thousands of usual ones.
const CachedListBytes = 16 << 20

// ErrUnknownLists is a peer's request for the Caller.lists that it was sent only the hash of.
var ErrUnknownLists = status.Error(codes.FailedPrecondition, "unknown reader lists")

// withView makes a call that names long reader lists by their hash, and repeats it with the lists if the peer lacks them.
// So they travel to each process once, whichever gateways and relays ask it.
func withView[Resp any](view *wire.View, call func(*wire.View) (Resp, error)) (Resp, error) {
	if len(view.Reader.GetListsHash())+len(view.Ranker.GetListsHash()) == 0 {
		return call(view)
	}
	resp, err := call(view.WithCallers(byHash(view.Reader), byHash(view.Ranker)))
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

// listCache holds the reader lists that a relay may have to pass on, by hash.
type listCache struct{ *lru.Cache[string, []byte] }

// complete fills in the lists that a view names only by hash, and keeps those that it brings.
func (c listCache) complete(view *wire.View) error {
	for _, caller := range []*wire.Caller{view.GetReader(), view.GetRanker()} {
		switch hash := string(caller.GetListsHash()); {
		case hash == "":
		case len(caller.Lists) > 0:
			c.Add(hash, bytes.Clone(caller.Lists), len(caller.Lists))
		default:
			lists, ok := c.Get(hash)
			if !ok {
				return ErrUnknownLists
			}
			caller.Lists = lists
		}
	}
	return nil
}
