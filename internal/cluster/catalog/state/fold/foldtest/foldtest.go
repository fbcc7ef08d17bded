// Package foldtest lets a package that owns some of the catalog's tables be tested without the others.
package foldtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// Now is the time of every entry.
var Now = time.Unix(1e9, 0)

// Log is a database in memory, to which a test applies entries that do only what the test tells them to.
type Log struct {
	// Meta is the position and counters after the last entry. A test may change them between entries.
	Meta *wire.Meta
	t    testing.TB
	db   *pebble.DB
}

// New returns the log of a cluster of two shards, after its first entry.
func New(t testing.TB) *Log {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	l := &Log{Meta: &wire.Meta{Cluster: &wire.Cluster{Id: "example", Shards: 2, Replicas: 1}}, t: t, db: db}
	l.Apply(func(*fold.Entry) {})
	return l
}

// Apply stores what change writes in the next entry, makes that entry visible, and returns its epoch.
func (l *Log) Apply(change func(*fold.Entry)) uint64 {
	batch := &wire.Batch{Format: release.Format, TimeMs: Now.UnixMilli()}
	entry := fold.Begin(l.db, l.Meta, fold.PositionOf(l.Meta).Next(nil), batch, Now)
	defer entry.Rows.Close()
	entry.PreparesLargeSteps = true
	entry.AdvanceClock()
	change(entry)
	entry.Rows.StoreChores()
	require.NoError(l.t, entry.Rows.Commit())
	l.Meta = entry.Meta
	l.Meta.Visible = l.Meta.Epoch
	return l.Meta.Epoch
}

// PassHorizon applies an entry that moves the snapshot horizon to the entry before it. It does the chores that only
// delete or set a row, and gives all other chores to other.
func (l *Log) PassHorizon(other func(entry *fold.Entry, kind byte, target rows.Key)) {
	l.Apply(func(entry *fold.Entry) {
		entry.Meta.SnapshotHorizon = entry.Before.Epoch
		entry.Rows.DoChores(rows.TableAtHorizon, entry.Before.SnapshotHorizon, entry.Before.Epoch, func(kind byte, target rows.Key, _ uint64) {
			switch kind {
			case rows.ChoreDelete:
				entry.Rows.Delete(target)
			case rows.ChoreSet:
				entry.Rows.Set(target, nil)
			default:
				other(entry, kind, target)
			}
		})
	})
}

// Rows reads the database as it is at each call. The test fails if a read does.
func (l *Log) Rows() *rows.Reader {
	r := new(rows.NewReader(l.db))
	l.t.Cleanup(func() { require.NoError(l.t, r.Err()) })
	return r
}

// Object returns the name of an object that was begun at the log's present epoch.
func (l *Log) Object(kind string, serial int) string {
	return fmt.Sprintf("%s.%s.%d.%016x", l.Meta.Cluster.Id, kind, l.Meta.Epoch, serial)
}
