package log

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/hedge"
)

const (
	// readHedge is above a healthy read's p99, and is all that a silent member costs.
	readHedge = 50 * time.Millisecond
	// writeHedge leaves time for an fsync, since a repeated write doubles etcd's work.
	writeHedge = 200 * time.Millisecond
	// retryPause spaces out attempts once every member has refused one.
	retryPause = 20 * time.Millisecond
	// callLimit outlasts any election. It also bounds the attempts in flight.
	callLimit = 5 * time.Second
)

// ask returns the first success of attempt on any member. A member may be asked
// twice, since a request that it passed to a dead leader is never answered.
func ask[T any](ctx context.Context, l *Etcd, delay time.Duration, attempt func(context.Context, *grpc.ClientConn) (T, error)) (T, error) {
	policy := hedge.Policy{Peers: len(l.members), Favourite: &l.preferred, Delay: delay, Pause: retryPause, Limit: callLimit, Repeat: true}
	value, err := hedge.Call(ctx, policy, func(ctx context.Context, member int) (T, error) { return attempt(ctx, l.members[member]) })
	if err != nil {
		return value, fmt.Errorf("no answer from etcd: %w", err)
	}
	return value, nil
}
