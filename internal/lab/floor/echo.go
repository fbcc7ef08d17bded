// Package floor measures the wait that a cluster's machines and network impose on any fan-out, with calls that do no work.
//
// A search can't be quicker than a round of such calls to as many machines. So the floor tells a slow design from noisy machines.
package floor

import (
	"context"
	"io"
	"net"
)

// Echo sends back whatever it receives, until ctx ends.
func Echo(ctx context.Context, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		go func() {
			defer conn.Close()
			// The wrappers hide the socket from Copy, which would splice it through a pipe, as no server does.
			_, _ = io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn})
		}()
	}
}
