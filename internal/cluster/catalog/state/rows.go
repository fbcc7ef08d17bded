package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A key starts with the letter of its table. docs/formats/log.md lists the values. Old formats also used 'u' and 'd'.
const (
	tableMeta       = 'm'
	tableRepo       = 'r' // versioned
	tableName       = 'n' // versioned
	tableAudience   = 'a' // versioned
	tableListed     = '<' // versioned
	tableRef        = 'X' // versioned
	tableRefList    = '=' // versioned
	tableBranch     = 'Z' // versioned
	tableRefTotals  = '+'
	tableFreeRef    = '-'
	tableHistory    = 'h'
	tableFormerName = 'f'
	tableMembership = 'M' // versioned
	tableMember     = 'T'
	tableNamed      = '@' // versioned
	tableReplaced   = '~'
	tableRoster     = 'g'
	tableSweep      = 'v'
	tableFreeList   = 'F'
	tableFreeOwner  = 'O'
	tableEmbargo    = 'e'
	tableTrail      = 'z'
	tableTeam       = 't'
	tableOwner      = 'o'
	tableList       = 'L'
	tableListByHash = 'l'
	tableUnusedList = 'V'
	tableListsOf    = 'p'
	tableWord       = 'w'
	tablePastWord   = 'W'
	tableToken      = 'k'
	tableUserToken  = 'K'
	tableOwnToken   = 'J'
	tableExpiry     = 'x'
	tablePush       = 's'
	tableResult     = 'c'
	tableRefiling   = '>'
	tableUpdate     = 'U'
	tableHold       = 'H'
	tableGarbage    = 'G'
	tableSettled    = 'b'
	tableFiled      = 'B'
	tableReview     = 'j'
	tableSparse     = 'S'
	tableCheckpoint = 'C'
	tableRenewal    = 'R'
	tableDamage     = 'D'
	tableKept       = 'A'
	tableNode       = 'N'
	tableRoom       = '%'
	tableWriter     = 'Y'
	tablePlacement  = 'P'
	tableSession    = 'I'
	tableSync       = 'y'
	tableSyncOf     = 'i'
	// Chores that fall due at the snapshot horizon, the membership horizon, and the log floor.
	tableAtMembershipHorizon = 'E'
	tableAtHorizon           = 'q'
	tableAtFloor             = 'Q'
)

var metaKey = in(tableMeta)

// key sorts as its parts do. Each method returns a copy.
type key []byte

func in(table byte) key          { return key{table} }
func (k key) raw(b []byte) key   { return slices.Concat(k, b) }
func (k key) id(n uint32) key    { return binary.BigEndian.AppendUint32(slices.Clip(k), n) }
func (k key) epoch(n uint64) key { return binary.BigEndian.AppendUint64(slices.Clip(k), n) }

// text appends a string, which must hold no NUL, and ends it with one.
func (k key) text(s string) key { return append(append(slices.Clip(k), s...), 0) }

// end returns the first key after all that start with k.
func (k key) end() key {
	end := slices.Clone(k)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

func idBytes(n uint32) []byte { return key{}.id(n) }

// readID reads the id that starts b, or 0 if there is none.
func readID(b []byte) uint32 {
	if len(b) < 4 {
		return 0
	}
	return binary.BigEndian.Uint32(b)
}

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// rows reads the database and keeps its first error, so that callers check once.
type rows struct {
	from pebble.Reader
	err  error
	// known is nil except in a txn.
	known map[string]knownRow
}

func (r *rows) check(err error) {
	if err != nil && r.err == nil {
		r.err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
}

// bytes returns a row's value, which the caller must not change, and whether it exists.
func (r *rows) bytes(k key) ([]byte, bool) {
	if r.known == nil {
		return r.read(k)
	}
	row, found := r.known[string(k)]
	if !found {
		row.value, row.exists = r.read(k)
		r.known[string(k)] = row
	}
	return row.value, row.exists
}

func (r *rows) read(k key) ([]byte, bool) {
	value, closer, err := r.from.Get(k)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			r.check(err)
		}
		return nil, false
	}
	defer closer.Close()
	return bytes.Clone(value), true
}

func (r *rows) get(k key, into message) bool {
	value, ok := r.bytes(k)
	r.decode(value, into)
	return ok
}

func (r *rows) decode(value []byte, into message) { r.check(into.UnmarshalVT(value)) }

// between yields the rows in [from, to). A key and its value last until the next.
func (r *rows) between(from, to key) iter.Seq2[key, []byte] {
	return func(yield func(key, []byte) bool) {
		it, err := r.from.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
		if err != nil {
			r.check(err)
			return
		}
		for ok := it.First(); ok; {
			ok = yield(it.Key(), it.Value()) && it.Next()
		}
		r.check(it.Close())
	}
}

// under yields the rows whose keys start with prefix, with the rest of each key.
func (r *rows) under(prefix key) iter.Seq2[key, []byte] {
	return func(yield func(key, []byte) bool) {
		for k, value := range r.between(prefix, prefix.end()) {
			if !yield(k[len(prefix):], value) {
				return
			}
		}
	}
}

// A versioned row holds the epoch at which it was written, then its value. An
// empty value is a deletion. Each replaced value stays in tableHistory, under
// the row's key and the epoch that replaced it, until the horizon passes.
const stampLen = 8

// writtenAt returns the epoch that wrote a versioned row, or 0 if there is no row.
func writtenAt(stamped []byte) uint64 {
	if len(stamped) < stampLen {
		return 0
	}
	return binary.BigEndian.Uint64(stamped)
}

// at returns a versioned row's value at an epoch, empty if it had none.
func (r *rows) at(k key, epoch uint64) []byte {
	stamped, _ := r.bytes(k)
	return r.version(k, stamped, epoch)
}

func (r *rows) version(k key, stamped []byte, epoch uint64) []byte {
	if len(stamped) < stampLen {
		return nil
	}
	if binary.BigEndian.Uint64(stamped) <= epoch {
		return stamped[stampLen:]
	}
	history := in(tableHistory).raw(k)
	for _, value := range r.between(history.epoch(epoch+1), history.end()) {
		return bytes.Clone(value)
	}
	return nil
}
