package locations

import (
	"context"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/search/linguist"
)

const magicV1 = "SPURLOC\x01"

// Outdated reports whether the run's classes come from an earlier release's rules.
// Such a run is only fit for Reclassify.
func (r *Run) Outdated() bool { return r.outdated }

// Reclassify makes a run with the same events, and the classes that classify gives them. It calls
// that in the run's order, for each event but the tombstones. The result is stored as for Build.
func (r *Run) Reclassify(ctx context.Context, base disk.Path, classify func(*Event)) (*Run, error) {
	room := capacity{r.Blobs(), len(r.groups), r.Len(), len(r.paths)}
	return build(ctx, base, room, func(b *builder) error {
		for e := range r.Events() {
			if e.Word != 0 {
				classify(&e)
			}
			b.add(&e)
		}
		return nil
	})
}

// readAsV1 returns the sections of version 1, which had no attributes, and narrower groups.
func (r *Run) readAsV1() []section {
	const groupsSection, sectionsV1 = 3, 11
	r.outdated = true
	r.attributes = []linguist.Attributes{0}
	sections := r.sections()[:sectionsV1]
	sections[groupsSection] = groupsV1{rows[groupRow]{&r.groups}}
	return sections
}

type groupRowV1 struct {
	pathLow    uint32
	pathHigh   uint8
	flags      uint8
	language   uint16
	firstEvent uint32
	blob       uint32
}

// groupsV1 copies rows of version 1 into today's.
type groupsV1 struct{ rows[groupRow] }

func (g groupsV1) set(data []byte) bool {
	const roleShiftV1 = 6
	old := asRows[groupRowV1](data)
	*g.table = make([]groupRow, len(old))
	for i, row := range old {
		properties, role := Flags(row.flags%(1<<roleShiftV1)), Role(row.flags>>roleShiftV1)
		(*g.table)[i] = groupRow{
			pathLow: row.pathLow, pathHigh: row.pathHigh, language: row.language,
			firstEvent: row.firstEvent, blob: row.blob, flags: properties | role.Flags(),
		}
	}
	return len(data)%sizeOf[groupRowV1]() == 0
}
