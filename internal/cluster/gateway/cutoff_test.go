package gateway

import (
	"context"
	"testing"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// cutOffMidway is found cut off while a push waits, and ends that wait with a refusal of another kind.
type cutOffMidway struct{ Catalog }

type cutKey struct{}

func (cutOffMidway) UntilCutOff(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cut := context.WithCancelCause(ctx)
	return context.WithValue(ctx, cutKey{}, cut), func() { cut(nil) }
}

func (c cutOffMidway) Submit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	cut, isPush := ctx.Value(cutKey{}).(context.CancelCauseFunc)
	if !isPush {
		return c.Catalog.Submit(ctx, cmd)
	}
	cut(rpc.Unavailable("this gateway is cut off"))
	return nil, api.Errorf(api.CodeRateLimited, "", "the push got no turn")
}

func TestAPushThatACutEndsIsSentToAnotherGateway(t *testing.T) {
	c := startWithoutShards(t, func(cfg *Config) { cfg.Catalog = cutOffMidway{cfg.Catalog} })
	c.refused(api.CodeUnavailable, root, "POST push", `{"repo": "o/r", "commit": "c1", "full": true, "files": 0}`+"\n")
}
