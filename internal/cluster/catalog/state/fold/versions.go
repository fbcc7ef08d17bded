package fold

import (
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// A version is the epoch of a write, followed by the command's place in that entry.
// So no two writes share one, even to a name that was deleted in between.
//
// A log that is rolled back gives its epochs anew. So an entry's places begin at a number from its hash.
const (
	placeBits = 16
	// mostPlaces is more than the commands of any entry.
	mostPlaces = 1 << 10
)

func firstPlace(hash uint64) uint64 { return hash % (1<<placeBits - mostPlaces) }

// Version returns the version of the running command's writes.
func (e *Entry) Version() uint64 { return e.Meta.Epoch<<placeBits | (e.FirstPlace + uint64(e.Serial)) }

// EpochOf returns the epoch of the write that has a version.
func EpochOf(version uint64) uint64 { return version >> placeBits }

// CheckPrecondition judges a caller's If-Match or If-None-Match.
func CheckPrecondition(p *wire.Precondition, name string, exists bool, version uint64) *api.Error {
	const hint = "Read it again, and decide anew what to write."
	switch {
	case p.GetAbsent() && exists:
		return api.Errorf(api.CodeChanged, hint, "%s exists", name)
	case p.GetExists() && !exists:
		return api.Errorf(api.CodeChanged, hint, "%s doesn't exist", name)
	case len(p.GetVersions()) > 0 && !slices.Contains(p.Versions, version):
		return api.Errorf(api.CodeChanged, hint, "%s has changed, and is at version %d", name, version)
	}
	return nil
}
