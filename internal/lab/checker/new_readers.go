package checker

import (
	"slices"
	"time"
)

// visible returns the commits at which a user may see a repository in a snapshot that was taken
// during w, oldest first. There is always one.
func (h *history) visible(user string, repo *repository, snapshot string, w window) []*commit {
	indexed := h.indexed(repo, snapshot, w)
	if user == admin {
		return indexed
	}
	if h.canRead(user, repo, w) == impossible {
		return []*commit{repo.root}
	}
	visible := slices.DeleteFunc(slices.Clone(indexed), func(c *commit) bool { return h.replacedBefore(user, c, w) })
	if len(visible) == 0 || h.mayBeHeldBack(user, indexed[0], w) {
		return append([]*commit{repo.heldBack}, visible...)
	}
	return visible
}

// replacedBefore reports whether a commit had certainly been replaced before the repository's own
// settings let the user in. That is so if at some instant between the replacement and w, the settings
// were shut to the user and to every team that the user has since been in.
func (h *history) replacedBefore(user string, c *commit, w window) bool {
	next := c.next()
	if user == admin || c.id == "" || next == nil {
		return false
	}
	// Settings are best known just after an answer.
	shutJustAfter := func(answer time.Duration) bool {
		if answer < next.known || answer >= w.Start {
			return false
		}
		at := answer + 1
		return h.admitted(user, c.repo, window{at, at}, window{at, w.End}) == impossible
	}
	return shutJustAfter(next.known) || slices.ContainsFunc(c.repo.settings, func(set *write) bool { return shutJustAfter(set.End) })
}

// mayBeHeldBack reports whether the user may have to wait for a push that follows this commit,
// having been added to the repository's readers after that push landed.
func (h *history) mayBeHeldBack(user string, c *commit, w window) bool {
	pushed := never
	for _, push := range c.successors(w.End) {
		pushed = min(pushed, push.sent)
	}
	// An answer without pending says that the wait is over.
	mayStillWait := func(set *write) bool {
		lands := set.effect()
		return lands.Start <= w.End && lands.End >= pushed && (lands.End >= w.Start || set.Receipt != nil && set.Receipt.Pending)
	}
	if pushed == never || !slices.ContainsFunc(c.repo.settings, mayStillWait) {
		return false
	}
	return !h.listedThroughout(user, c.repo, window{min(pushed, w.Start), w.End}, w)
}

// listedThroughout reports whether one and the same setting certainly let the user in for all of a
// window. Somebody whose team is swapped for another of theirs may count as a new reader.
func (h *history) listedThroughout(user string, repo *repository, settings, teams window) bool {
	if across(repo.public.during(settings), sure) == certain {
		return true
	}
	lists := repo.readers.during(settings)
	return slices.ContainsFunc(lists[0], func(reader string) bool {
		listed := across(lists, func(readers []string) certainty { return sure(slices.Contains(readers, reader)) })
		return min(listed, h.covers(reader, user, teams)) == certain
	})
}
