package recovery

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// sourcePin holds the state that a run copies, so that its source collects none of it.
type sourcePin struct {
	source  objstore.Store
	cluster string
	// pin is nil if the source took none, and failure then says why.
	pin     *archive.Pin
	failure error
}

// take pins the end of the source's archive, and so any state that is picked afterwards. Keys that can only read take no pin.
// The run then goes on, since it is usually over before the source has released anything.
func (p *sourcePin) take(ctx context.Context, listing archive.Listing) {
	p.pin, p.failure = archive.NewPin(ctx, p.source, p.cluster, basesOf(listing.Of(p.cluster)).Newest().Last)
	if p.failure != nil {
		slog.Warn("can't pin the state that is copied, so this fails if any of it is collected meanwhile; give it keys that may write to its source", "error", p.failure)
	}
}

// advance lets the source collect what only earlier states than h need. It makes up for a pin that couldn't be taken.
func (p *sourcePin) advance(ctx context.Context, h *history) {
	if !p.isHeld() {
		p.pin, p.failure = archive.NewPin(ctx, p.source, p.cluster, h.epoch())
	}
	if p.isHeld() {
		p.pin.Advance(h.epoch(), h.asOf)
	}
}

func (p *sourcePin) isHeld() bool { return p.pin != nil }

func (p *sourcePin) release() {
	if p.isHeld() {
		p.pin.Release()
	}
}

// explain returns a line for an error about objects that are lacking, if they may only have been collected.
func (p *sourcePin) explain(began time.Time) string {
	const goesOn = "What is lacking may only have been collected. The next run keeps what this one has copied."
	switch {
	case p.failure != nil:
		return fmt.Sprintf("\nThe state couldn't be pinned: %v\n%s", p.failure, goesOn)
	case time.Since(began) > archive.PinLimit:
		return "\nThe run has outlasted its pin, which holds for a day. " + goesOn
	}
	return ""
}
