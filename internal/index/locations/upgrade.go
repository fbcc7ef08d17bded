package locations

import (
	"context"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/table"
	"github.com/spur-search/spur/internal/search/linguist"
)

// Versions 2 to 4 have today's layout, but index their paths in chunks of 16. Version 2 took some files for vendored by
// their names alone. It and version 3 showed the statistical classifier the markup within strings and comments.
const magicV1, magicV2, magicV3, magicV4 = "SPURLOC\x01", "SPURLOC\x02", "SPURLOC\x03", "SPURLOC\x04"

// Version 5 has no sieve, and keeps long paths in a file of their own. It is searched as it is.
const magicV5 = "SPURLOC\x05"

// Outdated reports whether the run is of version 4 or earlier. Such a run is only fit for Reclassify.
func (r *Run) Outdated() bool { return r.earlierVersion != 0 }

// Reclassify makes a run with the same events, and the classes that classify gives them. It calls
// that in the run's order, for each event but the tombstones. The result is stored as for Build.
func Reclassify(ctx context.Context, r *Run, base disk.Path, classify func(*Event)) (*Run, error) {
	return build(ctx, base, func(b *builder) error {
		for e := range r.Events() {
			isTombstone := e.Word == 0
			if !isTombstone {
				classify(&e)
			}
			if err := b.add(&e); err != nil {
				return err
			}
		}
		b.inheritWithdrawals(r)
		return nil
	})
}

// MayClassifyOtherwise reports whether the rules for an event's path have changed since the run was written.
func (r *Run) MayClassifyOtherwise(e *Event) bool {
	if r.earlierVersion >= 4 {
		return false
	}
	return r.earlierVersion == 1 || r.earlierVersion == 2 && linguist.VendoredByText(e.Path) || linguist.MayBeByTokens(e.Path, e.Class.Language)
}

// readAsV1 returns the sections of version 1, which had fewer tiers, no attributes, and narrower rows.
// Reclassify needs nothing that depends on tiers, so that isn't converted.
func (r *Run) readAsV1() []section {
	const summarySection, blobsSection, groupsSection, sectionsV1 = 0, 1, 3, 11
	r.earlierVersion = 1
	r.attributes = table.Of([]linguist.Attributes{0})
	sections := r.sections()[:sectionsV1]
	sections[summarySection] = converted[summaryV1, summary]{rows[summary]{&r.summaries}, summaryV1.convert}
	sections[blobsSection] = converted[blobRowV1, blobRow]{rows[blobRow]{&r.blobs}, blobRowV1.convert}
	sections[groupsSection] = converted[groupRowV1, groupRow]{rows[groupRow]{&r.groups}, groupRowV1.convert}
	return sections
}

// converted is a section that copies rows of version 1 into today's.
type converted[Old, New any] struct {
	rows[New]
	convert func(Old) New
}

func (c converted[Old, New]) set(from *Files, at, size int64) bool {
	old := tableIn[Old](from, at, size)
	all := make([]New, old.Len())
	for i, row := range old.All(0, old.Len()) {
		all[i] = c.convert(row)
	}
	*c.Table = table.Of(all)
	return size%int64(table.Size[Old]()) == 0
}

type summaryV1 struct {
	lastEpoch uint64
	_         [3]uint64
	_         [18]uint32
}

func (row summaryV1) convert() summary { return summary{lastEpoch: row.lastEpoch} }

type blobRowV1 struct {
	id         blob.ID
	firstEvent uint32
	_          uint32
}

func (row blobRowV1) convert() blobRow { return blobRow{id: row.id, firstEvent: row.firstEvent} }

type groupRowV1 struct {
	pathLow    uint32
	pathHigh   uint8
	flags      uint8
	language   uint16
	firstEvent uint32
	blob       uint32
}

func (row groupRowV1) convert() groupRow {
	const roleShiftV1 = 6
	properties, role := Flags(row.flags%(1<<roleShiftV1)), Role(row.flags>>roleShiftV1)
	return groupRow{
		pathLow: row.pathLow, pathHigh: row.pathHigh, language: row.language,
		firstEvent: row.firstEvent, blob: row.blob, flags: properties | role.Flags(),
	}
}
