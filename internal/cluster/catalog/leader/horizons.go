package leader

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// PinRenewal is how often the holder of a pin must renew it.
	PinRenewal = time.Second
	// pinLife outlasts an election.
	pinLife = 8 * PinRenewal
	// catchUpTime covers how far a replica's disk may be behind when it stops, and its start.
	catchUpTime = time.Minute
	// longestStep bounds how far a horizon moves in one entry, in the log's time. It spreads out the
	// cleanup that follows the end of a long pin.
	longestStep = 5 * time.Second
)

type pin struct {
	snapshot, objects uint64
	// linger marks an export's pin, which must last until the export is resumed.
	linger bool
}

// Pin keeps the horizons from passing some epochs for a while.
func (l *Leader) Pin(now time.Time, req *wire.PinRequest) {
	l.pins[pin{req.Snapshot, req.Objects, req.Linger}] = now
	// Pushes and checkpoints pin objects too. They renew their pins for as long as they need them.
	byExport := req.Snapshot != 0 && req.Objects == 0
	if byExport && !slices.Contains(l.unlogged, req.Snapshot) {
		l.unlogged = append(l.unlogged, req.Snapshot)
	}
}

// noteExports keeps what a later term must know: no one renews the pin of an export that waits to be resumed.
func (l *Leader) noteExports(now time.Time, snapshots []uint64) {
	for _, snapshot := range snapshots {
		l.exports[snapshot] = now
	}
	maps.DeleteFunc(l.exports, func(snapshot uint64, renewed time.Time) bool {
		return l.lapsed(pin{snapshot: snapshot, linger: true}, renewed, now)
	})
}

// MoveHorizons adds the horizons to an entry that is about to be written, and exports' new pins.
func (l *Leader) MoveHorizons(now time.Time, batch *wire.Batch) {
	batch.ExportPins, l.unlogged = l.unlogged, nil
	// Other pins live only in the leader's memory, so a new one first waits for their renewal.
	if now.Sub(l.since) < 2*PinRenewal || l.standsStill(now) {
		return
	}
	batch.SnapshotHorizon = min(l.markBefore(now, l.config.SnapshotAge).visible, l.furthestStep())
	batch.ObjectHorizon = l.markBefore(now, l.config.ObjectAge).head
	// A process that returns before its replicas are rebuilt elsewhere can then catch up from the log.
	batch.FloorLimit = new(l.markBefore(now, min(l.config.RebuildAfter+catchUpTime, l.config.ObjectAge)).head)
	for p, renewed := range l.pins {
		if l.lapsed(p, renewed, now) {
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

// standsStill reports whether the log has had no entry for longer than an election takes, as when etcd is full.
func (l *Leader) standsStill(now time.Time) bool {
	return len(l.marks) > 0 && now.Sub(l.marks[len(l.marks)-1].at) > pinLife
}

// renewExports is for a log that has stood still. Any export may have gone on meanwhile, with no way to log its pin.
func (l *Leader) renewExports(now time.Time) {
	for snapshot := range l.exports {
		l.exports[snapshot] = now
		l.pins[pin{snapshot: snapshot, linger: true}] = now
	}
}

// lapsed reports whether a pin has ended. Callers can renew an export's, so that also has a greatest age.
func (l *Leader) lapsed(p pin, renewed, now time.Time) bool {
	if !p.linger {
		return now.Sub(renewed) > pinLife
	}
	return now.Sub(renewed) > max(pinLife, l.config.SnapshotAge) || p.snapshot < l.markBefore(now, l.oldestExport()).visible
}

// oldestExport lets the last request of an export run to its deadline.
func (l *Leader) oldestExport() time.Duration {
	return limits.ExportAge + api.MaxExportMS*time.Millisecond + l.config.SnapshotAge
}

// furthestStep returns how far the snapshot horizon may move in one entry. It must cross a refiling in one step, however long that took.
func (l *Leader) furthestStep() uint64 {
	next := sort.Search(len(l.marks), func(i int) bool { return l.marks[i].visible > l.snapshotHorizon })
	if next == len(l.marks) {
		return l.snapshotHorizon
	}
	return max(l.markBefore(l.marks[next].at.Add(longestStep), 0).visible, l.nextHorizon)
}
