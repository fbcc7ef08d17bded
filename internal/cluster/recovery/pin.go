package recovery

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/spur-search/spur/internal/store/archive"
)

// pinSource pins the end of the source's archive, and so any state that is picked afterwards. Keys that can only read take no pin.
// The run then goes on, since it is usually over before the source has released anything.
func (c *copier) pinSource(ctx context.Context, listing archive.Listing) {
	c.pin, c.pinFailure = archive.NewPin(ctx, c.From, c.cluster, basesOf(listing.Of(c.cluster)).Newest().Last)
	if c.pinFailure != nil {
		slog.Warn("can't pin the state that is copied, so this fails if any of it is collected meanwhile; give it keys that may write to its source", "error", c.pinFailure)
	}
}

// advancePin lets the source collect what only earlier states than h need. It makes up for a pin that couldn't be taken.
func (c *copier) advancePin(ctx context.Context, h *history) {
	if c.pin == nil {
		c.pin, c.pinFailure = archive.NewPin(ctx, c.From, c.cluster, h.epoch())
	}
	if c.pin != nil {
		c.pin.Advance(h.epoch(), h.asOf)
	}
}

func (c *copier) unpin() {
	if c.pin != nil {
		c.pin.Release()
	}
}

// notePin returns a line for an error about objects that are lacking, if they may only have been collected.
func (c *copier) notePin() string {
	const goesOn = "What is lacking may only have been collected. The next run keeps what this one has copied."
	switch {
	case c.pinFailure != nil:
		return fmt.Sprintf("\nThe state couldn't be pinned: %v\n%s", c.pinFailure, goesOn)
	case time.Since(c.began) > archive.PinLimit:
		return "\nThe run has outlasted its pin, which holds for a day. " + goesOn
	}
	return ""
}
