// Package pace keeps a process's bulk indexing behind its searches.
//
// Go has no priorities, and looks at the network only every 10 ms while all its threads are
// busy. So bulk work takes turns, first come first served: on every core while nobody
// searches, and on a share of them otherwise.
package pace

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// While searches arrive, there is one turn for each coresPerTurn cores, and at least one.
	coresPerTurn = 2
	// quietAfter without a search, all cores have turns again.
	quietAfter = time.Second
	// headStart lets the many small merges finish without waiting behind large ones.
	headStart = 10 * time.Millisecond
	// slice is about what a batch of a large push takes, so that merges and pushes share evenly.
	slice = 250 * time.Millisecond
)

// Gate gives out the turns. It is safe for concurrent use.
type Gate struct {
	cores int64
	// queue is passed first, so that a turn's cores are reckoned when it is next, and not when it joined.
	queue, free *semaphore.Weighted
	searched    atomic.Pointer[time.Time]
}

// NewGate returns a gate for so many cores.
func NewGate(cores int) *Gate {
	return &Gate{cores: int64(cores), queue: semaphore.NewWeighted(1), free: semaphore.NewWeighted(int64(cores))}
}

// Searched notes a search that somebody is waiting for.
func (g *Gate) Searched() { g.searched.Store(new(time.Now())) }

// turn is one job's hold on the gate.
type turn struct {
	gate  *Gate
	cores int64 // held
	until time.Time
}

type turnKey struct{}

func (t *turn) begin(ctx context.Context) error {
	g, cores := t.gate, int64(1)
	if err := g.queue.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.queue.Release(1)
	if searched := g.searched.Load(); searched != nil && time.Since(*searched) < quietAfter {
		cores = min(coresPerTurn, g.cores)
	}
	if err := g.free.Acquire(ctx, cores); err != nil {
		return err
	}
	t.cores, t.until = cores, time.Now().Add(slice)
	return nil
}

func (t *turn) end() {
	t.gate.free.Release(t.cores)
	t.cores = 0
}

// Whole runs a job of under a second in one turn. The job may take locks.
func (g *Gate) Whole(ctx context.Context, job func() error) error {
	t := turn{gate: g}
	if err := t.begin(ctx); err != nil {
		return err
	}
	defer t.end()
	return job()
}

// Sliced runs a job of any length. It starts at once, and waits for turns where it calls Pause,
// which it must do on its own goroutine and with no lock held.
func (g *Gate) Sliced(ctx context.Context, job func(context.Context) error) error {
	t := &turn{gate: g, until: time.Now().Add(headStart)}
	defer t.end()
	return job(context.WithValue(ctx, turnKey{}, t))
}

// Pause returns ctx's error. In a job of Sliced whose time is up, it first waits for another turn.
func Pause(ctx context.Context) error {
	t, ok := ctx.Value(turnKey{}).(*turn)
	if !ok || time.Until(t.until) > 0 {
		return ctx.Err()
	}
	t.end()
	return t.begin(ctx)
}
