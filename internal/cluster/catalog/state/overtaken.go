package state

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/origins"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/wire"
)

// overtaken reports whether a command's target was written after cmd.UnchangedSince.
//
// The danger is a caller who gives up on this command and then makes another write, which this one
// would undo. The gateway read UnchangedSince and then saw the caller still waiting, so any such
// write has a later epoch. If the caller hasn't given up after all, the gateway sends the command
// again.
func (t *txn) overtaken(cmd *wire.Command) bool {
	since := cmd.UnchangedSince
	if since == 0 {
		return false
	}
	switch kind := cmd.Kind.(type) {
	case *wire.Command_SetRepo:
		c := kind.SetRepo
		renamedOnto := c.NewName != nil && t.repos.NameChanged(*c.NewName, since)
		countPushes := t.couldUndoPush(c)
		return renamedOnto || t.repos.WrittenAfter(c.Name, since, countPushes) || countPushes && t.repos.RefPushedAfter(c.Name, since)
	case *wire.Command_DeleteRepo:
		return t.repos.WrittenAfter(kind.DeleteRepo.Name, since, true) || t.repos.RefPushedAfter(kind.DeleteRepo.Name, since)
	case *wire.Command_SetWait:
		return t.repos.WrittenAfter(kind.SetWait.Name, since, true)
	case *wire.Command_SetTeam:
		return fold.EpochOf(t.identity.TeamRow(kind.SetTeam.Name).GetVersion()) > since
	case *wire.Command_ChangeTeam:
		return t.identity.MembersWrittenAfter(kind.ChangeTeam, since)
	case *wire.Command_Drain, *wire.Command_SetShape, *wire.Command_SetSpeeds:
		return t.meta.MapEpoch > since
	case *wire.Command_Accept:
		c := kind.Accept
		wouldDeleteRef := (c.TakeOver || c.DropRefs && t.meta.HasFormat(origins.RefFateFormat)) && t.repos.RefPushedAfter(c.Name, since) && t.origins.DropsRefs(t.repos.Named(c.Name), c)
		return t.wouldChange(c) && (wouldDeleteRef || t.repos.WrittenAfter(c.Name, since, true))
	}
	return false
}

// couldUndoPush reports whether a change could show a later push to readers who were never meant
// to see it, move it to another name or source, or delete it. Any other change, such as a removal, never waits for pushes.
func (t *txn) couldUndoPush(c *wire.SetRepo) bool {
	repo := t.repos.Named(c.Name)
	if repo == nil {
		return false
	}
	moves := c.NewName != nil || c.Source != nil && (*c.Source != repo.Source || origins.ChangesSource(repo, c))
	return repos.AddsReaders(repo, c) || repos.OpensHistory(repo, c) || moves || c.DropRefs && t.meta.HasFormat(origins.RefFateFormat)
}

// wouldChange is false for a push that can only be refused or taken as a repeat. Such a push needn't be sent again. In
// a stream of other pushes, it might otherwise be overtaken for ever.
func (t *txn) wouldChange(c *wire.Accept) bool {
	repo := t.repos.Named(c.Name)
	if c.Repeat || !repos.FollowsLast(c, repo.GetAcknowledged()) {
		return repos.IsAcknowledged(repo, c.Commit) && (origins.ChangesSource(repo, c) || t.origins.DropsRefs(repo, c) && !origins.DropsRefsAgain(repo, c))
	}
	return true
}
