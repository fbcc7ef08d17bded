package catalogclient

import (
	"context"
	"sync"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/wire"
)

// HoldPin pins now, and renews the pin until ctx ends. A pin that lapses costs
// its holder a refusal later, never a wrong answer.
func (c *Client) HoldPin(ctx context.Context, req *wire.PinRequest) error {
	if _, err := c.Pin(ctx, req); err != nil {
		return err
	}
	if req.Objects == 0 {
		// The leader remembers each export's snapshot, so no other can stand for it.
		go c.renew(ctx, func() *wire.PinRequest { return req })
		return nil
	}
	c.pins.hold(ctx, req, c.renew)
	return nil
}

func (c *Client) renew(ctx context.Context, pin func() *wire.PinRequest) {
	for wait.Sleep(ctx, leader.PinRenewal) {
		_, _ = c.Pin(ctx, pin()) // The next renewal tries again.
	}
}

// sharedPins renews many pins as one, of their oldest epochs. A thousand pushes may be waiting for
// a gateway's cores, and a call for each, every second, would take those from them and from searches.
type sharedPins struct {
	mu sync.Mutex
	// held counts the holders of each pin. While there are any, stop ends the renewals.
	held map[epochs]int
	stop context.CancelFunc
}

type epochs struct{ snapshot, objects uint64 }

func (s *sharedPins) hold(ctx context.Context, req *wire.PinRequest, renew func(context.Context, func() *wire.PinRequest)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.held) == 0 {
		renewing, stop := context.WithCancel(context.WithoutCancel(ctx))
		s.held, s.stop = map[epochs]int{}, stop
		go renew(renewing, s.oldest)
	}
	pin := epochs{req.Snapshot, req.Objects}
	s.held[pin]++
	context.AfterFunc(ctx, func() { s.release(pin) })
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

func (s *sharedPins) oldest() *wire.PinRequest {
	s.mu.Lock()
	defer s.mu.Unlock()
	req := &wire.PinRequest{}
	for pin := range s.held {
		req.Snapshot, req.Objects = older(req.Snapshot, pin.snapshot), older(req.Objects, pin.objects)
	}
	return req
}

// older takes zero for no epoch.
func older(a, b uint64) uint64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}
