package fold

import (
	"encoding/binary"
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
)

// Searches wait for the entry being applied, so the horizons move a little in every entry. Each
// passes as much as the entry itself has added, which keeps up with any traffic, and these
// many more, which clears a backlog at about twice the rate of the peak.
const (
	ExtraChores = 256
	extraPushes = 64
)

// stepByOwnWork is the usual maxStep.
func (e *Entry) stepByOwnWork(table byte) int {
	if slices.Contains(rows.ChoreTables, table) {
		return e.Rows.ChoreCount() + ExtraChores
	}
	return len(e.Update.Published) + extraPushes
}

// Reach returns how far a horizon may move towards an epoch, given a table whose keys begin with epochs.
// It passes whole entries, and at least one.
func (e *Entry) Reach(table byte, from, wanted uint64) uint64 {
	if wanted <= from {
		return wanted
	}
	left := e.MaxStep(table)
	for k, row := range e.Rows.Between(rows.In(table).Epoch(from+1), rows.In(table).Epoch(wanted+1)) {
		left -= e.Rows.WorkIn(table, row)
		if left <= 0 {
			e.CatchingUp = true
			return binary.BigEndian.Uint64(k[1:])
		}
	}
	return wanted
}

// SweptPerEntry is how many dead rows of one kind an entry deletes, which takes a few milliseconds.
const SweptPerEntry = 512

// ConvertedPerEntry is how many of format 1's repositories one entry looks at, in a few milliseconds.
const ConvertedPerEntry = 4096
