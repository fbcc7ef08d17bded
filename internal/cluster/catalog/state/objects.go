package state

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// An object is needed while it has a hold. Holds are counted by object, and for
// trees by run as well, so that the live part of a shared object can be found.

func holdsOn(object string) key          { return in(tableHold).text(object) }
func bundleHold(ref *wire.BundleRef) key { return holdsOn(ref.Object) }

func runHold(repo uint32, run *wire.Run) key { return holdsOn(run.Object).id(repo).epoch(run.Offset) }

// Collectable reports whether an object may be deleted. Once true it stays true,
// since no command may name such an object. So any replica may act on it, however late.
func (v *View) Collectable(object string) bool {
	cluster, _, begun, ok := objstore.ParseName(object)
	return ok && cluster == v.meta.Cluster.GetId() && begun < v.meta.ObjectHorizon && !v.held(object)
}

func (v *View) held(object string) bool {
	for range v.under(holdsOn(object)) {
		return true
	}
	return false
}

// NewObjects returns the objects that a command names, and that nothing holds yet. It leaves out those for which the fold will refuse it.
func (v *View) NewObjects(cmd *wire.Command) []string {
	return slices.DeleteFunc(objectsOf(cmd), func(object string) bool { return v.held(object) || v.Collectable(object) })
}

// HeldObjectsOf returns the objects that a command named, and that are held.
func (v *View) HeldObjectsOf(cmd *wire.Command) []string {
	return slices.DeleteFunc(objectsOf(cmd), func(object string) bool { return !v.held(object) })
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

func errStale(what string) *api.Error {
	return api.Errorf(api.CodeUnavailable, "Send it again.", "the %s took so long that data it depends on may have been collected", what)
}

func (t *txn) hold(k key, fresh *wire.Hold) {
	t.get(k, fresh)
	fresh.Count++
	t.put(k, fresh)
}

func (t *txn) release(k key) {
	hold := &wire.Hold{}
	t.get(k, hold)
	hold.Count--
	if hold.Count > 0 {
		t.put(k, hold)
		return
	}
	t.delete(k)
	object, run, _ := bytes.Cut(k[1:], []byte{0})
	switch {
	case len(run) == 0: // Any other row is that of an object that is kept for a refill, and the list is only a hint.
		t.noteGarbage(string(object))
	case hold.ObjectSize == 0:
		t.noteIfGarbage(string(object))
	default:
		t.reviewTreeObject(string(object), hold.ObjectSize, readID(run))
	}
}

// reviewTreeObject is called when a repository has let go of a run. It notes an object that is
// garbage, or that is worth rewriting: one that is mostly dead, or has the paths of a deleted repository.
func (t *txn) reviewTreeObject(object string, size uint64, repo uint32) {
	var live uint64
	for _, value := range t.under(holdsOn(object)) {
		hold := &wire.Hold{}
		t.decode(value, hold)
		live += hold.Length
		if 2*live >= size {
			break
		}
	}
	k := in(tableSparse).raw([]byte(object))
	switch {
	case live == 0:
		t.noteIfGarbage(object)
		t.delete(k)
	case 2*live < size || len(t.at(repoKey(repo), now)) == 0:
		t.set(k, nil)
	}
}

// Sparse returns the first tree object after the one named that is worth
// rewriting, with the repositories that hold runs in it.
func (v *View) Sparse(after string) (object string, repos []uint32) {
	for k := range v.between(in(tableSparse).text(after), in(tableSparse).end()) {
		object = string(k[1:])
		for run := range v.under(holdsOn(object)) {
			repos = append(repos, readID(run))
		}
		break
	}
	return object, slices.Compact(repos)
}

func (v *View) treeUsable(tree []*wire.Run) bool {
	return !slices.ContainsFunc(tree, func(run *wire.Run) bool { return v.Collectable(run.Object) })
}

// runsNotIn returns the runs of a tree that another lacks.
func runsNotIn(other, tree []*wire.Run) []*wire.Run {
	return slices.DeleteFunc(slices.Clone(tree), func(run *wire.Run) bool {
		return slices.ContainsFunc(other, func(o *wire.Run) bool { return o.Object == run.Object && o.Offset == run.Offset })
	})
}

// unshared returns the runs of a tree that have a hold apart from another's. One tree
// is the push's, and the other that of the commit before it.
func unshared(push *wire.PushRow, other, tree []*wire.Run) []*wire.Run {
	if push.SharesHolds {
		return runsNotIn(other, tree)
	}
	return tree
}

func (t *txn) holdTree(repo uint32, tree []*wire.Run) {
	for _, run := range tree {
		t.hold(runHold(repo, run), &wire.Hold{Length: run.Length, ObjectSize: run.ObjectSize})
	}
}

func (t *txn) releaseTree(repo uint32, tree []*wire.Run) {
	for _, run := range tree {
		t.later(tableAtHorizon, choreRelease, runHold(repo, run))
	}
}

func (t *txn) moveTree(c *wire.MoveTree) *api.Error {
	repo := t.Repo(c.Repo, now)
	isAnother := wire.IsRef(c.Repo) && repo.GetVersion() != c.RefVersion
	if isAnother || repo.GetIndexed() == nil || repo.Indexed.Number != c.PushNumber || repo.Acknowledged.Number != c.PushNumber {
		return api.Errorf(api.CodeBaseMismatch, "Copy its new tree.", "the repository has moved on")
	}
	if !t.treeUsable(c.Tree) {
		return errStale("copy")
	}
	t.holdTree(repo.Id, c.Tree)
	t.releaseTree(repo.Id, repo.Indexed.Tree)
	repo.Indexed.Tree, repo.Acknowledged.Tree = c.Tree, c.Tree
	t.putRepo(repo)
	return nil
}
