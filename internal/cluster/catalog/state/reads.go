package state

import (
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/wire"
)

// Searchable reports whether every search from now on sees a push. It fails once searches see that the push's
// repository is deleted, or once the repository is damaged and no full push is pending.
func (v *View) Searchable(req *wire.AwaitPushRequest) (bool, error) {
	if v.meta.Epoch < req.Accepted {
		return false, nil // Its id may yet be free, or an earlier ref's.
	}
	if v.Damage.NeedsFullPush(req.Repo) {
		return false, api.Errorf(api.CodeBaseMismatch, "Send a full push.", "the repository has lost data")
	}
	// Each waiter asks again after every entry, so this reads no row while the push is pending.
	pending := v.backlog.ByRepo[req.Repo]
	if len(pending) > 0 && pending[0].Commit.Number <= req.PushNumber || v.Refilings.Delays(req) {
		return false, nil
	}
	if v.Repos.At(req.Repo, v.meta.Visible).GetIndexed().GetNumber() >= req.PushNumber && !v.Damage.Has(req.Repo, v.meta.Visible) {
		return true, nil
	}
	wasMade := wire.IsRef(req.Repo) || req.Repo <= v.meta.LastRepo
	if wasMade && v.table.Word(req.Repo, rows.Now) == 0 && v.table.Word(req.Repo, v.meta.Visible) == 0 {
		return false, api.Errorf(api.CodeNotFound, "Push it again to create it anew.", "the repository was deleted")
	}
	return false, nil
}

// ShardsOf returns the shards that a push must reach.
func (v *View) ShardsOf(req *wire.AwaitPushRequest) ([]uint32, error) {
	serving := v.meta.Cluster.Serving()
	if req.Shards == nil || req.Shards.Touched == nil {
		return repos.ShardsOf(v.Repos.At(req.Repo, rows.Now)).In(serving.Span).ToArray(), nil
	}
	touched, err := wire.DecodeBitmap(req.Shards.Touched)
	if err != nil {
		return nil, err
	}
	return serving.Overlapping(touched).ToArray(), nil
}

// Updates returns the next updates after an epoch.
func (v *View) Updates(after uint64) ([]*wire.Update, error) {
	if after < v.meta.LogFloor {
		return nil, api.Errorf(api.CodeSnapshotExpired, "Restore from a checkpoint.", "the log no longer reaches back to epoch %d", after)
	}
	var updates []*wire.Update
	size := 0
	for _, value := range v.rows.Between(rows.In(rows.TableUpdate).Epoch(after+1), rows.In(rows.TableUpdate).End()) {
		update := &wire.Update{}
		v.rows.Decode(value, update)
		if len(updates) == 0 && update.Previous() != after {
			return nil, api.Errorf(api.CodeSnapshotExpired, "Restore from a checkpoint.", "epoch %d was lost in a recovery", after)
		}
		update.History, update.Format = v.meta.Cluster.History(), v.meta.Format
		updates = append(updates, update)
		size += len(value)
		if size >= fold.MaxPageBytes {
			break
		}
	}
	return updates, nil
}

// PendingBytes is what shards must stage of the pushes that aren't published.
func (v *View) PendingBytes() uint64 { return v.backlog.Bytes }

// PendingPushes counts the pushes that searches don't see yet.
func (v *View) PendingPushes() int {
	return len(v.backlog.PublishedAfter(v.meta.Visible)) + len(v.backlog.InOrder)
}

// ResultOf returns the result of a command that was applied lately, or else nil.
func (v *View) ResultOf(id []byte) *wire.Result {
	result := &wire.Result{}
	if !v.rows.Get(resultKey(id), result) {
		return nil
	}
	return result
}

// Awaits reports whether a push that is still to be published is in a bundle.
func (v *View) Awaits(bundle string) bool {
	for _, queue := range v.backlog.ByRepo {
		for _, push := range queue {
			if slices.ContainsFunc(push.Push.Bundles, func(ref *wire.BundleRef) bool { return ref.Object == bundle }) {
				return true
			}
		}
	}
	return false
}

// Outgrown returns the objects of the archive that are no longer needed to restore from
// either checkpoint, given the epoch that the archive has reached.
func (v *View) Outgrown(listing archive.Listing, archived uint64) archive.Listing {
	older := v.Checkpoints.CatalogFloor()
	return listing.Of(v.meta.Cluster.GetId()).Where(func(o archive.Object) bool {
		return !v.Lineage.Contradicts(o) && older <= archived && o.Last < min(older, v.meta.ObjectHorizon)
	})
}

// Pending returns each repository's pending pushes, oldest first, in no order of repositories.
func (v *View) Pending() map[uint32][]*pushqueue.Pending { return v.backlog.ByRepo }

// Backlog returns the pending pushes, which the caller must not change.
func (v *View) Backlog() *pushqueue.Backlog { return v.backlog }

// membersPerRef is how many members take as long to fold as a change of one ref.
const membersPerRef = 4

// MembersMoved returns at most how many members a command will add to rosters or take out, or as much work on refs.
func (v *View) MembersMoved(cmd *wire.Command) int {
	switch kind := cmd.Kind.(type) {
	case *wire.Command_SetTeam:
		return len(kind.SetTeam.Members) + min(int(v.Identity.TeamRow(kind.SetTeam.Name).GetSize()), identity.MembersAtOnce)
	case *wire.Command_ResetPermissions:
		return identity.MembersAtOnce
	case *wire.Command_ChangeTeam:
		return len(kind.ChangeTeam.Add) + len(kind.ChangeTeam.Remove)
	case *wire.Command_DraftTeam:
		return len(kind.DraftTeam.Members) + len(kind.DraftTeam.Remove)
	}
	return membersPerRef * v.Repos.RefsChangedBy(cmd)
}
