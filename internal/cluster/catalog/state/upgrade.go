package state

import (
	"fmt"

	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// Format is the newest version of entries. NextFormat says which version is written.
//
// This file is the boundary to formats 1 to 4. Only it and the files named legacy*.go know of them.
//
// A catalog may be given an old database at any position, and old entries after it. The commands in those entries were
// answered long ago, and shard processes hold the ids that they gave out. So the entries must fold exactly as they did,
// which type legacy does. The rows stay in their old form meanwhile, and no search reads them: see IsCurrent.
//
// The first entry of format 5 or later converts the rows. The log says when, and not the opening of a database, for
// three reasons. All replicas convert the same rows, wherever each had stopped. The conversion is one write with that
// entry, so a crash leaves all of it or none. And a recovery or backup can read an old disk without changing it.
//
// From format 5 on, two releases may fold one log side by side, so each released format's rules are fixed. A new rule,
// field or command counts only in entries of a later format, and the first such entry converts what it must.
const Format = release.Format

// IsCurrent reports whether requests may be answered from a state: whether it is of a format that this release serves.
func IsCurrent(meta *wire.Meta) bool { return meta.Format >= release.OldestFormat }

// NextFormat returns the format of an entry with these commands, after a state. It stays the cluster's until an upgrade is finished.
func NextFormat(before *wire.Meta, commands []*wire.Command) uint32 {
	if before.Epoch == 0 {
		return Format
	}
	format := max(before.Format, release.OldestFormat)
	for _, cmd := range commands {
		format = max(format, cmd.GetFinishUpgrade().GetFormat())
	}
	return min(format, Format)
}

func isLegacy(meta *wire.Meta) bool { return meta.Format < 5 }

func hasTrail(meta *wire.Meta) bool { return meta.Format >= 2 }

func isTooNew(format uint32) bool { return format > Format }

// checkFormat refuses an entry that can't follow a state.
func checkFormat(epoch uint64, batch *wire.Batch, before *wire.Meta) error {
	if isTooNew(batch.Format) {
		return release.TooNew(fmt.Sprint("log entry ", epoch), int(batch.Format), Format)
	}
	if batch.Format < max(1, before.Format) {
		return fmt.Errorf("%w: entry %d has format %d, which is older than that of the entry before", log.ErrDamaged, epoch, batch.Format)
	}
	return nil
}

// fold applies an entry of any format.
func (t *txn) fold() map[string]*wire.Result {
	if isLegacy(t.meta) {
		return legacy{txn: t, entry: t.entry, rows: t.rows, meta: t.meta}.run()
	}
	if isLegacy(t.entry.Before) {
		t.convert()
	}
	// Each change of a word goes to every shard process, so this part is spread over many entries.
	if t.meta.ClassesFrom == 0 {
		done := t.audiences.RefinePopularity()
		if done {
			t.meta.ClassesFrom = t.meta.Epoch
		}
	}
	if t.meta.HasFormat(6) && t.meta.ListedFrom == 0 {
		t.audiences.ListEarlierRepos()
	}
	if t.meta.HasFormat(patch.RecordFormat) && !t.entry.Before.HasFormat(patch.RecordFormat) {
		t.meta.RecordsFrom = t.meta.Epoch
	}
	return t.run()
}

// convert gives the rows today's form. It converts no history, so snapshots go on only from the epoch at which that had today's form and order.
func (t *txn) convert() {
	if t.entry.Before.Format == 4 && t.meta.KindsFrom != 0 && t.meta.AudiencesFrom != 0 && t.rows.IsEmpty(rows.TableUserTeams) {
		t.meta.FormatStart = max(t.meta.KindsFrom, t.meta.AudiencesFrom)
		t.meta.Visible = max(t.meta.Visible, t.meta.FormatStart)
		return
	}
	t.meta.FormatStart, t.meta.Visible = t.meta.Epoch, t.meta.Epoch
	if t.meta.AudiencesFrom == 0 {
		t.audiences.ConvertAudiences()
	}
	t.identity.ConvertTeams()
}
