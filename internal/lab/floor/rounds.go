package floor

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
)

const (
	// callBytes is about the size of a search's request, and of its answer.
	callBytes = 512
	// roundTimeout is how long a round counts as if it never ends.
	roundTimeout = 2 * time.Second
)

// Fanout is a series of rounds. Each calls one echo server of every pair of twins.
type Fanout struct {
	// Addresses lists the servers. Those of the second half are the twins of the first.
	Addresses []string
	// Rate is how many rounds begin in a second, at random times.
	Rate     float64
	Duration time.Duration
	// Hedge is when a round calls the twins of the servers that haven't answered. If it is negative, it never does.
	Hedge time.Duration
}

// Times is what a Fanout measured.
type Times struct {
	// Rounds run from when they were due. Calls has only those that ended within their rounds.
	Rounds, Calls []time.Duration
	Hedges        int
}

// caller is a Fanout under way.
type caller struct {
	Fanout
	conns []net.Conn
	// answers has, for each round in flight, a channel for the indexes of the servers that answer.
	answers sync.Map

	mu    sync.Mutex
	times Times
}

// Run connects to every server, and plays the rounds.
func (f Fanout) Run(ctx context.Context) (Times, error) {
	if len(f.Addresses) == 0 || len(f.Addresses)%2 != 0 || f.Rate <= 0 {
		return Times{}, errors.New("a fan-out needs an even number of addresses, and a rate above zero")
	}
	c := &caller{Fanout: f}
	for server, address := range f.Addresses {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return Times{}, err
		}
		defer conn.Close()
		c.conns = append(c.conns, conn)
		go c.listen(conn, server)
	}
	var rounds sync.WaitGroup
	due, end := time.Now(), time.Now().Add(f.Duration)
	for number := uint64(0); due.Before(end) && wait.Sleep(ctx, time.Until(due)); number++ {
		began := due
		rounds.Go(func() { c.round(number, began) })
		due = due.Add(time.Duration(rand.ExpFloat64() / f.Rate * float64(time.Second)))
	}
	rounds.Wait()
	return c.times, nil
}

// listen passes a server's answers to their rounds. Once its connection fails, rounds need its twin.
func (c *caller) listen(conn net.Conn, server int) {
	answer := make([]byte, callBytes)
	for {
		if _, err := io.ReadFull(conn, answer); err != nil {
			return
		}
		if answers, isInFlight := c.answers.Load(binary.BigEndian.Uint64(answer)); isInFlight {
			answers.(chan int) <- server
		}
	}
}

func (c *caller) round(number uint64, due time.Time) {
	pairs := len(c.conns) / 2
	answers := make(chan int, len(c.conns))
	c.answers.Store(number, answers)
	defer c.answers.Delete(number)

	request, sent := make([]byte, callBytes), make([]time.Time, len(c.conns))
	binary.BigEndian.PutUint64(request, number)
	open := map[int]bool{}
	call := func(pair int, side uint64) {
		server := pair + int(side%2)*pairs
		sent[server] = time.Now()
		_, _ = c.conns[server].Write(request) // A call that fails is one that doesn't answer.
	}
	for pair := range pairs {
		open[pair] = true
		call(pair, number)
	}

	var hedge <-chan time.Time
	if c.Hedge >= 0 {
		hedge = time.After(c.Hedge)
	}
	timeout := time.After(roundTimeout)
	var calls []time.Duration
	hedges := 0
	for len(open) > 0 {
		select {
		case server := <-answers:
			calls = append(calls, time.Since(sent[server]))
			delete(open, server%pairs)
		case <-hedge:
			hedges = len(open)
			for pair := range open {
				call(pair, number+1)
			}
		case <-timeout:
			clear(open)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.times.Rounds = append(c.times.Rounds, time.Since(due))
	c.times.Calls = append(c.times.Calls, calls...)
	c.times.Hedges += hedges
}
