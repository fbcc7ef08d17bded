package shard

import (
	"cmp"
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

func (s *Shard) filingOf(word uint32, epoch uint64) locations.Filing {
	return locations.Filing{Word: access.Word(word), Owner: s.table.Owner(access.Word(word)), Epoch: epoch}
}

// filingAt returns that of a push which is published at an epoch.
func (s *Shard) filingAt(repo uint32, epoch uint64) locations.Filing {
	word, owner := s.wordAt(repo, epoch)
	return locations.Filing{Word: word, Owner: owner, Epoch: epoch}
}

// changeAllAccess makes the last of each repository's changes in the step.
func (c *change) changeAllAccess() error {
	last := map[uint32]*wire.AccessChange{}
	for _, a := range c.step.Access {
		if c.isConcernedBy(a) || len(c.rehearsals) > 0 {
			last[a.Repo] = a
		}
	}
	for _, r := range slices.Clone(c.rehearsals) {
		differs := func(repo uint32) bool {
			return last[repo] == nil || c.filingOf(last[repo].Word, segment.Undated) != r.filing
		}
		if r.push != nil || !r.isReady() || slices.ContainsFunc(r.repos, differs) {
			continue
		}
		if err := c.changeAsRehearsed(r); err != nil {
			return err
		}
		for _, repo := range r.repos {
			delete(last, repo)
			c.outdateRehearsals(repo)
		}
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

// changeAccess gives each live location of a repository an event with its new Word, which for a deletion is a tombstone.
func (c *change) changeAccess(a *wire.AccessChange) error {
	c.outdateRehearsals(a.Repo)
	return c.refileRepos(c.current.stack, []uint32{a.Repo}, c.filingOf(a.Word, c.step.Epoch))
}

// changeAsRehearsed is changeAccess for the repositories of a rehearsal that is ready.
func (c *change) changeAsRehearsed(r *rehearsal) error {
	if err := c.perform(r); err != nil {
		return err
	}
	to := r.filing
	to.Epoch = c.step.Epoch
	// Those runs lack the files that pushes have added since, and would bring back those that they have removed.
	for at := range c.current.stack.Since(r.epoch, r.has) {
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

func (c *change) refileRepos(stack locations.Stack, repos []uint32, to locations.Filing) error {
	const perProbe = 50 * time.Nanosecond
	pacer := sched.NewPacer(c.ctx)
	for i, r := range stack {
		var due []uint32
		for _, repo := range repos {
			due = append(due, r.With(locations.ByRepo, repo)...)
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
