package headroom

import (
	"runtime/debug"

	"github.com/spur-search/spur/internal/base/pages"
)

const (
	// hugeBytes holds a small heap with all its room.
	hugeBytes = 2 * maxBytes
	// Go clears all of a buffer if any of its memory has been used before. In pieces of this size, only the first can be.
	pieceBytes = 4 << 20
)

// PreferHugePages asks the kernel for them in the part of the heap that is used next. Call it before Keep.
// A search reads a little of very many objects, and otherwise waits for the page tables at most of them.
//
// Go has no setting for this. But it keeps its mappings for ever and fills them from the lowest address,
// so the advice outlasts the buffers that it is given for. Those are never touched, and take no memory.
func PreferHugePages() {
	percent := debug.SetGCPercent(-1)
	pieces := make([][]byte, hugeBytes/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		pages.PreferHuge(pieces[i])
	}
	clear(pieces)
	debug.FreeOSMemory()
	debug.SetGCPercent(percent)
}
