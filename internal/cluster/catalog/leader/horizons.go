package leader

import (
	"time"

	"github.com/spur-search/spur/internal/wire"
)

const (
	// PinRenewal is how often the holder of a pin must renew it.
	PinRenewal = time.Second
	// pinLife outlasts an election.
	pinLife = 8 * PinRenewal
	// horizonEvery keeps each step's chores to a few milliseconds at peak.
	horizonEvery = 250 * time.Millisecond
)

type pin struct{ snapshot, objects uint64 }

// Pin keeps the horizons from passing some epochs for a while.
func (l *Leader) Pin(now time.Time, req *wire.PinRequest) {
	l.pins[pin{req.Snapshot, req.Objects}] = now
}

// MoveHorizons adds the horizons to an entry that is about to be written, if they are due to move.
func (l *Leader) MoveHorizons(now time.Time, batch *wire.Batch) {
	// Pins live in the leader's memory, so a new one first waits for their renewal.
	if now.Sub(l.since) < 2*PinRenewal || now.Sub(l.lastHorizon) < horizonEvery {
		return
	}
	l.lastHorizon = now
	batch.SnapshotHorizon = l.markBefore(now, l.config.SnapshotAge).visible
	batch.ObjectHorizon = l.markBefore(now, l.config.ObjectAge).head
	for p, renewed := range l.pins {
		if now.Sub(renewed) > pinLife {
			delete(l.pins, p)
			continue
		}
		if p.snapshot != 0 {
			batch.SnapshotHorizon = min(batch.SnapshotHorizon, p.snapshot)
		}
		if p.objects != 0 {
			batch.ObjectHorizon = min(batch.ObjectHorizon, p.objects)
		}
	}
}
