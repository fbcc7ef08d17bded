package shard

import (
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/wire"
)

// maxRefiled bounds the runs that one step makes by refiling, since each is compared with all the others.
const maxRefiled = 8

func (s *Shard) filingOf(a *wire.AccessChange, epoch uint64) locations.Filing {
	return locations.Filing{Word: access.Word(a.Word), Owner: s.table.Owner(access.Word(a.Word)), Epoch: epoch}
}

// filingAt returns that of a push which is published at an epoch.
func (s *Shard) filingAt(repo uint32, epoch uint64) locations.Filing {
	word, owner := s.wordAt(repo, epoch)
	return locations.Filing{Word: word, Owner: owner, Epoch: epoch}
}

// changeAccess gives each live location of a repository an event with its new Word, which for a deletion is a tombstone.
// For a huge repository, a rehearsal has usually made them.
func (c *change) changeAccess(a *wire.AccessChange, later []*wire.AccessChange) error {
	if !c.isConcernedBy(a) || slices.ContainsFunc(later, func(b *wire.AccessChange) bool { return b.Repo == a.Repo }) {
		return nil
	}
	defer c.outdateRehearsals(a.Repo)
	to := c.filingOf(a, c.step.Epoch)
	r := c.rehearsalOf(a.Repo, nil, to)
	if !r.isReady() {
		return c.refileRepo(c.current.stack, a.Repo, to)
	}
	if err := c.perform(r); err != nil {
		return err
	}
	// Those runs lack the files that pushes have added since, and would bring back those that they have removed.
	for at := range c.current.stack.Since(a.Repo, r.epoch) {
		e := to.Of(at)
		if at.Word() == 0 {
			e.Word, e.Owner = 0, 0
		}
		if err := c.rewrite(e); err != nil {
			return err
		}
	}
	return nil
}

func (c *change) refileRepo(stack locations.Stack, repo uint32, to locations.Filing) error {
	const perProbe = 50 * time.Nanosecond
	pacer := sched.NewPacer(c.ctx)
	for i, r := range stack {
		due := slices.DeleteFunc(slices.Clone(r.With(locations.ByRepo, repo)), func(position uint32) bool {
			pacer.Did(time.Duration(len(stack)-i) * perProbe)
			return to.Holds(r.At(position)) || !r.At(position).LiveUnder(stack[i+1:], latest)
		})
		if err := c.refile(r, due, to); err != nil {
			return err
		}
	}
	return nil
}

// refile takes live positions of one repository.
func (c *change) refile(r *locations.Run, positions []uint32, to locations.Filing) error {
	hasAnotherWord := func(position uint32) bool { return r.At(position).Word() != r.At(positions[0]).Word() }
	if r.IsWorthRefiling(len(positions)) && len(c.added) < maxRefiled && !slices.ContainsFunc(positions, hasAnotherWord) {
		return c.addRefiled(r, func(base disk.Path) (*locations.Run, error) {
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
	return c.addRefiled(r.Run, func(base disk.Path) (*locations.Run, error) { return r.RefileAll(c.ctx, base, to) })
}

// addRefiled adds a run that is made from another. Its tables would be in memory in any case, so it
// needs a file only for long paths. The step then waits for no disk.
func (c *change) addRefiled(from *locations.Run, build func(base disk.Path) (*locations.Run, error)) error {
	if err := c.seal(); err != nil {
		return err
	}
	at := c.newPlace(from.HasLongPaths())
	built, err := build(at.target(""))
	if err != nil {
		return err
	}
	r := at.run(built)
	c.added, c.made = append(c.added, r), append(c.made, r)
	return nil
}
