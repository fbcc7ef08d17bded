package state

import (
	"encoding/binary"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// A version is the epoch of a write, followed by the command's place in that entry.
// So no two writes share one, even to a name that was deleted in between.
//
// A log that is rolled back gives its epochs anew. So an entry's places begin at a number from its hash.
const (
	placeBits = 16
	// mostPlaces is more than the commands of any entry.
	mostPlaces = 1 << 10
)

func firstPlace(hash uint64) uint64 { return hash % (1<<placeBits - mostPlaces) }

func (t *txn) version() uint64 { return t.meta.Epoch<<placeBits | (t.firstPlace + uint64(t.serial)) }

func epochOf(version uint64) uint64 { return version >> placeBits }

// checkPrecondition judges a caller's If-Match or If-None-Match.
func checkPrecondition(p *wire.Precondition, name string, exists bool, version uint64) *api.Error {
	const hint = "Read it again, and decide anew what to write."
	switch {
	case p.GetAbsent() && exists:
		return api.Errorf(api.CodeChanged, hint, "%s exists", name)
	case p.GetExists() && !exists:
		return api.Errorf(api.CodeChanged, hint, "%s doesn't exist", name)
	case len(p.GetVersions()) > 0 && !slices.Contains(p.Versions, version):
		return api.Errorf(api.CodeChanged, hint, "%s has changed, and is at version %d", name, version)
	}
	return nil
}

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
		renamedOnto := c.NewName != nil && t.nameChanged(*c.NewName, since)
		countPushes := t.couldUndoPush(c)
		return renamedOnto || t.writtenAfter(c.Name, since, countPushes) || countPushes && t.refPushedAfter(c.Name, since)
	case *wire.Command_DeleteRepo:
		return t.writtenAfter(kind.DeleteRepo.Name, since, true) || t.refPushedAfter(kind.DeleteRepo.Name, since)
	case *wire.Command_SetTeam:
		return epochOf(t.teamRow(kind.SetTeam.Name).GetVersion()) > since
	case *wire.Command_ChangeTeam:
		return t.membersWrittenAfter(kind.ChangeTeam, since)
	case *wire.Command_Drain, *wire.Command_SetShape, *wire.Command_SetSpeeds:
		return t.meta.MapEpoch > since
	case *wire.Command_Accept:
		c := kind.Accept
		wouldDeleteRef := (c.TakeOver || c.DropRefs && t.HasFormat(refFateFormat)) && t.refPushedAfter(c.Name, since) && t.dropsRefs(t.repoNamed(c.Name), c)
		return t.wouldChange(c) && (wouldDeleteRef || t.writtenAfter(c.Name, since, true))
	}
	return false
}

// writtenAfter is the one check of order for a repository's name. Every write that is answered
// with 200 or 404 leaves its stamp on the name, on the settings' version, or on Repo.Pushed.
// A ref's name and settings are also its parent's. Pushes to its parent and its siblings don't concern it.
func (t *txn) writtenAfter(name string, since uint64, countPushes bool) bool {
	if parent, ref := api.SplitLongName(name); ref != "" && t.writtenAfter(parent, since, false) {
		return true
	}
	repo := t.repoNamed(name)
	return t.nameChanged(name, since) || epochOf(repo.GetVersion()) > since || countPushes && repo.GetPushed() > since
}

// refPushedAfter reports whether any ref of a repository was pushed to after an epoch.
func (t *txn) refPushedAfter(name string, since uint64) bool {
	return t.refTotals(t.repoID(name)).Pushed > since
}

// couldUndoPush reports whether a change could show a later push to readers who were never meant
// to see it, move it to another name or source, or delete it. Any other change, such as a removal, never waits for pushes.
func (t *txn) couldUndoPush(c *wire.SetRepo) bool {
	repo := t.repoNamed(c.Name)
	if repo == nil {
		return false
	}
	moves := c.NewName != nil || c.Source != nil && (*c.Source != repo.Source || changesSource(repo, c))
	return addsReaders(repo, c) || moves || c.DropRefs && t.HasFormat(refFateFormat)
}

// wouldChange is false for a push that can only be refused or taken as a repeat. That needn't go
// round again, which in a stream of other pushes it might do without end.
func (t *txn) wouldChange(c *wire.Accept) bool {
	repo := t.repoNamed(c.Name)
	if c.Repeat || !followsLast(c, repo.GetAcknowledged()) {
		return isAcknowledged(repo, c.Commit) && (changesSource(repo, c) || t.dropsRefs(repo, c) && !dropsRefsAgain(repo, c))
	}
	return true
}

// refuseAbsent answers a write to a name that no repository has. It stamps the name, so that no earlier write creates it afterwards.
func (t *txn) refuseAbsent(name string) *api.Error {
	t.setVersion(t.keyOfName(name), nil)
	return errAbsent(name)
}

func errAbsent(name string) *api.Error {
	if _, ref := api.SplitLongName(name); ref != "" {
		return ErrNoRef(name)
	}
	return api.Errorf(api.CodeNotFound, "Check the name, or create the repository first.", "no repository %s", name)
}

// nameChanged reports whether a name may have been given, freed or found absent after an epoch.
func (t *txn) nameChanged(name string, since uint64) bool {
	stamped, ok := t.bytes(t.keyOfName(name))
	if !ok {
		return since < t.meta.SnapshotHorizon // The row of a freed name goes at the horizon.
	}
	return binary.BigEndian.Uint64(stamped) > since
}
