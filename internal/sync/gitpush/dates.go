package gitpush

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/git"
)

// Dates never fail a push. One that lacks some doesn't vouch for them, so the server goes on asking with NeedsDates, and a later push or pass gives them all.

// dating is what a push says of its files' dates.
type dating struct {
	git.Dates
	coverage api.DateCoverage
}

// beginDates runs findDates beside the push's other work. The caller must call end, after which await must not be called.
func (p *pusher) beginDates(ctx context.Context, repo, commit, base string) (await func() dating, end func()) {
	ctx, cancel := context.WithCancel(ctx)
	var dates dating
	var finding sync.WaitGroup
	finding.Go(func() { dates = p.findDates(ctx, repo, commit, base) })
	await = func() dating {
		finding.Wait()
		return dates
	}
	return await, func() {
		cancel()
		finding.Wait()
	}
}

// findDates returns those of a commit that is to replace base at the server's repo. A plain folder has none.
func (p *pusher) findDates(ctx context.Context, repo, commit, base string) dating {
	local, isGit := p.source.tree.(gitTree)
	if !isGit || !git.IsID(commit) || commit == api.NoCommit || commit == base && !p.needsDates {
		return dating{}
	}
	if p.needsDates {
		base = ""
	}
	history := cmp.Or(p.options.history, new(git.History))
	dates, err := history.Dates(ctx, local.repo, commit, base)
	if err != nil {
		dates = git.Dates{IsCut: true}
	}
	if dates.IsCut && p.options.WholeHistory != nil {
		_, ref := api.SplitLongName(repo)
		if whole, ok := p.options.WholeHistory(ctx, git.Ref{Name: ref, Commit: commit}); ok {
			if all, err := history.Dates(ctx, whole, commit, base); err == nil {
				dates = all
			}
		}
	}
	switch {
	case dates.IsCut:
		return dating{Dates: dates}
	case dates.SinceBase:
		return dating{dates, api.ChangedDates}
	}
	return dating{dates, api.AllDates}
}

// linesBesides returns a line for each file that has a date, and that a push has no other line for.
func (d dating) linesBesides(sent map[string]bool) (lines []api.PushLine) {
	for _, path := range slices.Sorted(maps.Keys(d.ByPath)) {
		if !sent[path] {
			line := lineAt(path)
			line.Date = d.ByPath[path]
			lines = append(lines, line)
		}
	}
	return lines
}

// addDates gives all its dates to a commit that the server has, and returns how many files have one. It changes nothing else.
func (p *pusher) addDates(ctx context.Context, repo, commit string, origin api.Origin) (files int, err error) {
	p.needsDates = true
	dates := p.findDates(ctx, repo, commit, commit)
	if dates.coverage != api.AllDates {
		return 0, nil
	}
	lines := dates.linesBesides(nil)
	_, err = p.client.Push(ctx, client.Push{
		Header: api.PushHeader{Repo: repo, Commit: commit, Base: &commit, Origin: &origin, Files: len(lines), Dates: api.AllDates},
		Wait:   p.options.Wait,
		Lines:  each(lines),
	})
	if err != nil {
		return 0, err
	}
	return len(lines), nil
}
