package catalogclient

import (
	"context"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/wire"
)

// HoldPin pins now, and renews the pin until ctx ends. A pin that lapses costs
// its holder a refusal later, never a wrong answer.
func (c *Client) HoldPin(ctx context.Context, req *wire.PinRequest) error {
	if req.Objects != 0 {
		return c.pins.hold(ctx, epochs{req.Snapshot, req.Objects}, c)
	}
	// The leader remembers each export's snapshot, so no other can stand for it.
	if _, err := c.Pin(ctx, req); err != nil {
		return err
	}
	go renew(ctx, func() { _, _ = c.Pin(ctx, req) })
	return nil
}

// renew ignores a failure, since the next renewal tries again.
func renew(ctx context.Context, pin func()) {
	for wait.Sleep(ctx, leader.PinRenewal) {
		pin()
	}
}

// sharedPins renews many pins as one, of their oldest epochs. A thousand pushes may be waiting for
// a gateway's cores, and a call for each, every second, would take those from them and from searches.
// Nor does a new pin need a call if the leader has just taken an older one.
type sharedPins struct {
	mu sync.Mutex
	// held counts the holders of each pin. While there are any, stop ends the renewals.
	held map[epochs]int
	stop context.CancelFunc
	// taken is the last pin that the leader has taken, which was sent at takenAt.
	taken   epochs
	takenAt time.Time
}

type epochs struct{ snapshot, objects uint64 }

func (s *sharedPins) send(ctx context.Context, pin epochs, c *Client) error {
	sent := time.Now()
	if _, err := c.Pin(ctx, &wire.PinRequest{Snapshot: pin.snapshot, Objects: pin.objects}); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken, s.takenAt = pin, sent
	return nil
}

func (s *sharedPins) covers(pin epochs) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.takenAt) < leader.PinRenewal && s.taken.with(pin) == s.taken
}

func (s *sharedPins) hold(ctx context.Context, pin epochs, c *Client) error {
	if !s.covers(pin) {
		if err := s.send(ctx, pin, c); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.held) == 0 {
		renewing, stop := context.WithCancel(context.WithoutCancel(ctx))
		s.held, s.stop = map[epochs]int{}, stop
		go renew(renewing, func() { _ = s.send(renewing, s.oldest(), c) })
	}
	s.held[pin]++
	context.AfterFunc(ctx, func() { s.release(pin) })
	return nil
}

func (s *sharedPins) release(pin epochs) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held[pin]--
	if s.held[pin] == 0 {
		delete(s.held, pin)
	}
	if len(s.held) == 0 {
		s.stop()
	}
}

func (s *sharedPins) oldest() (all epochs) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for pin := range s.held {
		all = all.with(pin)
	}
	return all
}

// with returns the pin that holds back what either does.
func (e epochs) with(other epochs) epochs {
	return epochs{older(e.snapshot, other.snapshot), older(e.objects, other.objects)}
}

// older takes zero for no epoch.
func older(a, b uint64) uint64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}
