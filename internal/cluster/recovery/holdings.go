package recovery

import (
	"slices"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// holdings is what a run knows of the copies in its target: which are there, and which are good.
type holdings struct {
	// listed is what the target had at its last listing, and added what has been copied since.
	listed objstore.Inventory
	added  nameSet
	// hollow holds the listed names that count as absent, since their bytes are cut short or erased.
	hollow nameSet
	// standIns count for their objects. Only lackIn is given any.
	standIns standIns

	// vouched holds what the last complete run needed, resumed what unfinished ones have read in the target, and checked what this one has: see vouched.go.
	vouched, resumed, checked nameSet
	spoilt                    *spoilt
	// verifying is set for the first pass of a run with Verify.
	verifying bool
	// onlyLists is set by lackIn, which vouches for nothing, and so reads no copy.
	onlyLists bool
}

func (h *holdings) has(name string) bool {
	return (h.listed.Has(name) || h.added.has(name)) && !h.hollow.has(name) || len(h.standIns.of(name)) > 0
}

func (h *holdings) hasAll(file *wire.CheckpointFile) bool {
	return !slices.ContainsFunc(file.Parts, func(name string) bool { return !h.has(name) })
}

// listedFilesOf takes from a checkpoint the files that the target lacks.
func (h *holdings) listedFilesOf(saved *wire.Checkpoint) *wire.Checkpoint {
	saved.Files = slices.DeleteFunc(saved.Files, func(file *wire.CheckpointFile) bool { return !h.hasAll(file) })
	return saved
}

func (h *holdings) wasGoodBefore(name string) bool { return h.vouched.has(name) || h.resumed.has(name) }

// trusts reports whether a copy that the target has needn't be read. It takes an object's name, or a file's id.
func (h *holdings) trusts(name string) bool {
	if h.onlyLists {
		return true
	}
	return !h.spoilt.has(name) && (h.checked.has(name) || h.wasGoodBefore(name) && !h.verifying)
}
