package checker

import (
	"slices"
	"strings"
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

// replacedBefore reports whether a commit had certainly been replaced before the user was let in.
// That is so if the user was shut out at some instant between the replacement and w.
func (h *history) replacedBefore(user string, c *commit, w window) bool {
	next := c.next()
	if user == admin || c.id == "" || next == nil || next.known >= w.Start {
		return false
	}
	shutAt := func(at time.Duration) bool { return h.admitted(user, c.repo, window{at, at}) == impossible }
	// Access is best known just after an answer.
	return shutAt(next.known+1) || slices.ContainsFunc(h.accessWrites(c.repo, window{next.known, w.Start}), func(set *write) bool {
		return set.End >= next.known && set.End < w.Start && shutAt(set.End+1)
	})
}

// accessWrites returns the writes of a repository's settings, and of the teams that may have read it during a window.
func (h *history) accessWrites(repo *repository, during window) []*write {
	writes := slices.Clone(repo.settings)
	readers := slices.Concat(repo.readers.during(during)...)
	slices.Sort(readers)
	for _, reader := range slices.Compact(readers) {
		if team, isTeam := strings.CutPrefix(reader, "team:"); isTeam {
			for _, assigned := range h.teamVersions[team] {
				writes = append(writes, assigned.value.madeBy)
			}
		}
	}
	return writes
}

// mayBeHeldBack reports whether the user may have to wait for a push that follows this commit,
// not having been a reader when the settings or a team changed after that push landed.
func (h *history) mayBeHeldBack(user string, c *commit, w window) bool {
	pushed := never
	for _, push := range c.successors(w.End) {
		pushed = min(pushed, push.sent)
	}
	if h.AllAreHuge {
		pushed = 0
	}
	if pushed == never {
		return false
	}
	// An answer without pending says that the wait is over.
	mayStillWait := func(set *write) bool {
		lands := set.effect()
		return lands.Start <= w.End && lands.End >= pushed && (lands.End >= w.Start || set.Receipt != nil && set.Receipt.Pending)
	}
	writes := h.accessWrites(c.repo, window{pushed, w.End})
	return slices.ContainsFunc(writes, func(set *write) bool {
		if !mayStillWait(set) || set.Kind == writeTeam && !slices.Contains(set.Members, user) {
			return false
		}
		joinedSince := func(join *write) bool {
			return join.Start > set.effect().fenced && join.End < w.Start && h.letInWithNoWait(user, c.repo, join)
		}
		lands := window{set.effect().Start, min(set.effect().End, w.End)}
		return h.admitted(user, c.repo, lands) != certain && !slices.ContainsFunc(writes, joinedSince)
	})
}

// letInWithNoWait reports whether a write certainly put the user in a team that read the repository, and said that nothing was pending.
func (h *history) letInWithNoWait(user string, repo *repository, join *write) bool {
	if join.Kind != writeTeam || join.Receipt == nil || join.Receipt.Pending || !slices.Contains(join.Members, user) {
		return false
	}
	team := "team:" + join.Name
	listed := across(repo.readers.during(join.window), func(readers []string) certainty { return sure(slices.Contains(readers, team)) })
	wasOutside := !slices.ContainsFunc(h.teamVersions[join.Name], func(other assignment[version]) bool {
		return other.value.madeBy != join && other.Start <= join.End && other.fenced >= join.Start
	}) && h.covers(team, user, window{join.Start - 1, join.Start - 1}) == impossible
	return wasOutside && listed == certain && across(repo.public.during(join.window), sure) == impossible
}
