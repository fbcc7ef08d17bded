// Package caller tells whether the client of a request is still waiting for its answer, and writes for it only while it is.
//
// A request's context can't: net/http ends it only some time after the connection has
// closed, and a process that wakes from a pause may have begun a write by then.
package caller

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"
)

type connKey struct{}

// WithConn is an http.Server's ConnContext.
func WithConn(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, connKey{}, conn)
}

// Check returns an error if ctx has ended, or if the client has closed the connection that
// its request came by. It asks the kernel, which knows even if the process was paused.
func Check(ctx context.Context) error {
	conn, ok := ctx.Value(connKey{}).(syscall.Conn)
	if !ok || ctx.Err() != nil {
		return ctx.Err() // A call from within the process has no connection.
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var open bool
	if err := raw.Control(func(fd uintptr) { open = established(int(fd)) }); err != nil {
		return err
	}
	if !open {
		return context.Canceled
	}
	return nil
}
