package catalogclient

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// probeTime is the default timeout of a search.
const probeTime = time.Second

var errCutOff = rpc.Unavailable("no catalog answered: this gateway is cut off from the cluster")

// isCutOff reports whether a caller would do better to try another gateway than to wait here. Calls then fail at once.
//
// That takes all of three signs, since each has an innocent cause. The log is silent while etcd takes no write, and searches then go on.
// Reads fail in some elections, which writes should outlast. And links are lost with any catalog. One link may well work, to the
// catalog of the gateway's own zone.
func (c *Client) isCutOff() bool {
	if !c.probeFailed.Load() || c.isLinkCut == nil {
		return false
	}
	addresses, cut := c.unlisted.dialedAddresses(), 0
	for _, address := range addresses {
		if c.isLinkCut(address) {
			cut++
		}
	}
	return 2*cut >= len(addresses)
}

// LookForCut is called often, with whether the process has lacked the log for longer than an election takes. If so, it tries a read.
func (c *Client) LookForCut(ctx context.Context, logIsSilent bool) {
	var err error
	if logIsSilent {
		policy := hedge.Policy{Favourite: &c.reader, Delay: readHedge, Limit: probeTime, Final: rpc.IsFinal}
		_, err = tryUntilFinal(ctx, c, policy, func(ctx context.Context, i int) (*wire.BeginResponse, error) {
			return c.replica(i).Begin(ctx, &wire.BeginRequest{})
		})
	}
	c.probeFailed.Store(!rpc.IsFinal(err))
}
