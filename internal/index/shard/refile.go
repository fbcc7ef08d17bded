package shard

import (
	"context"
	"slices"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/wire"
)

// maxRefiled bounds the runs that one step makes by refiling, since each is compared with all the others.
const maxRefiled = 8

// changeAccess gives each live location of a repository an event with its new Word, which for a deletion is a tombstone.
//
// It can't be left for later. Ranks at the step's epoch must be the same on every replica, and code that a caller
// has lost must leave their sight at once, or their searches' work would tell of it.
func (c *change) changeAccess(a *wire.AccessChange, later []*wire.AccessChange) error {
	to := locations.Filing{Word: access.Word(a.Word), Owner: c.table.Owner(access.Word(a.Word)), Epoch: c.step.Epoch}
	stack := c.current.stack
	for i, r := range stack {
		positions := r.With(locations.ByRepo, a.Repo)
		if len(positions) == 0 {
			continue
		}
		if slices.ContainsFunc(later, func(b *wire.AccessChange) bool { return b.Repo == a.Repo }) {
			return nil
		}
		due := slices.DeleteFunc(slices.Clone(positions), func(position uint32) bool {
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
			return r.Refile(context.Background(), base, positions, to)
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
	return c.addRefiled(r.Run, func(base disk.Path) (*locations.Run, error) { return r.RefileAll(context.Background(), base, to) })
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
