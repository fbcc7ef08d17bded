package catalogclient

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/wire"
)

// longHedge outlasts the longest work, or a hedge would have every catalog repeat it.
const longHedge = cost.MostRefsWork + readHedge

// longListHedge outlasts a page for a caller with millions of reader lists.
const longListHedge = 2 * time.Second

// askToBegin first allows the catalog only brief work, since that call is soon hedged.
// A query that needs more is asked again, in a call that waits its turn. It changes req.
func (c *Client) askToBegin(ctx context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	hedgeAfter := SearchHedge
	if req.Confirm != nil {
		hedgeAfter = ConfirmationHedge
	}
	req.Effort = wire.BeginRequest_BRIEF
	begin, err := readForSearch(ctx, c, &c.beginReplica, hedgeAfter, wire.CatalogClient.Begin, req)
	if !api.HasCode(err, api.CodeTooBroad) && !api.HasCode(err, api.CodeTooManyRefs) {
		return begin, err
	}
	long := proto.CloneOf(req) // A hedge may still be reading req.
	long.Effort, long.TakesProvisional, long.Confirm = wire.BeginRequest_LONG, false, nil
	begin, err = call(ctx, c, &c.reader, longHedge, callTimeout, wire.CatalogClient.Begin, long)
	if err != nil {
		return nil, err
	}
	begin.RefsUs += uint64(cost.BriefRefsWork.Microseconds())
	return begin, nil
}

// ListReadable reads a page of the repositories that a caller can read. Like askToBegin it first allows only brief work,
// and then long work unless req's effort is BRIEF.
func (c *Client) ListReadable(ctx context.Context, req *wire.ListReadableRequest) (*wire.ListReadableResponse, error) {
	brief := proto.CloneOf(req)
	brief.Effort = wire.BeginRequest_BRIEF
	page, err := read(ctx, c, wire.CatalogClient.ListReadable, brief)
	if !api.HasCode(err, api.CodeTooBroad) || req.Effort == wire.BeginRequest_BRIEF {
		return page, err
	}
	long := proto.CloneOf(req)
	long.Effort = wire.BeginRequest_LONG
	return call(ctx, c, &c.reader, longListHedge, callTimeout, wire.CatalogClient.ListReadable, long)
}
