// Package fold describes the log entry that is being applied, for the packages that own the catalog's tables.
//
// It owns what those packages must agree on within an entry: the versions that writes get, the allocation of ids, the
// log's clock, and how much overdue work one entry may do. Apart from Entry.When, all of it depends only on the log, so
// every replica gets the same rows.
package fold

import (
	"time"

	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// rowsPerCommand is about how many a push reads and writes, from its acceptance to its chores.
const rowsPerCommand = 28

// Entry is a log entry while it is applied.
type Entry struct {
	// Rows collects the entry's writes.
	Rows *rows.Writer
	// Batch is the entry's payload.
	Batch *wire.Batch
	// Before is the position and counters that the entry found. Meta is the copy that the entry changes.
	Before, Meta *wire.Meta
	// Update collects what shard processes will be told of the entry.
	Update *wire.Update
	// When is the entry's time by this process's clock. It is never stored.
	When time.Time
	// Serial counts the commands before the command that is running.
	Serial int
	// FirstPlace is the place of the entry's first command, within a version.
	FirstPlace uint64
	// MaxStep returns about how many chores, pushes or updates of a table this entry may pass.
	MaxStep func(table byte) int
	// PreparesLargeSteps says that shards prepare for large steps as the log tells them to. Formats 1 to 4 lack that.
	PreparesLargeSteps bool
	// CatchingUp is set if the entry leaves overdue work for later entries.
	CatchingUp bool
}

// Begin starts to apply an entry, whose payload is batch, to a database at the position before. The caller must close Rows.
func Begin(db *pebble.DB, before *wire.Meta, logged log.Entry, batch *wire.Batch, when time.Time) *Entry {
	meta := proto.CloneOf(before)
	meta.Format, meta.Epoch, meta.Hash, meta.Leader = batch.Format, logged.Epoch, logged.Hash[:], batch.Leader
	e := &Entry{
		Rows: rows.NewWriter(db, logged.Epoch, rowsPerCommand*(1+len(batch.Commands))), Batch: batch, Before: before, Meta: meta, When: when,
		Update:     &wire.Update{Epoch: logged.Epoch, Hash: ShortHash(meta), Parent: binary.BigEndian.Uint64(logged.Parent[:])},
		FirstPlace: firstPlace(ShortHash(meta)),
	}
	e.MaxStep = e.stepByOwnWork
	return e
}

// AdvanceClock ages the log by this entry.
func (e *Entry) AdvanceClock() {
	e.Meta.AgeUs += e.Batch.ElapsedUs
	if e.Meta.BeganMs == 0 {
		e.Meta.BeganMs = e.Batch.TimeMs
	}
}

// SurelyPassed returns a time of the log that has passed. This entry's stamp is a second
// opinion, for the tokens of older formats, in case the stamp that began the log's time was ahead.
func (e *Entry) SurelyPassed() int64 {
	return min(e.Before.LogTimeMs(), e.Batch.TimeMs)
}

// NewID takes the lowest id from a table of free ids, which keeps every process's tables small. If that table is empty,
// NewID increments last and returns it.
func (e *Entry) NewID(free byte, last *uint32) uint32 {
	for k := range e.Rows.Under(rows.In(free)) {
		id := rows.ReadID(k)
		e.Rows.Delete(rows.In(free).ID(id))
		return id
	}
	*last++
	return *last
}

// ShortHash returns the hash of the entry that meta was taken at, as updates carry it.
func ShortHash(meta *wire.Meta) uint64 {
	position := PositionOf(meta)
	return binary.BigEndian.Uint64(position.Hash[:])
}

// PositionOf returns the position that meta was taken at.
func PositionOf(meta *wire.Meta) log.Position {
	p := log.Position{Epoch: meta.Epoch}
	copy(p.Hash[:], meta.Hash)
	return p
}
