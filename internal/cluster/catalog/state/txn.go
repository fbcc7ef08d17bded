package state

import (
	"encoding/binary"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// txn applies one entry. It reads its own writes, which no other reader sees until it ends.
type txn struct {
	View
	pushes    *pushes
	floors    map[uint32]uint64
	writes    *pebble.Batch
	batch     *wire.Batch
	when      time.Time
	update    *wire.Update
	listEdits map[string][]listEdit
	// mirrorEdits are for State.mirrors, once the entry is stored.
	mirrorEdits []mirrorEdit
	// chores counts the entry's chores. queued holds those that are yet to be stored, by table.
	chores uint32
	queued map[byte][]byte
	// listRowsAdded counts the entry's new reader lists and their readers.
	listRowsAdded int
	// serial counts the commands before the one that is running.
	serial int
	// before is the position and counters that the entry found.
	before *wire.Meta
}

// since reports whether the entry has this format or a later one. An older entry must fold
// as it did when it was written, or a replica that replays it would differ from one that doesn't.
func (t *txn) since(format uint32) bool { return t.batch.Format >= format }

func (s *State) begin(entry log.Entry, batch *wire.Batch, at time.Time) *txn {
	m := s.newest.Load().moment
	before := m.meta
	m.catchingUp = false
	m.meta = proto.CloneOf(m.meta)
	m.meta.Format, m.meta.Epoch, m.meta.Hash, m.meta.Leader = batch.Format, entry.Epoch, entry.Hash[:], batch.Leader
	m.meta.ExportPins = batch.ExportPins
	writes := s.db.NewIndexedBatch()
	return &txn{
		View:   View{moment: m, rows: rows{from: writes, known: make(map[string]knownRow, usualRows)}, table: s.table, lists: s.lists, mirrors: s.mirrors},
		queued: map[byte][]byte{},
		before: before,
		pushes: &s.pushes, floors: s.floors, writes: writes, batch: batch, when: at, listEdits: map[string][]listEdit{},
		update: &wire.Update{
			Epoch:  entry.Epoch,
			Hash:   binary.BigEndian.Uint64(entry.Hash[:]),
			Parent: binary.BigEndian.Uint64(entry.Parent[:]),
		},
	}
}

func (t *txn) run() map[string]*wire.Result {
	if t.meta.Epoch == 1 {
		t.meta.Cluster, t.meta.Visible = t.batch.Cluster, 1
		t.changeLayout()
	}
	results := make(map[string]*wire.Result, len(t.batch.Commands))
	if t.since(2) {
		t.extendTrail()
		t.recordLineage()
		t.listOlderRepos()
		t.beginClasses()
	}
	if t.since(4) {
		t.advanceClock()
	}
	for i, cmd := range t.batch.Commands {
		t.serial = i
		results[string(cmd.Id)] = t.once(cmd)
	}
	t.losePushes()
	t.loseShards()
	for _, seq := range t.batch.Publish {
		t.publish(seq)
	}
	t.place()
	t.meta.Visible = max(t.meta.Visible, min(t.batch.Visible, t.meta.Epoch))
	t.storeChores()
	t.moveHorizons()
	t.storeChores()

	t.update.Visible, t.update.SnapshotHorizon, t.update.MapEpoch = t.meta.Visible, t.meta.SnapshotHorizon, t.meta.MapEpoch
	if len(t.update.Access)+len(t.update.Published) > 0 {
		t.meta.LastChange = t.meta.Epoch
	}
	t.put(in(tableUpdate).epoch(t.meta.Epoch), t.update)
	t.put(metaKey, t.meta)
	return results
}

// once runs a command, unless this is a retry of one that already ran.
func (t *txn) once(cmd *wire.Command) *wire.Result {
	result := &wire.Result{Epoch: t.meta.Epoch}
	k := in(tableResult).raw(cmd.Id)
	if t.get(k, result) {
		return result
	}
	if t.overtaken(cmd) {
		result.Overtaken = true
	} else if err := t.command(cmd, result); err != nil {
		result.Refusal = &wire.Refusal{Code: err.Code, Message: err.Message, Hint: err.Hint}
	}
	t.put(k, result)
	t.later(tableAtHorizon, choreDelete, k)
	return result
}

// command runs cmd. Each kind checks all that it needs before it writes anything.
func (t *txn) command(cmd *wire.Command, result *wire.Result) *api.Error {
	if refusal := t.checkHistory(cmd); refusal != nil {
		return refusal
	}
	if err := t.checkToken(cmd); err != nil {
		return err
	}
	switch kind := cmd.Kind.(type) {
	case *wire.Command_SetRepo:
		return t.setRepo(kind.SetRepo, cmd.Precondition, result)
	case *wire.Command_DeleteRepo:
		return t.deleteRepo(kind.DeleteRepo, cmd.Precondition)
	case *wire.Command_SetTeam:
		return t.setTeam(kind.SetTeam, cmd.Precondition, result)
	case *wire.Command_ChangeTeam:
		return t.changeTeam(kind.ChangeTeam, cmd.Precondition, result)
	case *wire.Command_DraftTeam:
		return t.draftTeam(kind.DraftTeam)
	case *wire.Command_AddToken:
		t.addToken(kind.AddToken)
	case *wire.Command_RevokeTokens:
		t.revokeTokens(kind.RevokeTokens, cmd.UnchangedSince, result)
	case *wire.Command_Accept:
		return t.accept(kind.Accept, cmd.UnchangedSince, result)
	case *wire.Command_MoveTree:
		return t.moveTree(kind.MoveTree)
	case *wire.Command_CommitCheckpoint:
		return t.commitCheckpoint(kind.CommitCheckpoint)
	case *wire.Command_RenewCheckpoints:
		t.renewCheckpoints(kind.RenewCheckpoints)
	case *wire.Command_MarkShardRepos:
		return t.markShardRepos(kind.MarkShardRepos, result)
	case *wire.Command_ForgetGarbage:
		t.forgetGarbage(kind.ForgetGarbage)
	case *wire.Command_ReportLostEntry:
		t.reportLostEntry(kind.ReportLostEntry)
	case *wire.Command_ReportSync:
		return t.reportSync(kind.ReportSync)
	case *wire.Command_RetireSync:
		return t.retireSync(kind.RetireSync)
	case *wire.Command_Drain:
		return t.drain(kind.Drain)
	default:
		return api.Errorf(api.CodeInvalidRequest, "Upgrade the catalogs first.", "unknown command")
	}
	return nil
}

// setVersion writes a versioned row. An empty value deletes it.
func (t *txn) setVersion(k key, value []byte) {
	old, exists := t.bytes(k)
	switch {
	case exists && binary.BigEndian.Uint64(old) < t.meta.Epoch:
		t.keepPast(k, old[stampLen:])
	case !exists && t.since(2):
		// Without this, the row's first value would seem to have held at every earlier epoch too.
		t.keepPast(k, nil)
	}
	t.set(k, key{}.epoch(t.meta.Epoch).raw(value))
	if len(value) == 0 {
		t.later(t.historyChores(k), choreBury, k)
	}
}

// keepPast records a versioned row's value before this epoch, until no snapshot can ask for it.
func (t *txn) keepPast(k key, value []byte) {
	past := in(tableHistory).raw(k).epoch(t.meta.Epoch)
	t.set(past, value)
	t.later(t.historyChores(k), choreDelete, past)
}

// historyChores returns the table whose horizon ends a versioned row's history.
func (t *txn) historyChores(k key) byte {
	if t.since(3) && (k[0] == tableMembership || k[0] == tableUserTeams) {
		return tableAtMembershipHorizon
	}
	return tableAtHorizon
}
