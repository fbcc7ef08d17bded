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
// were shut to the user and to every team that the user was in from then until they were let in.
func (h *history) replacedBefore(user string, c *commit, w window) bool {
	next := c.next()
	if user == admin || c.id == "" || next == nil || next.known >= w.Start {
		return false
	}
	// Settings are best known just after an answer.
	instants := []time.Duration{next.known + 1}
	for _, set := range c.repo.settings {
		if set.End >= next.known && set.End < w.Start {
			instants = append(instants, set.End+1)
		}
	}
	for _, shut := range instants {
		admittedAt := func(at, teamsUntil time.Duration) certainty {
			return h.admitted(user, c.repo, window{at, at}, window{shut, teamsUntil})
		}
		letInBy := func(at time.Duration) bool {
			return at > shut && admittedAt(shut, at) == impossible && admittedAt(at, at) == certain
		}
		if admittedAt(shut, w.End) == impossible || slices.ContainsFunc(instants, letInBy) {
			return true
		}
	}
	return false
}

// mayBeHeldBack reports whether the user may have to wait for a push that follows this commit,
// not having been a reader when the settings changed after that push landed.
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
	return pushed != never && slices.ContainsFunc(c.repo.settings, func(set *write) bool {
		lands := window{set.effect().Start, min(set.effect().End, w.End)}
		return mayStillWait(set) && h.admitted(user, c.repo, lands, lands) != certain
	})
}
