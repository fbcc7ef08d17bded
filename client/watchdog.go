package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/spur-search/spur/api"
)

const (
	// lateStart is far more than a gateway that runs adds to a timeout before its answer begins.
	lateStart = 15 * time.Second
	// lateEnd outlasts the sending of the largest page.
	lateEnd = 3 * time.Minute
)

// watchdog ends a call to a gateway that is paused or cut off, which can't keep the request's timeout itself. A nil one does nothing.
type watchdog struct {
	timer   *time.Timer
	timeout time.Duration
}

// callWithin posts a request that names its own timeout.
func callWithin[Out any](ctx context.Context, c *Client, path string, timeoutMS int, in any) (*Out, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	timeout := time.Duration(min(cmp.Or(max(timeoutMS, 0), api.DefaultTimeoutMS), api.MaxTimeoutMS)) * time.Millisecond
	timer := time.AfterFunc(lateEnd, func() { giveUp(fmt.Errorf("%s hasn't answered, long after the timeout of %s", c.Server(), timeout)) })
	defer timer.Stop()
	return call[Out](ctx, c, request{method: http.MethodPost, path: path, watchdog: &watchdog{timer, timeout}}, in)
}

func (w *watchdog) awaitStart() {
	if w != nil {
		w.timer.Reset(w.timeout + lateStart)
	}
}

func (w *watchdog) awaitEnd() {
	if w != nil {
		w.timer.Reset(lateEnd)
	}
}
