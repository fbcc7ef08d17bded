package state

import (
	"cmp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// overtaken counted fewer writes against a command before format 4.
func (l legacy) overtaken(cmd *wire.Command) bool {
	since := cmd.UnchangedSince
	if since == 0 || l.since(4) {
		return l.txn.overtaken(cmd)
	}
	switch kind := cmd.Kind.(type) {
	case *wire.Command_SetRepo:
		c, repo := kind.SetRepo, l.txn.repos.Named(kind.SetRepo.Name)
		return c.NewName != nil && l.txn.repos.NameChanged(*c.NewName, since) || l.txn.repos.WrittenAfter(c.Name, since, repo != nil && repos.AddsReaders(repo, c))
	case *wire.Command_Accept:
		c := kind.Accept
		return c.Repo == 0 && l.txn.repos.ID(c.Name) == 0 && l.txn.repos.NameChanged(c.Name, since)
	}
	return l.txn.overtaken(cmd)
}

// lacksSomeID reports whether any kind of id is used up. Before format 4 that refused even the writes which needed none.
func (l legacy) lacksSomeID() bool {
	return l.txn.repos.LacksRepoID() || l.txn.repos.LacksOwnerID() || l.txn.lists.LacksID()
}

// setRepo is for formats 1 to 3, in which a 404 left no stamp, and no repository was opening.
func (l legacy) setRepo(c *wire.SetRepo, required *wire.Precondition, result *wire.Result) *api.Error {
	if l.txn.repos.Named(c.Name) == nil && !c.Create {
		return repos.ErrAbsent(c.Name)
	}
	if l.lacksSomeID() {
		return fold.ErrNoIDs()
	}
	repo := l.txn.repos.Named(c.Name)
	if err := cmp.Or(l.txn.checkSet(repo, c, required), l.txn.audiences.CheckIDs(repo, c)); err != nil {
		return err
	}
	if repo == nil {
		repo = l.txn.repos.Create(c.Name)
	}
	if l.since(2) {
		var sameTeamsFrom uint64
		if l.since(3) {
			sameTeamsFrom = l.meta.Epoch
		}
		if repos.AddsReaders(repo, c) {
			l.txn.embargoes.Begin([]*wire.Repo{repo}, sameTeamsFrom)
		}
		repo.Version = l.entry.Version()
		result.Version, result.Repo, result.PushNumber = repo.Version, repo.Id, l.txn.embargoes.AwaitedPush(repo.Id)
	}
	l.txn.changeSettings(repo, c)
	l.txn.audiences.SetWord(repo, l.txn.audiences.WordBeforeFormat4(repo))
	l.txn.repos.Put(repo)
	return nil
}

// deleteRepo is for formats 1 to 3. Before format 3, the pushes that it dropped weren't kept for the report of lag.
func (l legacy) deleteRepo(c *wire.DeleteRepo, required *wire.Precondition) *api.Error {
	repo := l.txn.repos.Named(c.Name)
	if repo == nil {
		return repos.ErrAbsent(c.Name)
	}
	if !l.since(3) && fold.CheckPrecondition(required, c.Name, true, repo.Version) == nil {
		for _, push := range l.txn.pushes.ByRepo[repo.Id] {
			l.txn.objects.ReleaseTree(repo.Id, push.Commit.Tree)
			l.txn.settle(push)
			l.txn.queue.DropRow(push)
		}
	}
	return l.txn.deleteRepo(c, required)
}

// accept is for formats 1 to 3, in which a push followed a rename, and a repeat wrote nothing.
func (l legacy) accept(c *wire.Accept, result *wire.Result) *api.Error {
	repo := l.txn.repos.TargetOf(c)
	last, links := repo.GetAcknowledged(), repo.GetWebUrl()
	if repo.GetId() != c.Repo || !repos.FollowsLast(c, last) {
		if repos.IsAcknowledged(repo, c.Commit) {
			result.Repo, result.PushNumber = repo.Id, last.Number
			return nil
		}
		if c.Repo != 0 || last != nil {
			return repos.ErrChangedMeanwhile(c.Name)
		}
	}
	if l.lacksSomeID() {
		return fold.ErrNoIDs()
	}
	row, _, err := l.txn.acknowledge(nil, repo, c)
	if err != nil {
		return err
	}
	row.SharesHolds = l.since(3)
	if !l.since(3) {
		repo = l.txn.repos.At(row.Push.Repo, rows.Now)
		repo.WebUrl = links // A take-over kept them.
		if !l.since(2) {
			repo.Pushed, repo.Version = 0, 0
		}
		l.txn.repos.Put(repo)
	}
	l.txn.damage.AcceptBeforeFormat4(row.Push, c.Replaces)
	l.txn.queuePush(row, last, result)
	return nil
}
