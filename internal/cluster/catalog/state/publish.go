package state

import (
	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/objects"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

func (t *txn) moveTree(c *wire.MoveTree) *api.Error {
	repo := t.repos.At(c.Repo, rows.Now)
	isAnother := wire.IsRef(c.Repo) && repo.GetVersion() != c.RefVersion
	if isAnother || repo.GetIndexed() == nil || repo.Indexed.Number != c.PushNumber || repo.Acknowledged.Number != c.PushNumber {
		return api.Errorf(api.CodeBaseMismatch, "Copy its new tree.", "the repository has moved on")
	}
	if !t.objects.TreeUsable(c.Tree) {
		return fold.ErrStale("copy")
	}
	t.objects.HoldTree(repo.Id, c.Tree)
	t.objects.ReleaseTree(repo.Id, repo.Indexed.Tree)
	repo.Indexed.Tree, repo.Acknowledged.Tree = c.Tree, c.Tree
	t.repos.Put(repo)
	return nil
}

// publish moves a repository's watermark to its oldest pending push.
func (t *txn) publish(seq uint64) {
	push := t.pushes.Next(seq)
	if push == nil {
		return // Its repository was deleted in this entry.
	}
	repo := t.repos.At(push.Push.Repo, rows.Now)
	if repo == nil {
		return // Only if the database has failed.
	}
	if refiling.HoldsBack(t.refilings.Running()[repo.Id], push) || push.Replaces && !t.damage.ClearFor(push.Push) {
		return // The leader will publish it in a later entry.
	}
	t.refilings.FileWithTheRest(repo.Id)
	t.objects.ReleaseTree(repo.Id, objects.Unshared(push.PushRow, push.Commit.Tree, repo.Indexed.GetTree()))
	t.audiences.RenameDefault(repo, push.Commit)
	repo.Indexed = push.Commit
	t.repos.NoteArrival(repo, push.PushRow)
	t.repos.Put(repo)
	if wire.IsHistory(repo.Id) {
		t.repos.NotePublishedHistory(repo, push.PushRow)
	}
	t.settle(push)
	t.finishOpening(repo)
	t.queue.KeepForLag(push)
	t.entry.Update.Published = append(t.entry.Update.Published, seq)
	t.damage.RenewAfterPublishing(push)
}

func (t *txn) dropPending(repo *wire.Repo) {
	before := repo.Indexed.GetTree()
	for _, push := range t.pushes.ByRepo[repo.Id] {
		t.objects.ReleaseTree(repo.Id, objects.Unshared(push.PushRow, before, push.Commit.Tree))
		before = push.Commit.Tree
		t.settle(push)
		t.queue.KeepForLag(push) // Searches show the repository until its deletion is visible.
	}
}

// settle ends a push's wait.
func (t *txn) settle(push *pushqueue.Pending) {
	t.queue.Dequeue(push)
	t.embargoes.End(push.Push.Repo, push.Commit.Number)
	t.checkpoints.KeepBundles(push.Push)
}
