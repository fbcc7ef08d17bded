package lineage

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/wire"
)

func writerKey(writer uint64) rows.Key { return rows.In(rows.TableWriter).Epoch(writer) }

// WriterEnd returns the last epoch that a writer has in this history, or that a recovery has superseded.
func (v *View) WriterEnd(writer uint64) uint64 {
	value, _ := v.rows.Bytes(writerKey(writer))
	if len(value) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(value)
}

// Owns reports whether an object of the archive belongs to this history, or to a history that a recovery has ended. v
// must hold every entry that was written before the object was listed.
func (v *View) Owns(o archive.Object) bool {
	if o.Kind == archive.Backup {
		return o.Last <= v.meta.Epoch
	}
	return o.Last <= v.WriterEnd(o.Writer)
}

// CameLate reports whether an object is of a history that a recovery has ended, and that recovery didn't see it.
func (v *View) CameLate(o archive.Object) bool {
	return !v.Owns(o) && o.Last < v.meta.GenerationStart
}

// Contradicts reports whether an object holds entries that this history neither has nor has ended. v is as for Owns.
func (v *View) Contradicts(o archive.Object) bool { return !v.Owns(o) && !v.CameLate(o) }

// Continues reports whether v's history passed through an older state, or superseded it.
func (v *View) Continues(older *wire.Meta) bool {
	return older.Epoch < v.meta.GenerationStart || v.Contains(older)
}

// Contains reports whether a state's last entry is in this history, or is an entry that a recovery saw in the archive
// and ended.
func (v *View) Contains(older *wire.Meta) bool {
	if leader := RecordedLeader(older); leader != "" {
		return older.Epoch <= v.WriterEnd(archive.WriterOf(leader))
	}
	return older.Epoch <= v.meta.Epoch
}

// HasEntry reports whether this history is known to have an epoch's entry, by the leader that wrote it if that is given.
// No two generations share an epoch. A log that is rolled back gives its epochs anew, but under other leaders.
func (v *View) HasEntry(epoch uint64, leader string) bool {
	if leader != "" && epoch > v.WriterEnd(archive.WriterOf(leader)) {
		return false
	}
	spans := func(r *wire.EpochRange) bool { return r.First <= epoch && epoch <= r.Last }
	return spans(&wire.EpochRange{First: v.meta.GenerationStart, Last: v.meta.Epoch}) || slices.ContainsFunc(v.meta.EarlierGenerations, spans)
}

// LoadHashes returns the hashes of the entries from the snapshot horizon on. Each update has that
// of the one before, which may be gone itself.
func LoadHashes(r *rows.Reader, meta *wire.Meta) (hashes []uint64) {
	from := max(meta.SnapshotHorizon, meta.GenerationStart)
	for _, value := range r.Between(rows.In(rows.TableUpdate).Epoch(from+1), rows.In(rows.TableUpdate).End()) {
		update := &wire.Update{}
		r.Decode(value, update)
		hashes = append(hashes, update.Parent)
	}
	return append(hashes, fold.ShortHash(meta))
}

// Hash returns the hash of the entry at an epoch that is still kept as a snapshot. No shard answers for any other.
func (v *View) Hash(epoch uint64) uint64 {
	hash, _ := v.table.Hash(epoch)
	return hash
}

// hashBefore returns the hash of an entry before this one, if the log still reaches it. An early release's may be zero.
// It reads the rows and not the table, since every replica must judge alike.
func (t *Txn) hashBefore(epoch uint64) (hash uint64, found bool) {
	if epoch == t.entry.Before.Epoch {
		return t.entry.Update.Parent, true
	}
	if hash, known := t.hashes[epoch]; known {
		return hash, true
	}
	next, found := t.rows.Bytes(rows.In(rows.TableUpdate).Epoch(epoch + 1))
	if !found {
		return 0, false
	}
	header := &wire.UpdateParent{}
	t.rows.Decode(next, header)
	t.hashes[epoch] = header.Parent
	return header.Parent, true
}

// passedThrough reports whether the log is known to have had an entry before this one.
func (t *Txn) passedThrough(epoch, hash uint64) bool {
	own, found := t.hashBefore(epoch)
	return found && own == hash
}

// Check refuses a command whose ids and epochs are another history's, or are of entries that a rollback has lost.
func (t *Txn) Check(cmd *wire.Command) *api.Error {
	sameHistory := cmd.History == 0 || cmd.History == t.meta.Cluster.History()
	// Nothing can be said of an entry that the log no longer reaches. Each kind of command has its own limit of age.
	sameChain := cmd.MadeAt == 0 || cmd.MadeAt < t.meta.LogFloor || t.passedThrough(cmd.MadeAt, cmd.MadeAtHash)
	if !sameHistory || !sameChain {
		return api.Errorf(api.CodeUnavailable, "Send it again.", "the cluster was recovered while the request was on its way")
	}
	return t.checkStore(cmd)
}

// checkStore refuses a command whose objects, or whose finding that some are lost, may be another store's.
func (t *Txn) checkStore(cmd *wire.Command) *api.Error {
	marker := t.meta.StoreMarker
	if cmd.Store == nil || marker != nil && marker.Id == *cmd.Store {
		return nil
	}
	return api.Errorf(wire.CodeOtherStore, "Find the log's marker in the store, and send it again.", "the command wasn't made with the cluster's store")
}

// ReportLostEntry records a rollback that nobody announced. Recording it stops the cluster, so the report needs proof:
// the log has yet to reach the epoch, or is known to have another hash there, or the entry's writer wrote nothing so
// late in this log.
func (t *Txn) ReportLostEntry(c *wire.ReportLostEntry) {
	if c.Hash == 0 || c.Epoch < t.meta.GenerationStart {
		return
	}
	own, _ := t.hashBefore(c.Epoch)
	pastWriter := c.Writer != 0 && c.Epoch > t.WriterEnd(c.Writer)
	if c.Epoch > t.entry.Before.Epoch || own != 0 && own != c.Hash || pastWriter {
		t.meta.LostEntry = c.Epoch
	}
}

// Record notes who wrote the entry and with which store, and begins a generation if it is a recovery's.
func (t *Txn) Record() {
	t.meta.Closed = t.entry.Batch.Closed
	t.meta.Deaf = t.entry.Batch.Deaf
	if t.meta.HasFormat(6) {
		t.meta.GatewaysHeard = t.entry.Batch.GatewaysHeard
	}
	t.meta.Unhealthy = t.entry.Batch.Unhealthy
	t.meta.Resigned = t.entry.Batch.Resigns
	t.setWriterEnd(archive.WriterOf(t.entry.Batch.Leader), t.meta.Epoch)
	t.entry.Update.Writer = archive.WriterOf(t.entry.Batch.Leader)
	t.meta.Archived = cmp.Or(t.entry.Batch.Archived, t.meta.Archived)
	if t.entry.Batch.StoreMarker != nil {
		t.meta.StoreMarker = t.entry.Batch.StoreMarker
	}
	generation := t.entry.Batch.Generation
	if generation == nil {
		return
	}
	for _, end := range generation.Superseded {
		t.setWriterEnd(end.Writer, max(end.Epoch, t.WriterEnd(end.Writer)))
	}
	t.meta.EarlierGenerations = append(t.meta.EarlierGenerations, &wire.EpochRange{First: t.meta.GenerationStart, Last: generation.After})
	t.meta.Cluster.Generation, t.meta.LostEntry, t.meta.Archived = generation.Id, 0, ""
	if t.meta.HasFormat(8) {
		t.meta.GivenUp = generation.GivenUp
	}
	if generation.EndsTokens {
		t.meta.TokensFrom = t.meta.Epoch
	}
	t.entry.Update.Skipped = t.meta.Epoch - 1 - generation.After
	// Moving the object horizon frees the objects that only the lost history held.
	t.meta.GenerationStart, t.meta.Visible, t.meta.ObjectHorizon = t.meta.Epoch, t.meta.Epoch, t.meta.Epoch
}

func (t *Txn) setWriterEnd(writer, epoch uint64) {
	t.rows.Set(writerKey(writer), rows.Key{}.Epoch(epoch))
}

// RecordedLeader returns who wrote a state's last entry. It returns "" for format 1, whose writers weren't recorded.
func RecordedLeader(meta *wire.Meta) string {
	if meta.Format < 2 {
		return ""
	}
	return meta.Leader
}
