package state

import (
	"bytes"
	"cmp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// legacy applies an entry of formats 1 to 4, to the very rows that its own release made of it.
//
// Most rules have never changed, so it calls today's wherever it can. Where one has, it has a
// method of the same name, or takes back what today's wrote beyond the old rule. Today's
// methods never call these. TestRandomOldLogsFoldAsTheyDid holds the result to what release d26cf91 folded.
// If a change to today's rules fails that test, move the old rule here.
type legacy struct {
	txn *txn
	// These three are the txn's.
	entry *fold.Entry
	rows  *rows.Writer
	meta  *wire.Meta
}

func (l legacy) since(format uint32) bool { return l.entry.Batch.Format >= format }

func (l legacy) run() map[string]*wire.Result {
	l.txn.found()
	if l.since(2) {
		l.txn.extendTrail()
		l.txn.lineage.Record()
		l.txn.placement.FollowRecovery()
		l.txn.audiences.ListOlderRepos()
		l.beginClasses()
	}
	if !l.since(4) {
		return l.runBeforeFormat4()
	}
	l.entry.AdvanceClock()
	results := l.txn.runCommands(l.judge)
	l.txn.recordProgress()
	l.txn.placement.Record()
	l.storeChores()
	l.txn.moveHorizons()
	l.txn.finish()
	return results
}

func (l legacy) runBeforeFormat4() map[string]*wire.Result {
	l.entry.FirstPlace, l.entry.Update.Writer, l.meta.EarlierGenerations = 0, 0, nil
	results := l.txn.runCommands(l.judge)
	l.txn.recordProgress()
	l.txn.damage.Undate()
	l.txn.placement.RecordBeforeFormat4()
	l.storeChores()
	l.moveHorizons()
	l.txn.finish()
	l.rows.LeaveOut(rows.TableFormerName)
	if !l.since(2) {
		l.rows.LeaveOut(rows.TableAudience)
		l.rows.LeaveOut(rows.TableGarbage)
	}
	return results
}

func (l legacy) judge(cmd *wire.Command, result *wire.Result) *api.Error {
	result.Overtaken = l.overtaken(cmd)
	if result.Overtaken {
		return nil
	}
	if err := cmp.Or(l.txn.lineage.Check(cmd), l.txn.checkToken(cmd)); err != nil {
		return err
	}
	switch kind := cmd.Kind.(type) {
	case *wire.Command_SetTeam:
		return identity.LegacyTxn{Txn: l.txn.identity}.SetTeam(kind.SetTeam, cmd.Precondition, result)
	case *wire.Command_ChangeTeam:
		return identity.LegacyTxn{Txn: l.txn.identity}.ChangeTeam(kind.ChangeTeam, cmd.Precondition, result)
	case *wire.Command_DraftTeam:
		return identity.LegacyTxn{Txn: l.txn.identity}.DraftRoster(kind.DraftTeam)
	}
	if l.since(4) {
		return l.txn.command(cmd, result)
	}
	return l.commandBeforeFormat4(cmd, result)
}

func (l legacy) commandBeforeFormat4(cmd *wire.Command, result *wire.Result) *api.Error {
	switch kind := cmd.Kind.(type) {
	case *wire.Command_SetRepo:
		return l.setRepo(kind.SetRepo, cmd.Precondition, result)
	case *wire.Command_DeleteRepo:
		return l.deleteRepo(kind.DeleteRepo, cmd.Precondition)
	case *wire.Command_Accept:
		return l.accept(kind.Accept, result)
	case *wire.Command_CommitCheckpoint:
		return l.txn.checkpoints.CommitBeforeFormat4(kind.CommitCheckpoint)
	}
	err := l.txn.command(cmd, result)
	result.TokensEnded = 0
	if token := cmd.GetAddToken(); token != nil && !l.since(2) {
		l.txn.identity.UndateToken(token)
	}
	return err
}

// beginClasses records from which epochs searches knew symbol:, and ranked by class.
func (l legacy) beginClasses() {
	m := l.meta
	if l.since(4) && l.entry.Before.Format < 4 && m.KindsFrom != 0 {
		m.KindsFrom, m.LastChange = 0, m.Epoch
	}
	if m.ClassesFrom == 0 {
		done := l.txn.audiences.RefinePopularity()
		if done && (m.Epoch == 1 || l.entry.Batch.Reindexed) {
			m.ClassesFrom, m.LastChange = m.Epoch, m.Epoch
		}
	}
	if m.KindsFrom == 0 && m.ClassesFrom != 0 && l.entry.Batch.HasKinds {
		m.KindsFrom, m.LastChange = m.Epoch, m.Epoch
	}
}

// holdsUpdates is the proof for format 1, which has no trail. Its entries each
// wrote an update, and deleted those that the log floor had passed.
func holdsUpdates(r *rows.Reader, meta *wire.Meta) bool {
	next := meta.LogFloor + 1
	for k := range r.Between(rows.In(rows.TableUpdate), rows.In(rows.TableUpdate).End()) {
		if !bytes.Equal(k, rows.In(rows.TableUpdate).Epoch(next)) {
			return false
		}
		next++
	}
	return next == meta.Epoch+1
}
