package catalogclient

import (
	"context"

	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// orRelayed has a catalog that refuses a call pass it on to the leader, while this gateway's own reports
// don't get there. At other times it would only double the calls to a leader that is slow.
func orRelayed[Req, Resp any](c *Client, direct, relayed method[Req, Resp]) method[Req, Resp] {
	return func(replica wire.CatalogClient, ctx context.Context, req Req, options ...grpc.CallOption) (Resp, error) {
		resp, err := direct(replica, ctx, req, options...)
		if rpc.IsFinal(err) || ctx.Err() != nil || !c.reportFailed.Load() {
			return resp, err
		}
		return relayed(replica, ctx, req, options...)
	}
}
