package mirror

import (
	"context"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/sync/gitpush"
)

// renameAll renames what can be, and reports whether a target has proved not to be the repository of its record.
// A repository waits for the one that has its new name. Where all wait for each other, one first steps aside.
func (m *Mirror) renameAll() (idReused bool) {
	renamed := slices.DeleteFunc(slices.Clone(m.plan.Load().targets), func(t target) bool { return !isRenamed(t, t.record.get(), t.repo) })
	isHeld := map[string]bool{}
	for _, t := range renamed {
		isHeld[strings.ToLower(t.repo.Name)] = true
	}
	waits := func(t target) bool {
		return isHeld[strings.ToLower(t.listed.name)] && !strings.EqualFold(t.listed.name, t.repo.Name)
	}
	waiting := slices.Clone(renamed)
	for len(waiting) > 0 {
		next, rules := slices.DeleteFunc(slices.Clone(waiting), waits), renaming
		waiting = slices.DeleteFunc(waiting, func(t target) bool { return !waits(t) })
		if len(next) == 0 {
			holder := slices.IndexFunc(waiting, func(t target) bool { return strings.EqualFold(t.repo.Name, waiting[0].listed.name) })
			next, rules = []target{waiting[holder]}, []rule{stepAside}
		}
		m.renameEach(next, rules)
		for _, t := range next {
			delete(isHeld, strings.ToLower(t.repo.Name))
		}
	}
	return slices.ContainsFunc(renamed, func(t target) bool { return t.record.get().Key == "" })
}

func (m *Mirror) renameEach(targets []target, rules []rule) {
	var jobs []job
	for _, t := range targets {
		jobs = append(jobs, job{record: t.record, do: func(ctx context.Context) error {
			_ = m.follow(ctx, t, rules) // The target's own job tries again, and logs why.
			return nil
		}})
	}
	m.jobs.finish(jobs)
}

// stepAside is followRename to a name that no other repository wants.
func stepAside(f *facts) action {
	next := followRename(f)
	aside, isRename := next.(rename)
	if !isRename {
		return next
	}
	aside.name = gitpush.Name(strings.Split(f.target.listed.Path+"-"+hash(f.target.key()), "/")...)
	if aside.name == f.repo.Name {
		return nil
	}
	return aside
}
