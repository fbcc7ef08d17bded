package objects

import (
	"bytes"
	"iter"
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

func holdsOn(object string) rows.Key { return rows.In(rows.TableHold).Text(object) }

// RunHold returns the key of a repository's hold on a run of its tree.
func RunHold(repo uint32, run *wire.Run) rows.Key {
	return holdsOn(run.Object).ID(repo).Epoch(run.Offset)
}

// Collectable reports whether an object may be deleted. Once true it stays true,
// since no command may name such an object. So any replica may act on it, however late.
func (v *View) Collectable(object string) bool {
	cluster, _, begun, ok := objstore.ParseName(object)
	return ok && cluster == v.meta.Cluster.GetId() && begun < v.meta.ObjectHorizon && !v.IsHeld(object)
}

// IsHeld reports whether an object has any hold.
func (v *View) IsHeld(object string) bool { return v.rows.HasAny(holdsOn(object)) }

// isHeldByMemo is IsHeld for the objects of a command.
func (v *View) isHeldByMemo(object string) bool {
	if v.memo == nil {
		return v.IsHeld(object)
	}
	if isHeld, isKnown := v.memo.isHeld.Load(object); isKnown {
		return isHeld.(bool)
	}
	isHeld := v.IsHeld(object)
	if v.rows.Err() == nil {
		v.memo.isHeld.Store(object, isHeld)
	}
	return isHeld
}

// NewObjects returns the objects that a command names, and that nothing holds yet. It leaves out collectable objects,
// since the fold will refuse a command that names any.
func (v *View) NewObjects(cmd *wire.Command) []string {
	return slices.DeleteFunc(objectsOf(cmd), func(object string) bool { return v.isHeldByMemo(object) || v.Collectable(object) })
}

// HeldObjectsOf returns the objects that a command named, and that are held.
func (v *View) HeldObjectsOf(cmd *wire.Command) []string {
	return slices.DeleteFunc(objectsOf(cmd), func(object string) bool { return !v.IsHeld(object) })
}

func objectsOf(cmd *wire.Command) (objects []string) {
	for _, ref := range cmd.GetAccept().GetBundles() {
		objects = append(objects, ref.Object)
	}
	if rest := cmd.GetReplaceKept().GetRest(); rest != nil {
		objects = append(objects, rest.Object)
	}
	for _, run := range slices.Concat(cmd.GetAccept().GetCommit().GetTree(), cmd.GetMoveTree().GetTree()) {
		objects = append(objects, run.Object)
	}
	for _, file := range cmd.GetCommitCheckpoint().GetCheckpoint().GetFiles() {
		objects = append(objects, file.Parts...)
	}
	return objects
}

func (t *Txn) addHold(k rows.Key, fresh *wire.Hold) {
	t.rows.Get(k, fresh)
	fresh.Count++
	t.rows.Put(k, fresh)
}

// EndHold does the chore that a release has queued. k is the key of the hold's row.
func (t *Txn) EndHold(k rows.Key) {
	hold := &wire.Hold{}
	t.rows.Get(k, hold)
	hold.Count--
	if hold.Count > 0 {
		t.rows.Put(k, hold)
		return
	}
	t.rows.Delete(k)
	object, run, _ := bytes.Cut(k[1:], []byte{0})
	switch {
	case len(run) == 0: // Any other row is that of an object that is kept for a refill, and the list is only a hint.
		t.noteGarbage(string(object))
	case hold.ObjectSize == 0:
		t.noteIfGarbage(string(object))
	default:
		t.reviewTreeObject(string(object), hold.ObjectSize, rows.ReadID(run))
	}
}

// reviewTreeObject is called when a repository has released a run. It lists the object as garbage if no run is left. It
// lists the object for rewriting if most of it is dead, or if it has the paths of a deleted repository.
func (t *Txn) reviewTreeObject(object string, size uint64, repo uint32) {
	var live uint64
	for _, value := range t.rows.Under(holdsOn(object)) {
		hold := &wire.Hold{}
		t.rows.Decode(value, hold)
		live += hold.Length
		if 2*live >= size {
			break
		}
	}
	k := rows.In(rows.TableSparse).Raw([]byte(object))
	switch {
	case live == 0:
		t.noteIfGarbage(object)
		t.rows.Delete(k)
	case 2*live < size || !t.repos.Exists(repo):
		t.rows.Set(k, nil)
	}
}

// Sparse returns the first tree object after the one named that is worth
// rewriting, with the repositories that hold runs in it.
func (v *View) Sparse(after string) (object string, repos []uint32) {
	for k := range v.rows.Between(rows.In(rows.TableSparse).Text(after), rows.In(rows.TableSparse).End()) {
		object = string(k[1:])
		for run := range v.rows.Under(holdsOn(object)) {
			repos = append(repos, rows.ReadID(run))
		}
		break
	}
	return object, slices.Compact(repos)
}

// TreeUsable reports whether a command may still name all runs of a tree.
func (v *View) TreeUsable(tree []*wire.Run) bool {
	return !slices.ContainsFunc(tree, func(run *wire.Run) bool { return v.Collectable(run.Object) })
}

// RunsNotIn returns the runs of a tree that another lacks.
func RunsNotIn(other, tree []*wire.Run) []*wire.Run {
	return slices.DeleteFunc(slices.Clone(tree), func(run *wire.Run) bool {
		return slices.ContainsFunc(other, func(o *wire.Run) bool { return o.Object == run.Object && o.Offset == run.Offset })
	})
}

// Unshared returns the runs of tree that have holds of their own, and don't share the holds of other. The two trees
// belong to a push and to the commit before it, in either order.
func Unshared(push *wire.PushRow, other, tree []*wire.Run) []*wire.Run {
	if push.SharesHolds {
		return RunsNotIn(other, tree)
	}
	return tree
}

// HoldTree adds a repository's hold on each run of a tree.
func (t *Txn) HoldTree(repo uint32, tree []*wire.Run) {
	for _, run := range tree {
		t.addHold(RunHold(repo, run), &wire.Hold{Length: run.Length, ObjectSize: run.ObjectSize})
	}
}

// ReleaseTree ends the holds that HoldTree took, once the snapshot horizon has passed this entry.
func (t *Txn) ReleaseTree(repo uint32, tree []*wire.Run) {
	for _, run := range tree {
		t.rows.Later(rows.TableAtHorizon, rows.ChoreRelease, RunHold(repo, run))
	}
}

// Hold adds a hold on a whole object. salt is a bundle's, and otherwise 0.
func (t *Txn) Hold(object string, salt uint32) { t.addHold(holdsOn(object), &wire.Hold{Salt: salt}) }

// Release ends a hold that Hold took, once the snapshot horizon has passed this entry.
func (t *Txn) Release(object string) {
	t.rows.Later(rows.TableAtHorizon, rows.ChoreRelease, holdsOn(object))
}

// HoldForRepair adds a hold on an object that is kept only because it may heal a repository. keeper is the repository
// or shard for which it is kept.
func (t *Txn) HoldForRepair(object string, keeper, salt uint32) {
	t.addHold(holdsOn(object).ID(keeper), &wire.Hold{Salt: salt})
}

// ReleaseForRepair ends a hold that HoldForRepair took, once the snapshot horizon has passed this entry.
func (t *Txn) ReleaseForRepair(object string, keeper uint32) {
	t.rows.Later(rows.TableAtHorizon, rows.ChoreRelease, holdsOn(object).ID(keeper))
}

// KeepersOf yields the repositories for which a bundle is held by HoldForRepair.
func (v *View) KeepersOf(bundle string) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for keeper := range v.rows.Under(holdsOn(bundle)) {
			if len(keeper) > 0 && !yield(rows.ReadID(keeper)) {
				return
			}
		}
	}
}

// IsKeptForRefill reports whether shards went on without a bundle, and it is still held for that.
func (v *View) IsKeptForRefill(bundle string) bool {
	for range v.KeepersOf(bundle) {
		return true
	}
	return false
}

// IsOnlyKeptForRefill reports whether an object is held, though no shard needs it, and it may be gone.
func (v *View) IsOnlyKeptForRefill(object string) bool {
	_, heldForShards := v.rows.Bytes(holdsOn(object))
	return !heldForShards && v.IsHeld(object)
}
