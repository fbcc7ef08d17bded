package segment

import (
	"sync/atomic"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment/grams"
)

// tables are the parts of a segment that lead to its lists and its text. They are in
// memory unless the segment isPaged, for want of a disk.Residence. Then they are all nil.
type tables struct {
	docTable, blockTable, directory, buckets []byte

	isPaged   bool
	residence disk.Residence
	// Each table has a trail of its own, since a pass goes through several side by side.
	docTrail, blockTrail, directoryTrail, bucketTrail disk.Trail
}

// loadTables reads what is to stay in memory.
func (st *stored) loadTables() error {
	if st.file != nil && !st.small() {
		var isResident bool
		st.residence, isResident = st.path.Disk.Reside(int64(st.listsAt-st.docsAt+st.sums-st.directoryAt) + st.idTableBytes())
		st.isPaged = !isResident
	}
	if st.isPaged {
		st.verify(st.docsAt, st.listsAt)
		st.verify(st.directoryAt, st.sums)
		st.readTiers(st.readPaged(st.tiersAt, st.listsAt-st.tiersAt, new(disk.Trail)))
		return nil
	}
	tables := st.load(st.docsAt, st.listsAt)
	st.docTable = tables[:st.blocksAt-st.docsAt]
	st.blockTable = tables[st.blocksAt-st.docsAt : st.tiersAt-st.docsAt]
	st.readTiers(tables[st.tiersAt-st.docsAt:])
	if st.small() {
		st.blockSlots = make([]atomic.Pointer[grams.Set], st.blocks)
		st.rows = st.load(st.listsAt, st.directoryAt)
		return nil
	}
	index := st.load(st.directoryAt, st.sums)
	st.directory, st.buckets = index[:st.directoryBytes], index[st.directoryBytes:]
	return nil
}

// load returns a range that stays in memory until the last Release.
func (st *stored) load(from, to uint64) []byte {
	if st.file == nil {
		return st.data[from:to]
	}
	memory, err := st.file.Load(int64(from), int64(to-from))
	Must(err)
	st.loaded = append(st.loaded, memory)
	return memory.Bytes
}

// verify reads a range and keeps none of it. Repair relies on a segment whose tables are damaged failing to open.
func (st *stored) verify(from, to uint64) {
	const piece = 256 << 10
	for ; from < to; from += piece {
		memory, err := st.file.Load(int64(from), int64(min(piece, to-from)))
		Must(err)
		memory.Free()
	}
}

// readPaged returns a copy of some rows.
func (st *stored) readPaged(at, size uint64, trail *disk.Trail) []byte {
	rows := make([]byte, size)
	Must(st.file.ReadAlong(rows, int64(at), trail, nil))
	return rows
}

// pagedWord is readPaged for 8 bytes, and allocates nothing.
func (st *stored) pagedWord(at uint64, trail *disk.Trail) uint64 {
	var word [8]byte
	Must(st.file.ReadAlong(word[:], int64(at), trail, nil))
	return le.Uint64(word[:])
}
