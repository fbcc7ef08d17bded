package state

import (
	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/index/access"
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
		c, repo := kind.SetRepo, l.repoNamed(kind.SetRepo.Name)
		return c.NewName != nil && l.nameChanged(*c.NewName, since) || l.writtenAfter(c.Name, since, repo != nil && addsReaders(repo, c))
	case *wire.Command_Accept:
		c := kind.Accept
		return c.Repo == 0 && l.repoID(c.Name) == 0 && l.nameChanged(c.Name, since)
	}
	return l.txn.overtaken(cmd)
}

// lacksSomeID reports whether any kind of id is used up. Before format 4 that refused even the writes which needed none.
func (l legacy) lacksSomeID() bool { return l.lacksRepoID() || l.lacksOwnerID() || l.lacksListID() }

// setRepo is for formats 1 to 3, in which a 404 left no stamp, and no repository was opening.
func (l legacy) setRepo(c *wire.SetRepo, required *wire.Precondition, result *wire.Result) *api.Error {
	if l.repoNamed(c.Name) == nil && !c.Create {
		return errAbsent(c.Name)
	}
	if l.lacksSomeID() {
		return errNoIDs()
	}
	repo, err := l.repoToSet(c, required)
	if err != nil {
		return err
	}
	if l.since(2) {
		var sameTeamsFrom uint64
		if l.since(3) {
			sameTeamsFrom = l.meta.Epoch
		}
		if addsReaders(repo, c) {
			l.beginEmbargoes([]*wire.Repo{repo}, sameTeamsFrom)
		}
		repo.Version = l.version()
		result.Version, result.Repo, result.PushNumber = repo.Version, repo.Id, l.awaitedPush(repo.Id)
	}
	l.changeSettings(repo, c)
	l.setWord(repo, l.wordOf(repo))
	l.putRepo(repo)
	return nil
}

func (l legacy) wordOf(repo *wire.Repo) access.Word {
	if !repo.Public {
		return l.txn.wordOf(repo)
	}
	word := access.Public(l.useOwner(repo), repo.Stars).With(repo.Fork, repo.Archived)
	if !l.since(2) {
		return word.InFormat1()
	}
	return word
}

// deleteRepo is for formats 1 to 3. Before format 3, the pushes that it dropped weren't kept for the report of lag.
func (l legacy) deleteRepo(c *wire.DeleteRepo, required *wire.Precondition) *api.Error {
	repo := l.repoNamed(c.Name)
	if repo == nil {
		return errAbsent(c.Name)
	}
	if !l.since(3) && checkPrecondition(required, c.Name, true, repo.Version) == nil {
		for _, push := range l.pushes.byRepo[repo.Id] {
			l.releaseTree(repo.Id, push.Commit.Tree)
			l.settle(push)
			l.delete(pushKey(push.Push.Seq))
		}
	}
	return l.txn.deleteRepo(c, required)
}

// accept is for formats 1 to 3, in which a push followed a rename, and a repeat wrote nothing.
func (l legacy) accept(c *wire.Accept, result *wire.Result) *api.Error {
	repo := l.repoToPush(c)
	last, links := repo.GetAcknowledged(), repo.GetWebUrl()
	if repo.GetId() != c.Repo || !followsLast(c, last) {
		if isAcknowledged(repo, c.Commit) {
			result.Repo, result.PushNumber = repo.Id, last.Number
			return nil
		}
		if c.Repo != 0 || last != nil {
			return errChangedMeanwhile(c.Name)
		}
	}
	if l.lacksSomeID() {
		return errNoIDs()
	}
	row, err := l.acknowledge(repo, c)
	if err != nil {
		return err
	}
	row.SharesHolds = l.since(3)
	if !l.since(3) {
		repo = l.Repo(row.Push.Repo, now)
		repo.WebUrl = links // A take-over kept them.
		if !l.since(2) {
			repo.Pushed, repo.Version = 0, 0
		}
		l.putRepo(repo)
	}
	l.acceptWhileDamaged(row.Push, c.Replaces)
	l.queuePush(row, last, result)
	return nil
}

// acceptWhileDamaged lets a push of changes alter only the tree.
func (l legacy) acceptWhileDamaged(push *wire.Push, replaces bool) {
	switch {
	case !l.needsFullPush(push.Repo):
	case replaces:
		row := l.damageRow(push.Repo)
		row.HealingPush = push.Seq
		l.put(damageKey(push.Repo), row)
	default:
		push.Bundles, push.Shards, push.Bytes = nil, nil, 0
	}
}
