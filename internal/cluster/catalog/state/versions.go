package state

import (
	"encoding/binary"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// A version is the epoch of a write, followed by the command's place in that entry.
// So no two writes share one, even to a name that was deleted in between.
const placeBits = 16

func (t *txn) version() uint64      { return t.meta.Epoch<<placeBits | uint64(t.serial) }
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
		if t.nameChanged(c.Name, since) || c.NewName != nil && t.nameChanged(*c.NewName, since) {
			return true
		}
		// A later push may hold what the new readers were never meant to see. A removal never waits for pushes.
		repo := t.repoNamed(c.Name)
		return epochOf(repo.GetVersion()) > since || repo.GetPushed() > since && addsReaders(repo, c)
	case *wire.Command_DeleteRepo:
		repo := t.repoNamed(kind.DeleteRepo.Name)
		return t.nameChanged(kind.DeleteRepo.Name, since) || max(epochOf(repo.GetVersion()), repo.GetPushed()) > since
	case *wire.Command_SetTeam:
		return epochOf(t.teamRow(kind.SetTeam.Name).GetVersion()) > since
	case *wire.Command_ChangeTeam:
		return epochOf(t.teamRow(kind.ChangeTeam.Name).GetVersion()) > since
	case *wire.Command_Drain:
		return t.meta.MapEpoch > since
	case *wire.Command_Accept:
		// Accept checks a repository that exists. This keeps it from bringing back one that was made and deleted meanwhile.
		c := kind.Accept
		return c.Repo == 0 && t.repoID(c.Name, now) == 0 && t.nameChanged(c.Name, since)
	}
	return false
}

// nameChanged reports whether a name may have been given or freed after an epoch.
func (t *txn) nameChanged(name string, since uint64) bool {
	stamped, ok := t.bytes(nameKey(name))
	if !ok {
		return since < t.meta.SnapshotHorizon // The row of a freed name goes at the horizon.
	}
	return binary.BigEndian.Uint64(stamped) > since
}
