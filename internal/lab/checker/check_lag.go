package checker

import (
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

const (
	// lagAfter is the age past which a push that an answer lacks must be reported.
	lagAfter = 10 * time.Second
	// mostBehind is how many repositories a report lists.
	mostBehind = 100
	// slack allows for rounding in the ages that the cluster reports. It never delays the duty to report.
	slack = time.Second
)

func addsUp(lag contract.Lag) bool {
	furthest := 0.0
	for _, behind := range lag.Behind {
		furthest = max(furthest, behind.Seconds)
	}
	return len(lag.Behind) == min(lag.Repos, mostBehind) && lag.MaxSeconds == furthest
}

// overdue returns how long the push after c had certainly been acknowledged when the call began, if
// that is long enough to report, and otherwise 0.
func (j judge) overdue(c *commit) time.Duration {
	if next := c.next(); next != nil && j.call.Start-next.known > lagAfter {
		return j.call.Start - next.known
	}
	return 0
}

// lag checks a page's report against the commits at which each repository may be.
func (w *walk) lag(answer *contract.Coverage, fitting map[*repository][]*commit) {
	lag := answer.Lag
	for repo, commits := range fitting {
		// The newest commit is the one that asks least of the report.
		newest := commits[len(commits)-1]
		overdue, heldBack := w.overdue(newest), newest == repo.heldBack
		due := (overdue > 0 || heldBack) && w.canRead(w.User, repo, w.whole) == certain
		if w.showsHeldBack(repo, commits) {
			due, heldBack = true, true
		}
		due = due && w.admitsAt(repo, commits) == certain
		if commits[0] == repo.heldBack {
			overdue = min(overdue, w.overdueIfHeldBack(repo, answer.Snapshot))
		}
		// A result proves its repository readable and in scope, even if a deletion was under way.
		if shown := w.commitOfResults(repo); shown != nil {
			overdue = w.overdue(shown)
			due, heldBack = overdue > 0, false
		}
		if !due {
			continue
		}
		i := slices.IndexFunc(lag.Behind, func(b contract.Behind) bool { return repo.named(b.Repo, w.call.window) != impossible })
		unreported := i < 0 && lag.Repos <= len(lag.Behind)
		switch {
		case unreported && heldBack:
			w.broke(RuleLag, "%s is held back from its new reader, and isn't reported", repo.names(w.whole))
		case unreported:
			w.broke(RuleLag, "%s lacks a push that was acknowledged %v before, and isn't reported", repo.names(w.whole), overdue)
		case i >= 0 && lag.Behind[i].Seconds < (overdue-slack).Seconds():
			w.broke(RuleLagExact, "%+v is reported for a push that was acknowledged %v before", lag.Behind[i], overdue)
		}
	}
	for _, behind := range lag.Behind {
		if strings.HasPrefix(behind.Repo, w.Namespace) {
			w.isBehind(behind, fitting)
		}
	}
}

// overdueIfHeldBack is overdue for a repository that is held back. The answer shows nothing of its
// commit, so that may be any that still lacks a push.
func (w *walk) overdueIfHeldBack(repo *repository, snapshot string) time.Duration {
	for _, c := range slices.Backward(w.indexed(repo, snapshot, w.first)) {
		if len(c.successors(w.call.End)) > 0 {
			return w.overdue(c)
		}
	}
	return 0
}

// commitOfResults returns the commit at which a single page has results from a repository, or nil.
func (w *walk) commitOfResults(repo *repository) *commit {
	if len(w.pages) != 1 {
		return nil
	}
	for _, result := range w.pages[0].Answer.Results {
		for _, location := range result.Locations {
			if c := w.commits[location.Commit]; c != nil && c.repo == repo {
				return c
			}
		}
	}
	return nil
}

// showsHeldBack reports whether a single page says that a repository has no commit, though it has. So
// the page itself shows that the caller is a new reader, even if the grant is still unanswered.
func (w *walk) showsHeldBack(repo *repository, commits []*commit) bool {
	if len(w.pages) != 1 || commits[0] != repo.heldBack || slices.Contains(commits, repo.root) {
		return false
	}
	for name, id := range w.pages[0].Answer.Commits {
		if id == "" && repo.named(name, w.first) == certain {
			return true
		}
	}
	return false
}

// isBehind checks that a reported repository is readable and in scope, and lacks a push of that age.
// One that is held back from the caller lacks all its pushes, and is reported at any age.
func (w *walk) isBehind(behind contract.Behind, fitting map[*repository][]*commit) {
	age := max(lagAfter, time.Duration(behind.Seconds*float64(time.Second)))
	lacksOne := func(c *commit) bool { return c == c.repo.heldBack || len(c.successors(w.call.End-age+slack)) > 0 }
	meant := w.mayName(behind.Repo)
	if len(meant) > 0 && !slices.ContainsFunc(meant, func(repo *repository) bool {
		return w.admits(repo) != impossible && slices.ContainsFunc(fitting[repo], lacksOne)
	}) {
		w.broke(RuleLagExact, "%+v is reported, and is out of scope or lacks no push that old", behind)
	}
}
