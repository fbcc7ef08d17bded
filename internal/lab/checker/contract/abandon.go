package contract

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"
)

var (
	// ErrAbandoned says that the caller hung up, and that the server's machine has acknowledged it.
	ErrAbandoned = errors.New("the caller hung up")
	// ErrCloseUnseen says that the caller hung up, and that the network may be hiding this from the server.
	ErrCloseUnseen = errors.New("the caller hung up, and the close wasn't acknowledged")
)

// Abandon runs one call on a connection of its own, and hangs up if the answer hasn't come this long
// after the request was sent. It returns the call's own error, ErrAbandoned or ErrCloseUnseen.
func (c *Client) Abandon(ctx context.Context, patience time.Duration, call func(context.Context, *Client) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialled := make(chan *net.TCPConn, 1)
	transport := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		dialled <- conn.(*net.TCPConn)
		return keptOpen{conn}, nil
	}}
	sent := make(chan struct{})
	markSent := sync.OnceFunc(func() { close(sent) })
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { markSent() }}
	var outcome error
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		outcome = call(httptrace.WithClientTrace(ctx, trace), &Client{URL: c.URL, Token: c.Token, transport: transport})
		markSent()
	}()

	<-sent
	var conn *net.TCPConn
	select {
	case conn = <-dialled:
		defer conn.Close()
	default:
		<-ended
		return outcome
	}
	select {
	case <-ended:
		return outcome
	case <-time.After(patience):
	}
	acknowledged := hangUp(ctx, conn)
	cancel()
	<-ended
	if acknowledged {
		return ErrAbandoned
	}
	return ErrCloseUnseen
}

// keptOpen stops net/http from closing a socket whose state is still to be read.
type keptOpen struct{ net.Conn }

func (k keptOpen) Close() error { return k.SetDeadline(time.Now()) }

// hangUp sends the FIN, which is all that a server sees of a close. It reports whether the other
// machine acknowledged it before ctx ended. A kernel does that even for a process that is paused.
func hangUp(ctx context.Context, conn *net.TCPConn) bool {
	if conn.CloseWrite() != nil {
		return false
	}
	for ctx.Err() == nil {
		waiting, err := unacknowledged(conn)
		if err != nil || waiting == 0 {
			return err == nil
		}
		time.Sleep(time.Millisecond)
	}
	return false
}
