package pacing

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// deleteBytes is what a delete counts as. In Garage it is a synced write on three hosts.
	deleteBytes = 64 << 10
	// grantBytes is the least that is asked for at once, so that the leader gets few calls.
	grantBytes = 1 << 20
	// keptTimes bounds the times that wait for a report.
	keptTimes = 256
)

// ErrBusy means that earlier upkeep is still waiting for its turn. Try again later.
var ErrBusy = errors.New("the object store has other upkeep to do first")

// Ask calls the leader's Governor.
type Ask func(context.Context, *wire.PaceRequest) (*wire.PaceResponse, error)

// Timed is a store that times its writes for the Governor.
type Timed struct {
	objstore.Store
	ask Ask

	mu       sync.Mutex
	writesMs []uint32
}

// NewTimed returns a store for pushes, which never waits for the Governor.
func NewTimed(store objstore.Store, ask Ask) *Timed { return &Timed{Store: store, ask: ask} }

// Put implements objstore.Store.
func (t *Timed) Put(ctx context.Context, cluster, kind string, begun uint64, data []byte) (string, error) {
	began := time.Now()
	name, err := t.Store.Put(ctx, cluster, kind, begun, data)
	t.note(time.Since(began)-objstore.TransferTime(int64(len(data))), err)
	return name, err
}

// Delete implements objstore.Store.
func (t *Timed) Delete(ctx context.Context, name string) error {
	began := time.Now()
	err := t.Store.Delete(ctx, name)
	t.note(time.Since(began), err)
	return err
}

func (t *Timed) note(took time.Duration, err error) {
	ms := uint32(max(0, took.Milliseconds()))
	if err != nil && !errors.Is(err, context.Canceled) {
		ms = math.MaxUint32
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.writesMs) < keptTimes {
		t.writesMs = append(t.writesMs, ms)
	}
}

func (t *Timed) takeTimes() []uint32 {
	t.mu.Lock()
	defer t.mu.Unlock()
	times := t.writesMs
	t.writesMs = nil
	return times
}

// Report tells the Governor of the writes, twice a period, until ctx ends.
func (t *Timed) Report(ctx context.Context) {
	for wait.Sleep(ctx, period/2) {
		times := t.takeTimes()
		if len(times) > 0 {
			_, _ = t.ask(ctx, &wire.PaceRequest{WritesMs: times}) // The next report has newer ones.
		}
	}
}

// Paced is a store whose writes wait for the Governor. It serves one job of upkeep.
type Paced struct {
	*Timed
	// turn is held while a caller waits, and guards granted: the bytes that have yet to be used.
	turn    *semaphore.Weighted
	granted int64
}

// NewPaced returns a store for a job that takes its place in the queue, however long that is.
func NewPaced(store objstore.Store, ask Ask) *Paced {
	return &Paced{Timed: NewTimed(store, ask), turn: semaphore.NewWeighted(1)}
}

// Begin is NewPaced for a job of about so many bytes that can wait, and was first refused so long ago.
// It returns ErrBusy if there is a queue, or another job has waited much longer.
func Begin(ctx context.Context, store objstore.Store, ask Ask, bytes int64, waited time.Duration) (*Paced, error) {
	// About as much as a job can send in a period. More would keep others waiting for nothing.
	const mostAtFirst = 8 * grantBytes
	p := NewPaced(store, ask)
	p.granted = min(bytes, mostAtFirst)
	answer, err := ask(ctx, &wire.PaceRequest{Bytes: uint64(p.granted), Begins: true, WaitedMs: uint64(waited.Milliseconds())})
	if answer.GetRefused() {
		return nil, ErrBusy
	}
	return p, err
}

// Put implements objstore.Store.
func (p *Paced) Put(ctx context.Context, cluster, kind string, begun uint64, data []byte) (string, error) {
	if err := p.spend(ctx, int64(len(data))); err != nil {
		return "", err
	}
	return p.Timed.Put(ctx, cluster, kind, begun, data)
}

// Delete implements objstore.Store.
func (p *Paced) Delete(ctx context.Context, name string) error {
	if err := p.spend(ctx, deleteBytes); err != nil {
		return err
	}
	return p.Timed.Delete(ctx, name)
}

func (p *Paced) spend(ctx context.Context, bytes int64) error {
	if err := p.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.turn.Release(1)
	if bytes > p.granted {
		wanted := max(bytes-p.granted, grantBytes)
		answer, err := p.ask(ctx, &wire.PaceRequest{Bytes: uint64(wanted), WritesMs: p.takeTimes()})
		if err != nil {
			return err
		}
		if !wait.Sleep(ctx, time.Duration(answer.WaitMs)*time.Millisecond) {
			return ctx.Err()
		}
		p.granted += wanted
	}
	p.granted -= bytes
	return nil
}
