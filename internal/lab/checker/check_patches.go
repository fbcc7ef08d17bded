package checker

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// patchState is a repository with a history, after one of its writes.
type patchState struct {
	// window is when the write may have landed.
	window
	patchSettings
	// commits are those of the history, whether or not it is withheld.
	commits []contract.Commit
	// showable has the history after each push that reached its branch, since the last rewrite. A search may be at any, and at no other.
	showable [][]contract.Commit
	// searchable counts those up to the last that every reader's search must have reached.
	searchable int
	// pushed has the patches that this write was the first to send, sent all so far, and hidden those of unfinished pushes since the last that finished.
	pushed, sent, hidden []patchID
	// mayHoldBack says that it may have left new readers waiting.
	mayHoldBack bool
}

func (s patchState) after(w *patchCall) patchState {
	s.window, s.pushed, s.mayHoldBack = w.window, nil, false
	if w.unknown() {
		s.End = never
	}
	switch {
	case w.Delete:
		return patchState{window: s.window}
	case w.Settings != nil:
		s.Public, s.Readers = w.Settings.Public, w.Settings.Readers
		if w.Settings.History != "" {
			s.History = w.Settings.History
		}
		if s.History == "off" {
			s.commits, s.showable, s.searchable, s.sent, s.hidden = nil, nil, 0, nil, nil
		}
		if w.Receipt == nil || w.Receipt.Pending {
			s.searchable, s.mayHoldBack = 0, true
		}
	case w.Branch != nil && !w.Branch.FastForward:
		s.showable, s.searchable = nil, 0
	case w.History != nil:
		kept := 1 + slices.IndexFunc(s.commits, func(c contract.Commit) bool { return c.ID == w.History.Base })
		s.commits = slices.Concat(s.commits[:kept], w.History.Commits)
		s.pushed = slices.DeleteFunc(patchesOf(w.History.Commits), func(id patchID) bool { return slices.Contains(s.sent, id) })
		s.sent = slices.Concat(s.sent, s.pushed)
		if w.History.Unfinished {
			s.showable, s.searchable, s.hidden = nil, 0, slices.Concat(s.hidden, s.pushed)
			break
		}
		s.hidden = nil
		s.showable = append(slices.Clip(s.showable), s.commits)
		if w.Ack != nil && w.Ack.Searchable {
			s.searchable = len(s.showable)
		}
	}
	return s
}

func (s patchState) isReadBy(user string) bool {
	isOn := s.History == "readers" || s.History == "public"
	return isOn && (user == admin || slices.Contains(s.Readers, "user:"+user) || s.History == "public" && s.Public)
}

func (h *history) addPatchWrite(w *patchCall) {
	if w.Search != nil || w.void() {
		return
	}
	states := h.patchStates[w.Name]
	if len(states) == 0 {
		states = []patchState{{}}
	}
	h.patchStates[w.Name] = append(states, states[len(states)-1].after(w))
}

// statesDuring returns those that a repository may have been in at some time in a window, in order.
func (h *history) statesDuring(name string, w window) []patchState {
	states := h.patchStates[name]
	if len(states) == 0 {
		return []patchState{{}}
	}
	first, end := 0, 1
	for i, s := range states {
		if s.End < w.Start {
			first = i
		}
		if s.Start <= w.End {
			end = i + 1
		}
	}
	return states[first:end]
}

// checkPatches judges a call to a repository with a history.
func (j judge) checkPatches(p *patchCall) {
	if p.Search != nil && p.Search.Snapshot != "" {
		j.refusal("snapshot_expired")
	} else {
		j.refusal()
	}
	page := p.Answer
	if page == nil {
		return
	}
	if !strings.HasPrefix(p.Search.Query, "type:diff ") {
		if len(page.Results) > 0 || page.Has(contract.ReasonHistory) {
			j.broke(RuleMatch, "a search of files shows a history")
		}
		return
	}
	states, commit := j.statesDuring(p.Name, p.window), page.Commits[p.Name]
	isWithheld := page.Has(contract.ReasonHistory)
	if isWithheld != slices.Contains(page.Withheld, p.Name) || isWithheld && len(page.Results) > 0 {
		j.broke(RuleForm, "it has the reasons %v, withholds %v, and has %d results", page.Reasons, page.Withheld, len(page.Results))
	}
	readable := slices.DeleteFunc(slices.Clone(states), func(s patchState) bool { return !s.isReadBy(p.User) })
	if page.WithHistory != nil && (len(readable) == 0 && *page.WithHistory != 0 || len(readable) == len(states) && p.Search.Snapshot == "" && *page.WithHistory != 1) {
		j.broke(RuleForm, "it counts %d histories that the caller can read", *page.WithHistory)
	}
	if len(readable) == 0 && (len(page.Results) > 0 || commit != "" || isWithheld) {
		j.broke(RuleAccess, "it shows a history that the caller can't read")
		return
	}
	// Nothing may hide the history during a fresh search, if it was searchable and readable throughout.
	isSure := p.Search.Snapshot == "" && len(readable) == len(states)
	isOwed := isSure && !slices.ContainsFunc(states, func(s patchState) bool { return s.searchable == 0 })
	if isOwed && (isWithheld || !slices.ContainsFunc(states, func(s patchState) bool { return indexOfTip(s.showable[s.searchable-1:], commit) >= 0 })) {
		j.broke(RuleMonotonic, "it is at %q with the reasons %v, though a later history was searchable", commit, page.Reasons)
	}
	if commit != "" && !isWithheld || len(page.Results) > 0 {
		j.checkShown(page, states, commit)
	}
}

func indexOfTip(histories [][]contract.Commit, commit string) int {
	return slices.IndexFunc(histories, func(commits []contract.Commit) bool { return lastID(commits) == commit })
}

func (j judge) checkShown(page *contract.Page, states []patchState, commit string) {
	at := slices.IndexFunc(states, func(s patchState) bool { return indexOfTip(s.showable, commit) >= 0 })
	if at < 0 {
		j.broke(RuleWithheld, "it shows the history at %q, which was rewritten, turned off or unfinished", commit)
		return
	}
	unseen := matchesOf(states[at].showable[indexOfTip(states[at].showable, commit)])
	var newer time.Time
	for i, result := range page.Results {
		for _, location := range result.Locations {
			for _, line := range result.Lines {
				match := matchAt(location, line)
				if !unseen[match] {
					j.broke(RuleInCommit, "the history at %s doesn't have %+v, or has it once", commit, match)
				}
				delete(unseen, match)
			}
		}
		if i > 0 && result.Locations[0].Date.After(newer) {
			j.broke(RuleOrder, "a patch of %v follows an older one", result.Locations[0].Date)
		}
		newer = result.Locations[0].Date
	}
	if len(unseen) > 0 && !page.Has(contract.ReasonMissing) && !page.Has(contract.ReasonBudget) {
		j.broke(RuleComplete, "it lacks %d lines of the history at %s", len(unseen), commit)
	}
}

// patchMatch is a matching line in one commit's patch.
type patchMatch struct {
	commit, path string
	date         int64
	isMainline   bool
	sign         string
	number       int
	text         string
}

func matchAt(location contract.Location, line contract.Line) patchMatch {
	return patchMatch{location.Commit, location.Path, location.Date.Unix(), location.Mainline != nil && *location.Mainline, line.Sign, line.Number, line.Text}
}

// matchesOf takes the load's patches, each of which has one hunk that begins at the same line on both sides.
func matchesOf(commits []contract.Commit) map[patchMatch]bool {
	matches := map[patchMatch]bool{}
	var parents int64
	for i, commit := range commits {
		merge := commits[i+slices.IndexFunc(commits[i:], func(c contract.Commit) bool { return !c.Side })]
		date := max(parents, merge.Date.Unix())
		parents = date
		if commit.Side && !commit.Date.IsZero() {
			date = commit.Date.Unix()
		}
		for _, patch := range commit.Patches {
			var first int
			_, _ = fmt.Sscanf(patch.Content, "@@ -%d", &first) // Without it, no number matches.
			counts := map[string]int{}
			for line := range strings.Lines(patch.Content) {
				sign, text := line[:1], strings.TrimSuffix(line[1:], "\n")
				if strings.Contains(text, patchWord) {
					matches[patchMatch{commit.ID, patch.Path, date, !commit.Side, sign, first + counts[sign], text}] = true
				}
				counts[sign]++
			}
		}
	}
	return matches
}
