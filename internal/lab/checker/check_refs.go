package checker

import (
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

// searchedRefs checks what an export's closing line names as searched. Clients show each of those that has no match as clean.
func (w *walk) searchedRefs() {
	last := w.pages[len(w.pages)-1]
	if !w.Export || !w.TellsOfLosses || !w.Query.Root.HasRefs() || last.Answer.Has(contract.ReasonBudget) {
		return
	}
	w.turnTo(last, len(w.pages)-1)
	closing, named := last.Export.Closing, map[*repository]bool{}
	for _, name := range closing.Refs {
		if !strings.HasPrefix(name, w.Namespace) {
			continue
		}
		repos := w.mayName(name)
		for _, repo := range repos {
			named[repo] = true
		}
		wasSearched := func(repo *repository) bool { return w.mayHaveSearched(repo, last.Answer) }
		if len(repos) > 0 && !slices.ContainsFunc(repos, wasSearched) {
			w.broke(RuleSearched, "it names %s as searched, and doesn't select it or lacks its matches", name)
		}
	}
	if !closing.MoreRefs {
		w.namesAllSelected(&closing.Coverage, named)
	}
}

func (w *walk) mayHaveSearched(repo *repository, last *contract.Page) bool {
	if w.searchesAt(w.indexed(repo, w.snapshot, w.first)) == impossible || w.canRead(w.User, repo, w.first) == impossible {
		return false
	}
	if last.Has(contract.ReasonAccessLost) && w.canRead(w.User, repo, w.whole) != certain {
		return true
	}
	isWhole := func(c *commit) bool { return len(w.omissions(c, last).unexcused) == 0 }
	return slices.ContainsFunc(w.visible(w.User, repo, w.snapshot, w.first), isWhole)
}

// namesAllSelected checks that an export's refs, or a count's groups, have each ref and default branch that was certainly searched.
func (w *walk) namesAllSelected(answer *contract.Coverage, named map[*repository]bool) {
	if answer.Has(contract.ReasonMissing) {
		return
	}
	for _, repo := range w.alive(w.whole) {
		if named[repo] || w.damaged[repo] || w.canRead(w.User, repo, w.whole) != certain {
			continue
		}
		visible := w.visible(w.User, repo, w.snapshot, w.first)
		if !hasCommit(visible, "") && w.searchesAt(visible) == certain {
			w.broke(RuleSearched, "it doesn't name %s, which it selects", repo.names(w.whole))
		}
	}
}

// searchesAt says whether the query selects a repository that is at one of some commits, by its names and its settings.
func (w *walk) searchesAt(commits []*commit) certainty {
	var docs []oracle.Doc
	for _, c := range commits {
		for _, doc := range w.variants(c) {
			for _, branch := range c.branches() {
				doc.Branch = branch
				docs = append(docs, doc)
			}
		}
	}
	return across(docs, func(doc oracle.Doc) certainty { return sure(w.matcher.Searches(doc)) })
}

// admits says whether the query's names select a repository, whichever name its default branch has had.
func (w *walk) admits(repo *repository) certainty { return w.admitsAt(repo, []*commit{repo.root}) }

// admitsAt is admits for a repository that is at one of some commits, since a default branch's name belongs to its commit.
func (w *walk) admitsAt(repo *repository, commits []*commit) certainty {
	return across(repo.names(w.whole), func(name string) certainty { return w.admitsAs(name, commits) })
}

func (w *walk) admitsAs(name string, commits []*commit) certainty {
	return across(commits, func(c *commit) certainty {
		return across(c.branches(), func(branch string) certainty {
			return across(c.repo.topics.during(w.whole), func(topics []string) certainty { return sure(w.matcher.Admits(name, branch, topics...)) })
		})
	})
}

// branches returns the names by which a default branch at this commit may go. With no commit, that is any that a push has given it.
func (c *commit) branches() []string {
	if c.id == "" && len(c.repo.branches) > 0 {
		return c.repo.branches
	}
	return []string{c.branch}
}
