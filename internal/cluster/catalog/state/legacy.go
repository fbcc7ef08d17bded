package state

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// legacy applies an entry of formats 1 to 4, to the very rows that its own release made of it.
//
// Most rules have never changed, so it calls today's wherever it can. Where one has, it has a
// method of the same name, or takes back what today's wrote beyond the old rule. Today's
// methods never call these. TestRandomOldLogsFoldAsTheyDid holds the result to what release d26cf91 folded.
// If a change to today's rules fails that test, move the old rule here.
type legacy struct {
	*txn
	// stored has the rows as the entry found them.
	stored pebble.Reader
}

func (l legacy) since(format uint32) bool { return l.batch.Format >= format }

func (l legacy) run() map[string]*wire.Result {
	l.found()
	if l.since(2) {
		l.extendTrail()
		l.recordLineage()
		l.listOlderRepos()
		l.beginClasses()
	}
	if !l.since(4) {
		return l.runBeforeFormat4()
	}
	l.advanceClock()
	results := l.runCommands(l.judge)
	l.recordProgress()
	l.txn.place()
	l.storeChores()
	l.txn.moveHorizons()
	l.finish()
	return results
}

func (l legacy) runBeforeFormat4() map[string]*wire.Result {
	l.firstPlace, l.update.Writer, l.meta.EarlierGenerations = 0, 0, nil
	results := l.runCommands(l.judge)
	l.recordProgress()
	l.undateDamage()
	l.place()
	l.storeChores()
	l.moveHorizons()
	l.finish()
	l.leaveOut(tableFormerName)
	if !l.since(2) {
		l.leaveOut(tableAudience)
		l.leaveOut(tableGarbage)
	}
	return results
}

// written yields, in order, the rows of a table that the entry has set so far.
func (l legacy) written(table byte) iter.Seq2[key, []byte] {
	return func(yield func(key, []byte) bool) {
		var keys []string
		for k, row := range l.known {
			if k[0] == table && row.written && row.exists {
				keys = append(keys, k)
			}
		}
		slices.Sort(keys)
		for _, k := range keys {
			if !yield(key(k), l.known[k].value) {
				return
			}
		}
	}
}

// leaveOut keeps the entry's writes to a table that its format lacked from being stored.
func (l legacy) leaveOut(table byte) {
	maps.DeleteFunc(l.known, func(k string, _ knownRow) bool { return k[0] == table })
}

func (l legacy) judge(cmd *wire.Command, result *wire.Result) *api.Error {
	result.Overtaken = l.overtaken(cmd)
	if result.Overtaken {
		return nil
	}
	if err := cmp.Or(l.checkHistory(cmd), l.checkToken(cmd)); err != nil {
		return err
	}
	switch kind := cmd.Kind.(type) {
	case *wire.Command_SetTeam:
		return l.setTeam(kind.SetTeam, cmd.Precondition, result)
	case *wire.Command_ChangeTeam:
		return l.changeTeam(kind.ChangeTeam, cmd.Precondition, result)
	case *wire.Command_DraftTeam:
		return l.draftTeam(kind.DraftTeam)
	}
	if l.since(4) {
		return l.command(cmd, result)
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
		return l.commitCheckpoint(kind.CommitCheckpoint)
	}
	err := l.command(cmd, result)
	result.TokensEnded = 0
	if token := cmd.GetAddToken(); token != nil && !l.since(2) {
		token.Epoch = 0
		l.put(tokenKeys(token)[0], token)
	}
	return err
}

func (l legacy) commitCheckpoint(c *wire.CommitCheckpoint) *api.Error {
	kept, err := l.CheckpointsAfter(c)
	if err != nil {
		return err
	}
	if !l.since(3) && !c.Mended && c.Checkpoint.Epoch < l.meta.GenerationStart {
		return errStale("checkpoint")
	}
	dropped := l.Checkpoints(c.Shard)[len(kept.List)-1:]
	if err := l.txn.commitCheckpoint(c); err != nil || l.since(2) {
		return err
	}
	// In format 1 a hold didn't pass from one checkpoint to the next.
	row := l.checkpointsRow(c.Shard)
	parts := slices.Sorted(row.List[0].Parts())
	for _, old := range dropped {
		for part := range old.Parts() {
			if _, isShared := slices.BinarySearch(parts, part); isShared {
				l.hold(holdsOn(part), &wire.Hold{})
				l.later(tableAtHorizon, choreRelease, holdsOn(part))
			}
		}
	}
	row.List[0].LastRepo = 0
	l.put(checkpointKey(c.Shard), row)
	return nil
}

// undateDamage takes back the fields that format 4 added.
func (l legacy) undateDamage() {
	for k, value := range l.written(tableDamage) {
		row := &wire.Damage{}
		l.decode(value, row)
		row.MarkedEpoch, row.FirstLost = 0, 0
		l.put(k, row)
	}
}

// place doesn't drain the new processes of a drained machine.
func (l legacy) place() {
	before := l.layout.Nodes
	l.txn.place()
	for _, node := range l.batch.Nodes {
		wasDrained := slices.ContainsFunc(before, func(known *wire.Node) bool {
			return known.Draining && known.Machine == node.Machine && known.Name == node.Name
		})
		if node.Draining && !wasDrained {
			node.Draining = false
			l.put(nodeKey(node.Name), node)
			l.changeLayout()
		}
	}
}

// beginClasses records from which epochs searches knew symbol:, and ranked by class.
func (l legacy) beginClasses() {
	m := l.meta
	if l.since(4) && l.before.Format < 4 && m.KindsFrom != 0 {
		m.KindsFrom, m.LastChange = 0, m.Epoch
	}
	if m.ClassesFrom == 0 {
		done := l.refinePopularity()
		if done && (m.Epoch == 1 || l.batch.Reindexed) {
			m.ClassesFrom, m.LastChange = m.Epoch, m.Epoch
		}
	}
	if m.KindsFrom == 0 && m.ClassesFrom != 0 && l.batch.HasKinds {
		m.KindsFrom, m.LastChange = m.Epoch, m.Epoch
	}
}

// listOlderRepos goes on listing the repositories that format 1 made, which had no such table.
func (l legacy) listOlderRepos() {
	if l.meta.AudiencesFrom != 0 {
		return
	}
	listed := 0
	for k, value := range l.between(in(tableWord).id(l.meta.AudiencesThrough).end(), in(tableWord).end()) {
		if listed == convertedPerEntry {
			return
		}
		l.meta.AudiencesThrough = readID(k[1:])
		l.moveAudience(&wire.Repo{Id: l.meta.AudiencesThrough}, 0, access.Word(readID(value)))
		listed++
	}
	l.meta.AudiencesFrom = l.meta.Epoch
}

// holdsUpdates is the proof for format 1, which has no trail. Its entries each
// wrote an update, and deleted those that the log floor had passed.
func (r *rows) holdsUpdates(meta *wire.Meta) bool {
	next := meta.LogFloor + 1
	for k := range r.between(in(tableUpdate), in(tableUpdate).end()) {
		if !bytes.Equal(k, in(tableUpdate).epoch(next)) {
			return false
		}
		next++
	}
	return next == meta.Epoch+1
}
