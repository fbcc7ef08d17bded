package state

import (
	"cmp"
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
	pushes *pushes
	floors map[uint32]uint64
	// stored is the database without the entry's writes.
	stored pebble.Reader
	writes *pebble.Batch
	// unread, if not nil, holds writes that the entry won't read back. Any other write of the same row overrides one.
	unread    *pebble.Batch
	batch     *wire.Batch
	when      time.Time
	update    *wire.Update
	listEdits map[string][]listEdit
	// mirrorEdits are for State.mirrors, once the entry is stored.
	mirrorEdits []mirrorEdit
	// chores counts the entry's chores. queued holds those that are yet to be stored, by table.
	chores uint32
	queued map[byte][]byte
	// maxStep returns about how many chores, pushes or updates of a table this entry may pass.
	maxStep func(table byte) int
	// preparesLargeSteps says that shards prepare for large steps as the log tells them to. Only run sets it.
	preparesLargeSteps bool
	// listRowsAdded counts the entry's new reader lists and their readers.
	listRowsAdded int
	// serial counts the commands before the one that is running.
	serial int
	// firstPlace is the place of the entry's first command, within a version.
	firstPlace uint64
	// before is the position and counters that the entry found.
	before *wire.Meta
	// hashes holds what hashBefore has found. An entry's commands were made at only a few epochs.
	hashes map[uint64]uint64
}

func (s *State) begin(entry log.Entry, batch *wire.Batch, at time.Time) *txn {
	m := s.newest.Load().moment
	before := m.meta
	m.catchingUp = false
	m.meta = proto.CloneOf(m.meta)
	if isRaised := m.meta.Format != 0 && m.meta.Format < 6 && batch.Format >= 6; isRaised {
		m.meta.SignedCursorsFrom = entry.Epoch
	}
	m.meta.Format, m.meta.Epoch, m.meta.Hash, m.meta.Leader = batch.Format, entry.Epoch, entry.Hash[:], batch.Leader
	m.meta.ExportPins = batch.ExportPins
	writes := s.db.NewIndexedBatch()
	t := &txn{
		View:   View{moment: m, rows: rows{from: writes, known: make(map[string]knownRow, usualRows)}, table: s.table, lists: s.lists, mirrors: s.mirrors},
		queued: map[byte][]byte{},
		before: before, firstPlace: firstPlace(shortHash(m.meta)), hashes: map[uint64]uint64{},
		pushes: &s.pushes, floors: s.floors, stored: s.db, writes: writes, batch: batch, when: at, listEdits: map[string][]listEdit{},
		update: &wire.Update{
			Epoch:  entry.Epoch,
			Hash:   binary.BigEndian.Uint64(entry.Hash[:]),
			Parent: binary.BigEndian.Uint64(entry.Parent[:]),
		},
	}
	t.maxStep = t.stepByOwnWork
	return t
}

// run applies the entry, and returns the results of its commands.
func (t *txn) run() map[string]*wire.Result {
	t.preparesLargeSteps = true
	t.found()
	t.extendTrail()
	t.recordLineage()
	t.advanceClock()
	results := t.runCommands(t.judge)
	t.recordProgress()
	t.endRefilings() // After that, so that a push which waited for one is published in a later entry.
	t.place()
	t.keepRooms()
	t.advanceSplits()
	t.storeChores()
	t.moveHorizons()
	t.finish()
	return results
}

// found begins the cluster, if this is its first entry.
func (t *txn) found() {
	if t.meta.Epoch == 1 {
		t.meta.Cluster, t.meta.Visible = t.batch.Cluster, 1
		t.changeLayout()
	}
}

// recordProgress takes the leader's findings on how far the shards have got.
func (t *txn) recordProgress() {
	t.losePushes()
	t.loseShards()
	for _, seq := range t.batch.Publish {
		t.publish(seq)
	}
	t.meta.Visible = max(t.meta.Visible, min(t.batch.Visible, t.meta.Epoch))
}

// finish writes the rows that sum the entry up.
func (t *txn) finish() {
	t.storeChores()
	t.update.Visible, t.update.SnapshotHorizon, t.update.MapEpoch = t.meta.Visible, t.meta.SnapshotHorizon, t.meta.MapEpoch
	if len(t.update.Access)+len(t.update.Published) > 0 {
		t.meta.LastChange = t.meta.Epoch
	}
	t.put(in(tableUpdate).epoch(t.meta.Epoch), t.update)
	t.put(metaKey, t.meta)
}

// runCommands has each command judged, unless it is a retry of one that already was.
func (t *txn) runCommands(judge func(*wire.Command, *wire.Result) *api.Error) map[string]*wire.Result {
	results := make(map[string]*wire.Result, len(t.batch.Commands))
	takeRowsOfNext := t.readAhead()
	for i, cmd := range t.batch.Commands {
		takeRowsOfNext()
		t.serial = i
		results[string(cmd.Id)] = t.runCommand(cmd, judge)
	}
	return results
}

func resultKey(command []byte) key { return in(tableResult).raw(command) }

func (t *txn) runCommand(cmd *wire.Command, judge func(*wire.Command, *wire.Result) *api.Error) *wire.Result {
	result, k := &wire.Result{Epoch: t.meta.Epoch}, resultKey(cmd.Id)
	if t.get(k, result) {
		return result
	}
	if err := judge(cmd, result); err != nil {
		result.Refusal = &wire.Refusal{Code: err.Code, Message: err.Message, Hint: err.Hint}
	}
	t.put(k, result)
	t.later(tableAtHorizon, choreDelete, k)
	return result
}

// judge drops a command, refuses it or runs it.
func (t *txn) judge(cmd *wire.Command, result *wire.Result) *api.Error {
	result.Overtaken = t.overtaken(cmd)
	if result.Overtaken {
		return nil
	}
	if err := cmp.Or(t.checkHistory(cmd), t.checkToken(cmd), t.checkOrigin(cmd), t.checkPass(cmd)); err != nil {
		return err
	}
	return t.command(cmd, result)
}

// command runs cmd. Each kind checks all that it needs before it writes anything.
func (t *txn) command(cmd *wire.Command, result *wire.Result) *api.Error {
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
		return t.draftRoster(kind.DraftTeam)
	case *wire.Command_AddToken:
		return t.admitToken(kind.AddToken)
	case *wire.Command_RevokeTokens:
		t.revokeTokens(kind.RevokeTokens, cmd.UnchangedSince, result)
	case *wire.Command_Accept:
		return t.acceptAndConfirm(cmd, result)
	case *wire.Command_MoveTree:
		return t.moveTree(kind.MoveTree)
	case *wire.Command_CommitCheckpoint:
		return t.commitCheckpoint(kind.CommitCheckpoint)
	case *wire.Command_RenewCheckpoints:
		t.renewCheckpoints(kind.RenewCheckpoints)
	case *wire.Command_MarkShardRepos:
		return t.markShardRepos(kind.MarkShardRepos, result)
	case *wire.Command_ReplaceKept:
		return t.replaceKept(kind.ReplaceKept)
	case *wire.Command_ForgetGarbage:
		t.forgetGarbage(kind.ForgetGarbage)
	case *wire.Command_ReportLostEntry:
		t.reportLostEntry(kind.ReportLostEntry)
	case *wire.Command_ReportSync:
		return t.reportSync(kind.ReportSync)
	case *wire.Command_RetireSync:
		return t.retireSync(kind.RetireSync)
	case *wire.Command_BeginPass:
		return t.beginPass(kind.BeginPass, result)
	case *wire.Command_FinishPass:
		t.finishPass()
	case *wire.Command_ResetPermissions:
		return t.resetPermissions(result)
	case *wire.Command_SetShape:
		return t.setShape(kind.SetShape)
	case *wire.Command_FinishUpgrade: // Its entry is in the new format.
	case *wire.Command_SetSpeeds:
		t.setSpeeds(kind.SetSpeeds)
	case *wire.Command_Drain:
		return t.drain(kind.Drain)
	default:
		return errUnknownCommand()
	}
	return nil
}

func errUnknownCommand() *api.Error {
	return api.Errorf(api.CodeInvalidRequest, "Upgrade the catalogs first.", "unknown command")
}

// setVersion writes a versioned row. An empty value deletes it.
func (t *txn) setVersion(k key, value []byte) {
	old, exists := t.bytes(k)
	switch {
	case exists && binary.BigEndian.Uint64(old) < t.meta.Epoch:
		t.keepPast(k, old[stampLen:])
	case !exists:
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
	if k[0] == tableRepo && t.HasFormat(6) {
		value = withoutReaders(value) // Each push would keep two copies. Past rights go by the Word.
	}
	past := in(tableHistory).raw(k).epoch(t.meta.Epoch)
	t.set(past, value)
	t.later(t.historyChores(k), choreDelete, past)
}

// historyChores returns the table whose horizon ends a versioned row's history.
func (t *txn) historyChores(k key) byte {
	if k[0] == tableMembership {
		return tableAtMembershipHorizon
	}
	return tableAtHorizon
}
