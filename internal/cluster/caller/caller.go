// Package caller tells whether the client of a request is still waiting for its answer, and writes for it only while it is.
// It also breaks a client's connection off.
//
// A request's context can't tell that: net/http ends it only some time after the connection has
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

// Close closes the connection that a request came by, if there is one. Under TLS it sends no notice, so the client sees no regular end.
func Close(ctx context.Context) {
	if conn, ok := ctx.Value(connKey{}).(net.Conn); ok {
		_ = conn.Close() // It fails only if it is closed already.
	}
}

// ResetOnClose says whether closing the connection that a request came by resets it, and drops what is still to be sent.
func ResetOnClose(ctx context.Context, reset bool) {
	conn, ok := ctx.Value(connKey{}).(interface{ SetLinger(seconds int) error })
	if !ok {
		return
	}
	seconds := -1
	if reset {
		seconds = 0
	}
	_ = conn.SetLinger(seconds) // It fails only if it is closed already.
}
