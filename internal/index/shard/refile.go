package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/wire"
)

// maxRefiled bounds the runs that one step makes by refiling, since each is compared with all the others.
const maxRefiled = 8

func filingOf(table *access.Table, word uint32, epoch uint64) locations.Filing {
	return locations.Filing{Word: access.Word(word), Owner: table.Owner(access.Word(word)), Epoch: epoch}
}

// filingAt returns that of a push which is published at an epoch.
func filingAt(table *access.Table, repo uint32, epoch uint64) locations.Filing {
	word, owner := wordFor(table, repo, epoch)
	return locations.Filing{Word: word, Owner: owner, Epoch: epoch}
}

// filingOfPush is filingAt for the step. If that defers a change of the repository, the push joins the files that wait.
func (c *change) filingOfPush(p *stagedPush) locations.Filing {
	for _, a := range slices.Backward(c.step.Access) {
		if a.Repo == p.repo && a.IsDeferred() {
			return filingOf(c.state.table, a.StaysFiled, c.step.Epoch)
		}
		if a.Repo == p.repo {
			break
		}
	}
	return filingAt(c.state.table, p.repo, c.step.Epoch)
}

// changeAllAccess makes the last of each repository's changes in the step that isn't deferred.
func (c *change) changeAllAccess() error {
	last := map[uint32]*wire.AccessChange{}
	for _, a := range c.step.Access {
		if !a.IsDeferred() && c.shard.isConcernedBy(a) {
			last[a.Repo] = a
		}
	}
	for _, r := range slices.Clone(c.shard.preparer.list) {
		if !r.isRefiling() || !r.isReady() || !c.makesAll(r.filings, last) {
			continue
		}
		if err := c.perform(r); err != nil {
			return err
		}
		maps.DeleteFunc(last, func(repo uint32, _ *wire.AccessChange) bool { return r.refiles(repo) })
	}
	for _, a := range c.step.Access {
		if last[a.Repo] != a {
			continue
		}
		if err := c.changeAccess(a); err != nil {
			return err
		}
	}
	return nil
}

// makesAll reports whether some changes give each of some repositories its filing.
func (c *change) makesAll(filings map[uint32]locations.Filing, changes map[uint32]*wire.AccessChange) bool {
	for repo, to := range filings {
		if changes[repo] == nil || filingOf(c.state.table, changes[repo].Word, segment.Undated) != to {
			return false
		}
	}
	return true
}

// changeAccess gives each live location of a repository an event with its new Word, which for a deletion is a tombstone.
func (c *change) changeAccess(a *wire.AccessChange) error {
	return c.refileRepos(c.state.current.stack, []uint32{a.Repo}, filingOf(c.state.table, a.Word, c.step.Epoch))
}

// clear ends all of a repository's locations, unless the preparation of the push that replaces them will.
func (c *change) clear(repo uint32) error {
	for _, seq := range c.step.Published {
		if r := c.readyPreparationOf(c.shard.Staging.staged[seq]); r != nil && r.refiles(repo) && c.pendingPush(seq) != nil {
			return nil
		}
	}
	return c.changeAccess(&wire.AccessChange{Repo: repo})
}

func (c *change) refileRepos(stack locations.Stack, repos []uint32, to locations.Filing) error {
	const perProbe = 50 * time.Nanosecond
	pacer := sched.NewPacer(c.ctx)
	for i, r := range stack {
		var due []uint32
		for _, repo := range repos {
			due = r.Lists.With(locations.ByRepo, repo).AppendTo(due)
		}
		slices.SortFunc(due, sched.Paced(pacer, cmp.Compare[uint32]))
		due = slices.DeleteFunc(due, func(position uint32) bool {
			pacer.Did(time.Duration(len(stack)-i) * perProbe)
			return to.Holds(r.At(position)) || !r.At(position).LiveUnder(stack[i+1:], latest)
		})
		if err := c.refile(r, due, to); err != nil {
			return err
		}
	}
	return nil
}

// refile takes live positions, in order.
func (c *change) refile(r *locations.Run, positions []uint32, to locations.Filing) error {
	hasAnotherWord := func(position uint32) bool { return r.At(position).Word() != r.At(positions[0]).Word() }
	if r.IsWorthRefiling(len(positions)) && len(c.added) < maxRefiled && !slices.ContainsFunc(positions, hasAnotherWord) {
		return c.addRefiled(r, len(positions), func(base disk.Path) (*locations.Run, error) {
			return r.Refile(c.ctx, base, positions, to)
		})
	}
	for _, position := range positions {
		if err := c.rewrite(to.Of(r.At(position))); err != nil {
			return err
		}
	}
	return nil
}

// refileStaged publishes a push's run, whose repository has had a change of access since it was staged.
func (c *change) refileStaged(r run, to locations.Filing) error {
	return c.addRefiled(r.Run, r.Len(), func(base disk.Path) (*locations.Run, error) { return r.RefileAll(c.ctx, base, to) })
}

// addRefiled adds a run of so many events that is made from another. Unless that would take
// tens of megabytes, it is built in memory, so that the step waits for no write.
func (c *change) addRefiled(from *locations.Run, events int, build func(base disk.Path) (*locations.Run, error)) error {
	if err := c.seal(); err != nil {
		return err
	}
	size := from.Size() / int64(from.Len()) * int64(events)
	r, err := c.shard.maker.makeRun(size, events > eventsPerRun || from.HasLongPaths(), c.allowance(), build)
	if err != nil {
		return err
	}
	r.isRefiled = true
	c.added, c.made = append(c.added, r), append(c.made, r)
	return nil
}
