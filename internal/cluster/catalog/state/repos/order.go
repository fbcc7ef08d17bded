package repos

import (
	"encoding/binary"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/wire"
)

// NotePush leaves a push's stamp for WrittenAfter. The caller saves the repository.
func (t *Txn) NotePush(repo *wire.Repo, stamp uint64) {
	repo.Pushed = max(repo.Pushed, stamp)
	if repo.Parent != 0 {
		totals := t.RefTotals(repo.Parent)
		totals.Pushed = max(totals.Pushed, stamp)
		t.rows.Put(refTotalsKey(repo.Parent), totals)
	}
}

// WrittenAfter is the one check of order for a repository's name. Every write that is answered
// with 200 or 404 leaves its stamp on the name, on the settings' version, or on Repo.Pushed.
// A ref's name and settings are also its parent's. Pushes to its parent and its siblings don't concern it.
func (t *Txn) WrittenAfter(name string, since uint64, countPushes bool) bool {
	if parent, ref := api.SplitLongName(name); ref != "" && t.WrittenAfter(parent, since, false) {
		return true
	}
	repo := t.Named(name)
	return t.NameChanged(name, since) || fold.EpochOf(repo.GetVersion()) > since || countPushes && repo.GetPushed() > since
}

// RefPushedAfter reports whether any ref of a repository was pushed to after an epoch.
func (t *Txn) RefPushedAfter(name string, since uint64) bool {
	return t.RefTotals(t.ID(name)).Pushed > since
}

// RefuseAbsent answers a write to a name that no repository has. It stamps the name, so that no earlier write creates it afterwards.
func (t *Txn) RefuseAbsent(name string) *api.Error {
	t.rows.SetVersion(t.keyOfName(name), nil)
	return ErrAbsent(name)
}

// NameChanged reports whether a name may have been given, freed or found absent after an epoch.
func (t *Txn) NameChanged(name string, since uint64) bool {
	stamped, ok := t.rows.Bytes(t.keyOfName(name))
	if !ok {
		return since < t.meta.SnapshotHorizon // The row of a freed name goes at the horizon.
	}
	return binary.BigEndian.Uint64(stamped) > since
}
