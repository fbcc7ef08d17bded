// Package fanouttest lets a test's fake stand for a shard process.
package fanouttest

import (
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

// Caller returns a way to call a fake, with a goroutine for each call.
func Caller(fake wire.ShardsClient) mux.Caller { return &caller{fake: fake} }

type caller struct {
	fake    wire.ShardsClient
	cancels sync.Map // by *mux.Call
}

func (c *caller) Start(call *mux.Call) {
	ctx, cancel := context.WithCancel(context.Background())
	c.cancels.Store(call, cancel)
	request := proto.Clone(call.Request.(proto.Message))
	go func() {
		defer cancel()
		answer, err := c.ask(ctx, request)
		_, wanted := c.cancels.LoadAndDelete(call)
		switch {
		case !wanted:
		case err != nil:
			call.Done(nil, err)
		default:
			call.Done(answer.MarshalVT())
		}
	}()
}

func (c *caller) Abandon(call *mux.Call) {
	cancel, running := c.cancels.LoadAndDelete(call)
	if running {
		cancel.(context.CancelFunc)()
	}
}

func (c *caller) ask(ctx context.Context, request proto.Message) (interface{ MarshalVT() ([]byte, error) }, error) {
	switch req := request.(type) {
	case *wire.SearchRequest:
		return c.fake.Search(ctx, req)
	case *wire.FetchRequest:
		return c.fake.Fetch(ctx, req)
	case *wire.CountRequest:
		return c.fake.Count(ctx, req)
	case *wire.LookupRequest:
		return c.fake.Lookup(ctx, req)
	default:
		return c.fake.Digest(ctx, req.(*wire.DigestRequest))
	}
}
