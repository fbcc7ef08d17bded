package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/wire"
)

// Pebble checks each block that it reads, but not that it has all its blocks. If the end of its
// manifest or a whole log file is lost, it opens with a run of entries missing from the middle of
// its history, and a revocation may be among them.
//
// To detect such a hole, each entry writes a row for its own epoch and deletes the row of the
// entry before. So a whole database has exactly one of these rows. A hole leaves a second, since
// the entry that should have deleted it is missing. A hole that reaches back to the first entry
// shows in another way: a row that only the first entry writes is absent.

var trailStart = trailKey(0)

var errHole = errors.New("some of the entries that it has applied are missing from it")

func trailKey(epoch uint64) key { return in(tableTrail).epoch(epoch) }

func (t *txn) extendTrail() {
	if !hasTrail(t.before) {
		t.set(trailStart, nil)
	} else {
		t.delete(trailKey(t.before.Epoch))
	}
	t.set(trailKey(t.meta.Epoch), nil)
}

// proveWhole returns the database's position, if it holds every entry up to there.
func (r *rows) proveWhole() (*wire.Meta, error) {
	meta := &wire.Meta{}
	var whole bool
	switch found := r.get(metaKey, meta); {
	case !found:
		whole = r.holdsOnly(nil, nil)
	case isTooNew(meta.Format):
		return nil, release.TooNew("the catalog's database", int(meta.Format), Format)
	case !hasTrail(meta):
		whole = r.holdsUpdates(meta) && r.holdsOnly(in(tableTrail), in(tableTrail).end())
	default:
		whole = r.holdsOnly(in(tableTrail), in(tableTrail).end(), trailStart, trailKey(meta.Epoch))
	}
	if !whole {
		r.check(errHole)
	}
	return meta, r.err
}

// holdsOnly reports whether the keys in [from, to) are exactly these.
func (r *rows) holdsOnly(from, to key, want ...key) bool {
	for k := range r.between(from, to) {
		if len(want) == 0 || !bytes.Equal(k, want[0]) {
			return false
		}
		want = want[1:]
	}
	return len(want) == 0
}

// notDamage lists the errors that tell of the machine, and not of the database's files.
// EAGAIN and EACCES also mean that another process has the lock.
var notDamage = []syscall.Errno{
	syscall.EAGAIN, syscall.EACCES, syscall.EPERM, syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM,
}

// openPebble tells a database that is damaged from one that can't be opened just now.
func openPebble(guard *fullDiskGuard, options *pebble.Options) (db *pebble.DB, err error) {
	options.FS = guard
	defer func() {
		// Pebble asserts some of what a damaged file can make false.
		if failure := recover(); failure != nil {
			err = fmt.Errorf("%w: %v", ErrDamaged, failure)
		}
		if err != nil && guard.met.Load() {
			err = fmt.Errorf("open %s: %w", guard.dir, syscall.ENOSPC)
		}
	}()
	db, err = pebble.Open(guard.dir, options)
	guard.opened.Store(err == nil)
	if err == nil || slices.ContainsFunc(notDamage, func(errno syscall.Errno) bool { return errors.Is(err, errno) }) {
		return db, err
	}
	return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
}
