package wait

import (
	"errors"
	"sync/atomic"
	"time"
)

// ErrHung is a Gate's refusal.
var ErrHung = errors.New("the disk hangs")

// Gate bounds the wait for calls that no context can end, such as those on a file. It is safe for concurrent use.
type Gate struct {
	turns    chan struct{}
	patience time.Duration
	// isHung says that a caller has given up, and that no call has ended since.
	isHung atomic.Bool
}

// NewGate returns a Gate that lets so many calls run at once.
func NewGate(calls int, patience time.Duration) *Gate {
	return &Gate{turns: make(chan struct{}, calls), patience: patience}
}

// Through runs call in its turn. After the gate's patience it returns ErrHung, and a call that has begun goes on.
// From then on callers that find no turn free get ErrHung at once, until some call has ended.
func Through[T any](g *Gate, call func() (T, error)) (none T, _ error) {
	if g.isHung.Load() && len(g.turns) == cap(g.turns) {
		return none, ErrHung
	}
	overdue := time.NewTimer(g.patience)
	defer overdue.Stop()
	select {
	case g.turns <- struct{}{}:
	case <-overdue.C:
		g.isHung.Store(true)
		return none, ErrHung
	}
	var result T
	ended := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		g.isHung.Store(false)
		<-g.turns
		ended <- err
	}()
	select {
	case err := <-ended:
		return result, err
	case <-overdue.C:
		g.isHung.Store(true)
		return none, ErrHung
	}
}

// Do is Through for a call with no result.
func (g *Gate) Do(call func() error) error {
	_, err := Through(g, func() (struct{}, error) { return struct{}{}, call() })
	return err
}
