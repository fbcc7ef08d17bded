package checker

import (
	"maps"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// checkWatch judges a read of a watch, or of its feed.
func (j judge) checkWatch(r *watchRead) {
	j.refusal()
	if !r.ok() {
		return
	}
	states := j.statesDuring(r.Name, r.window)
	isReadable := slices.ContainsFunc(states, func(s patchState) bool { return s.isReadBy(r.User) })
	showable := map[patchMatch]bool{}
	for _, s := range states {
		for _, commits := range s.showable {
			maps.Copy(showable, matchesOf(commits))
		}
	}
	if r.Answer == nil {
		j.checkFeed(r.Feed, isReadable, showable)
		return
	}
	page := r.Answer
	if !isReadable && len(page.Events)+len(page.Withheld) > 0 {
		j.broke(RuleAccess, "it shows a history that the watch's user can't read")
		return
	}
	if page.Cursor == "" || len(page.Events) > r.Limit || slices.Contains(page.Reasons, contract.ReasonMissing) || slices.Contains(page.Reasons, contract.ReasonBudget) {
		j.broke(RuleForm, "it has %d events, the cursor %q and the reasons %v", len(page.Events), page.Cursor, page.Reasons)
	}
	for _, e := range page.Events {
		j.checkEvent(e, showable)
	}
	j.checkNews(r)
	if !page.More {
		j.checkNoGap(r)
	}
}

func (j judge) checkFeed(feed string, isReadable bool, showable map[patchMatch]bool) {
	patches := map[patchID]bool{}
	for match := range showable {
		patches[idOfPatch(match.commit, match.path)] = true
	}
	switch entries := strings.Count(feed, "<entry>"); {
	case strings.Contains(feed, patchWord):
		j.broke(RuleWatch, "the feed has code, or the query")
	case entries > 0 && !isReadable:
		j.broke(RuleAccess, "the feed shows a history that the watch's user can't read")
	case entries > len(patches):
		j.broke(RuleWithheld, "the feed has %d entries, and only %d patches may be shown", entries, len(patches))
	}
}

// checkEvent wants all the matching lines of a patch that may be shown, and no other.
func (j judge) checkEvent(e contract.Event, showable map[patchMatch]bool) {
	unseen := maps.Clone(showable)
	maps.DeleteFunc(unseen, func(match patchMatch, _ bool) bool { return match.commit != e.Commit || match.path != e.Path })
	if len(unseen) == 0 {
		j.broke(RuleWithheld, "it shows the patch of %s in %s, which was rewritten, turned off or unfinished", e.Path, e.Commit)
		return
	}
	// Pulls may have given the commit several dates and places. The event must be wholly of one of those.
	own := matchAt(e.Location, contract.Line{})
	maps.DeleteFunc(unseen, func(match patchMatch, _ bool) bool {
		return match.date != own.date || match.isMainline != own.isMainline
	})
	lines := len(unseen)
	for _, line := range e.Lines {
		delete(unseen, matchAt(e.Location, line))
	}
	if len(unseen) > 0 || len(e.Lines) != lines || lines == 0 {
		j.broke(RuleInCommit, "the patch of %s in %s has other lines than %+v", e.Path, e.Commit, e.Lines)
	}
}

// checkNews wants no patch twice, and none that was searchable before the watch. A history that is turned off and on arrives anew.
func (j judge) checkNews(r *watchRead) {
	since := j.statesDuring(r.Name, window{r.Made.Start, r.End})
	if slices.ContainsFunc(since, func(s patchState) bool { return s.History == "off" }) {
		return
	}
	known := slices.Clone(r.Given)
	if before := since[0]; before.searchable > 0 {
		known = append(known, patchesOf(before.showable[before.searchable-1])...)
	}
	for _, id := range patchesIn(r.Answer) {
		if slices.Contains(known, id) {
			j.broke(RuleWatch, "the patch %s was given before, or is older than the watch", id)
		}
		known = append(known, id)
	}
}

// checkNoGap is for a page that has caught up. It owes each patch that is searchable now, was first pushed since the watch was made or in
// an import that was unfinished then, and has been the user's to read ever since. That the history was withheld meanwhile is no excuse.
func (j judge) checkNoGap(r *watchRead) {
	during := j.statesDuring(r.Name, r.window)
	if slices.ContainsFunc(during, func(s patchState) bool { return s.searchable == 0 }) {
		return
	}
	searchable, given := patchesOf(during[0].showable[during[0].searchable-1]), slices.Concat(r.Given, patchesIn(r.Answer))
	for _, s := range slices.Backward(j.statesDuring(r.Name, window{r.Made.End, r.End})) {
		if !s.isReadBy(r.User) || s.mayHoldBack || s.Start <= r.Made.End && s.End >= r.Made.Start {
			return
		}
		owed := s.pushed
		if s.Start <= r.Made.End {
			owed = s.hidden
		}
		for _, id := range owed {
			if slices.Contains(searchable, id) && !slices.Contains(given, id) {
				j.broke(RuleWatch, "no event has the patch %s, which was searchable", id)
			}
		}
	}
}

func patchesOf(commits []contract.Commit) (ids []patchID) {
	for _, commit := range commits {
		for _, patch := range commit.Patches {
			ids = append(ids, idOfPatch(commit.ID, patch.Path))
		}
	}
	return ids
}
