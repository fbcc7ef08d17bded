package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/cluster/catalog/state/checkpoints"
	"github.com/spur-search/spur/internal/cluster/catalog/state/damage"
	"github.com/spur-search/spur/internal/cluster/catalog/state/embargo"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/lineage"
	"github.com/spur-search/spur/internal/cluster/catalog/state/objects"
	"github.com/spur-search/spur/internal/cluster/catalog/state/origins"
	"github.com/spur-search/spur/internal/cluster/catalog/state/placement"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/readerlists"
	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/cluster/catalog/state/syncs"
	"github.com/spur-search/spur/internal/cluster/catalog/state/watches"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// txn applies one entry. Each package changes its own tables, and txn's methods are the commands and steps that span
// several packages. All of them read the entry's writes, which no other reader sees until it ends.
type txn struct {
	entry *fold.Entry
	// rows and meta are the entry's.
	rows *rows.Writer
	meta *wire.Meta
	// pushes is read here, and changed through queue.
	pushes *pushqueue.Queue
	spread sharding.Spread

	lineage     *lineage.Txn
	identity    *identity.Txn
	lists       *readerlists.Txn
	repos       *repos.Txn
	origins     origins.View
	queue       *pushqueue.Txn
	objects     *objects.Txn
	checkpoints *checkpoints.Txn
	damage      *damage.Txn
	placement   *placement.Txn
	refilings   *refiling.Txn
	embargoes   *embargo.Txn
	audiences   *audiences.Txn
	syncs       *syncs.Txn
	watches     *watches.Txn
}

// begin returns the txn of the next entry. The caller must close its rows.
func (s *State) begin(logged log.Entry, batch *wire.Batch, at time.Time) *txn {
	last := s.newest.Load()
	entry := fold.Begin(s.db, last.meta, logged, batch, at)
	if isRaised := last.meta.Format != 0 && last.meta.Format < 6 && batch.Format >= 6; isRaised {
		entry.Meta.SignedCursorsFrom = logged.Epoch
	}
	entry.Meta.ExportPins = batch.ExportPins

	t := &txn{entry: entry, rows: entry.Rows, meta: entry.Meta, pushes: s.pushes, spread: last.spread}
	t.lineage = lineage.NewTxn(entry, s.table)
	t.lists = readerlists.NewTxn(entry, s.lists)
	t.repos = repos.NewTxn(entry, last.changes)
	t.origins = origins.NewView(entry.Meta, &t.repos.View)
	t.queue = pushqueue.NewTxn(entry, s.pushes)
	t.objects = objects.NewTxn(entry, &t.repos.View)
	t.checkpoints = checkpoints.NewTxn(entry, &last.backlog, t.objects, s.floors)
	t.damage = damage.NewTxn(entry, last.damage, &t.repos.View, t.objects, t.checkpoints, s.pushes)
	t.placement = placement.NewTxn(entry, last.layout, &t.damage.View, t.checkpoints)
	t.refilings = refiling.NewTxn(entry, last.refilings, s.table, &t.repos.View, &t.lists.View, &t.damage.View, s.pushes)
	teams := identity.NewView(&entry.Rows.Reader, entry.Meta, time.Time{}, nil)
	t.embargoes = embargo.NewTxn(entry, last.embargoes, s.table, &teams, t.lists, t.refilings, s.pushes)
	t.identity = identity.NewTxn(entry, t.embargoes)
	t.watches = watches.NewTxn(entry, t.identity)
	t.audiences = audiences.NewTxn(entry, t.repos, t.lists, &t.embargoes.View)
	t.syncs = syncs.NewTxn(entry, &t.repos.View)
	return t
}

// moment returns what the entry leaves in memory. State.issue completes it.
func (t *txn) moment() moment {
	return moment{
		meta: t.meta, layout: t.placement.Map(), changes: t.repos.Changes(), catchingUp: t.entry.CatchingUp,
		embargoes: t.embargoes.Index(), refilings: t.refilings.Index(), damage: t.damage.Index(), spread: t.spread,
	}
}

// run applies the entry, and returns the results of its commands.
func (t *txn) run() map[string]*wire.Result {
	t.entry.PreparesLargeSteps = true
	t.found()
	t.extendTrail()
	t.lineage.Record()
	t.placement.FollowRecovery()
	t.entry.AdvanceClock()
	results := t.runCommands(t.judge)
	t.recordProgress()
	t.refilings.EndReady() // After that, so that a push which waited for one is published in a later entry.
	t.placement.Record()
	t.placement.KeepRooms()
	t.placement.AdvanceSplits()
	t.rows.StoreChores()
	t.moveHorizons()
	t.finish()
	return results
}

// found begins the cluster, if this is its first entry.
func (t *txn) found() {
	if t.meta.Epoch == 1 {
		t.meta.Cluster, t.meta.Visible = t.entry.Batch.Cluster, 1
		t.placement.Reload()
	}
}

// recordProgress takes the leader's findings on how far the shards have got.
func (t *txn) recordProgress() {
	t.damage.LosePushes()
	t.checkpoints.LoseShards()
	for _, seq := range t.entry.Batch.Publish {
		t.publish(seq)
	}
	t.meta.Visible = max(t.meta.Visible, min(t.entry.Batch.Visible, t.meta.Epoch))
}

// finish writes the rows that sum the entry up.
func (t *txn) finish() {
	t.rows.StoreChores()
	t.entry.Update.Visible, t.entry.Update.SnapshotHorizon, t.entry.Update.MapEpoch = t.meta.Visible, t.meta.SnapshotHorizon, t.meta.MapEpoch
	if len(t.entry.Update.Access)+len(t.entry.Update.Published) > 0 {
		t.meta.LastChange = t.meta.Epoch
	}
	t.rows.Put(rows.In(rows.TableUpdate).Epoch(t.meta.Epoch), t.entry.Update)
	t.rows.Put(metaKey, t.meta)
}

// runCommands has each command judged. A retry of a command that was already judged gets the stored result.
func (t *txn) runCommands(judge func(*wire.Command, *wire.Result) *api.Error) map[string]*wire.Result {
	results := make(map[string]*wire.Result, len(t.entry.Batch.Commands))
	takeRowsOfNext := t.readAhead()
	for i, cmd := range t.entry.Batch.Commands {
		takeRowsOfNext()
		t.entry.Serial = i
		results[string(cmd.Id)] = t.runCommand(cmd, judge)
	}
	takeRowsOfNext()
	return results
}

func resultKey(command []byte) rows.Key { return rows.In(rows.TableResult).Raw(command) }

func (t *txn) runCommand(cmd *wire.Command, judge func(*wire.Command, *wire.Result) *api.Error) *wire.Result {
	result, k := &wire.Result{Epoch: t.meta.Epoch}, resultKey(cmd.Id)
	if t.rows.Get(k, result) {
		return result
	}
	if err := judge(cmd, result); err != nil {
		result.Refusal = &wire.Refusal{Code: err.Code, Message: err.Message, Hint: err.Hint}
	}
	t.rows.Put(k, result)
	t.rows.Later(rows.TableAtHorizon, rows.ChoreDelete, k)
	return result
}

// judge drops a command, refuses it or runs it.
func (t *txn) judge(cmd *wire.Command, result *wire.Result) *api.Error {
	result.Overtaken = t.overtaken(cmd)
	if result.Overtaken {
		return nil
	}
	t.keepTrust(cmd)
	if err := cmp.Or(t.lineage.Check(cmd), t.checkToken(cmd), t.origins.CheckOrigin(cmd), t.identity.CheckPass(cmd)); err != nil {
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
		return t.identity.SetTeam(kind.SetTeam, cmd.Precondition, result)
	case *wire.Command_ChangeTeam:
		return t.identity.ChangeTeam(kind.ChangeTeam, cmd.Precondition, result)
	case *wire.Command_DraftTeam:
		return t.identity.DraftRoster(kind.DraftTeam)
	case *wire.Command_AddToken:
		return t.identity.AddToken(kind.AddToken)
	case *wire.Command_RevokeTokens:
		t.identity.RevokeTokens(kind.RevokeTokens, cmd.UnchangedSince, result)
		t.watches.EndFeeds(kind.RevokeTokens, cmd.UnchangedSince)
	case *wire.Command_AddWatch:
		return t.watches.Add(kind.AddWatch)
	case *wire.Command_DeleteWatch:
		return t.watches.Delete(kind.DeleteWatch)
	case *wire.Command_Accept:
		return t.acceptAndConfirm(cmd, result)
	case *wire.Command_MoveTree:
		return t.moveTree(kind.MoveTree)
	case *wire.Command_CommitCheckpoint:
		return t.takeCheckpoint(kind.CommitCheckpoint)
	case *wire.Command_RenewCheckpoints:
		t.checkpoints.Renew(kind.RenewCheckpoints)
	case *wire.Command_MarkShardRepos:
		return t.damage.MarkShardRepos(kind.MarkShardRepos, result)
	case *wire.Command_ReplaceKept:
		return t.damage.ReplaceKept(kind.ReplaceKept)
	case *wire.Command_ForgetGarbage:
		t.objects.ForgetGarbage(kind.ForgetGarbage)
	case *wire.Command_ReportLostEntry:
		t.lineage.ReportLostEntry(kind.ReportLostEntry)
	case *wire.Command_ReportSync:
		return t.syncs.Report(kind.ReportSync)
	case *wire.Command_RetireSync:
		return t.syncs.Retire(kind.RetireSync)
	case *wire.Command_SetWait:
		return t.syncs.SetWait(kind.SetWait)
	case *wire.Command_BeginPass:
		return t.identity.BeginPass(kind.BeginPass, result)
	case *wire.Command_FinishPass:
		t.identity.FinishPass(cmd.Pass)
	case *wire.Command_ResetPermissions:
		return t.identity.ResetPermissions(kind.ResetPermissions, result)
	case *wire.Command_SetShape:
		return t.placement.SetShape(kind.SetShape)
	case *wire.Command_FinishUpgrade: // Its entry is in the new format.
	case *wire.Command_SetSpeeds:
		t.placement.SetSpeeds(kind.SetSpeeds)
	case *wire.Command_SpreadBlob:
		return t.spreadBlob(kind.SpreadBlob)
	case *wire.Command_Drain:
		return t.placement.Drain(kind.Drain)
	case *wire.Command_HoldMoves:
		return t.placement.HoldMoves(kind.HoldMoves)
	default:
		return fold.ErrUnknownCommand()
	}
	return nil
}

// takeCheckpoint commits a checkpoint. If its shard was salvaged, the bundles that the shard went on without are kept.
func (t *txn) takeCheckpoint(c *wire.CommitCheckpoint) *api.Error {
	if err := t.checkpoints.Commit(c); err != nil {
		return err
	}
	if c.Salvaged && t.meta.HasFormat(6) {
		t.damage.KeepBundlesOf(c.GetShard())
	}
	return nil
}

// checkToken judges a command by its token as it lands. A body may take long to arrive, and
// meanwhile the token may have ended, or the repository gone to another owner.
func (t *txn) checkToken(cmd *wire.Command) *api.Error {
	if len(cmd.ByToken) == 0 {
		return nil
	}
	token := t.identity.LiveToken(cmd.ByToken)
	if token == nil {
		return identity.ErrNoToken()
	}
	accept := cmd.GetAccept()
	if accept == nil {
		return nil // Any other command finds its target by the name that the gateway has checked.
	}
	repo := t.repos.At(accept.Repo, rows.Now)
	if repo != nil && !slices.Contains(token.PushOwners, repos.OwnerOf(repo.Name)) {
		return api.Errorf(api.CodeForbidden, "Ask the admin where it is now.", "%s has moved to an owner that this token can't push to", accept.Name)
	}
	return nil
}
