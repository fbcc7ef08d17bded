package rpc

import (
	"context"
	"net"
	"time"
)

// knockEvery is well within the time that a search waits for a process which it has no link to.
const knockEvery = 200 * time.Millisecond

// knock returns the outcome of the first attempt to connect that ends. While isWanted says so, it begins another every knockEvery.
//
// TCP itself tries again after one second, and then after two more. So when a cut ends, links would return one by one over
// seconds. Earlier attempts go on, since the network may only be slow. A busy peer's kernel answers at once, and so gets no more.
func knock(ctx context.Context, isWanted func() bool, connect func(context.Context) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		conn net.Conn
		err  error
	}
	first, decided := make(chan outcome), make(chan struct{})
	defer close(decided)
	attempt := func() {
		conn, err := connect(ctx)
		select {
		case first <- outcome{conn, err}:
		case <-decided:
			if err == nil {
				_ = conn.Close()
			}
		}
	}
	go attempt()
	ticker := time.NewTicker(knockEvery)
	defer ticker.Stop()
	for {
		select {
		case got := <-first:
			return got.conn, got.err
		case <-ticker.C:
			if isWanted() {
				go attempt()
			}
		}
	}
}
