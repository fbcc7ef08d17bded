package state

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// Someone who pushes the removal of a secret and then opens the repository must not
// publish the secret. But the change of settings holds at once, and the push only when
// it is published. An embargo bridges that gap: until then, the repository is withheld
// from everyone who couldn't read it before the change.
//
// That depends on the teams of that time, and not of today. Teams are taken as they were before the
// change's entry, whose commands were all in flight together, and so may count in any order.

// embargoes indexes the rows of tableEmbargo. Readers share its slices, so no element is ever changed.
type embargoes struct {
	running []*wire.Embargo
	// ended is kept back to the snapshot horizon, in order of Ended.
	ended []*wire.Embargo
}

func embargoKey(e *wire.Embargo) key {
	return in(tableEmbargo).id(e.Repo).epoch(e.Began).epoch(e.PushNumber).id(e.Before)
}

func (r *rows) loadEmbargoes() (all embargoes) {
	for _, value := range r.under(in(tableEmbargo)) {
		e := &wire.Embargo{}
		r.decode(value, e)
		if e.Ended == 0 {
			all.running = append(all.running, e)
		} else {
			all.ended = append(all.ended, e)
		}
	}
	slices.SortStableFunc(all.ended, func(a, b *wire.Embargo) int { return cmp.Compare(a.Ended, b.Ended) })
	return all
}

func (all embargoes) endedAfter(epoch uint64) []*wire.Embargo {
	first := sort.Search(len(all.ended), func(i int) bool { return all.ended[i].Ended > epoch })
	return all.ended[first:]
}

// unendedAt yields the embargoes that hold at an epoch or a later one.
func (all embargoes) unendedAt(epoch uint64) iter.Seq[*wire.Embargo] {
	return func(yield func(*wire.Embargo) bool) {
		for _, list := range [][]*wire.Embargo{all.running, all.endedAfter(epoch)} {
			for _, e := range list {
				if !yield(e) {
					return
				}
			}
		}
	}
}

// addsReaders reports whether a change lets anyone read a repository who can't now.
func addsReaders(repo *wire.Repo, c *wire.SetRepo) bool {
	if repo.Public {
		return false
	}
	return c.GetPublic() || slices.ContainsFunc(c.Readers.GetPrincipals(), func(principal string) bool {
		_, listed := slices.BinarySearch(repo.Readers, principal)
		return !listed
	})
}

// beginEmbargo is called before a change that adds readers. It does nothing unless a
// commit that has already been replaced is searchable, or is still to become so.
func (t *txn) beginEmbargo(repo *wire.Repo) {
	last := repo.Acknowledged.GetNumber()
	if last < 2 || last == repo.Indexed.GetNumber() {
		return
	}
	e := &wire.Embargo{Repo: repo.Id, PushNumber: last, Before: repo.Word, Began: t.meta.Epoch}
	if slices.ContainsFunc(t.embargoes.running, func(other *wire.Embargo) bool {
		// At another epoch the same list may have stood for other people.
		sameTeams := other.Began == e.Began || !t.since(3)
		return other.Repo == e.Repo && other.PushNumber == e.PushNumber && other.Before == e.Before && sameTeams
	}) {
		return
	}
	t.keepList(access.Word(e.Before).List())
	t.put(embargoKey(e), e)
	t.embargoes.running = append(slices.Clip(t.embargoes.running), e)
}

// endEmbargoes ends those of a repository that wait for its pushes up to a number.
func (t *txn) endEmbargoes(repo uint32, through uint64) {
	over := func(e *wire.Embargo) bool { return e.Repo == repo && e.PushNumber <= through }
	if !slices.ContainsFunc(t.embargoes.running, over) {
		return
	}
	// Rows are read in the order of their keys, so that replicas queue the same chores whenever they started.
	for _, value := range t.under(in(tableEmbargo).id(repo)) {
		e := &wire.Embargo{}
		t.decode(value, e)
		if e.Ended != 0 || !over(e) {
			continue
		}
		e.Ended = t.meta.Epoch
		t.put(embargoKey(e), e)
		t.later(tableAtHorizon, choreDelete, embargoKey(e))
		t.later(tableAtHorizon, choreUnlist, listKey(access.Word(e.Before).List()))
		t.embargoes.ended = append(t.embargoes.ended, e)
	}
	t.embargoes.running = slices.DeleteFunc(slices.Clone(t.embargoes.running), over)
}

// awaitedPush returns the push that the last of a repository's new readers wait for, or 0.
func (v *View) awaitedPush(repo uint32) (number uint64) {
	for _, e := range v.embargoes.running {
		if e.Repo == repo {
			number = max(number, e.PushNumber)
		}
	}
	return number
}

// embargoed lists, in order, the repositories that are withheld at an epoch from a caller whom their settings admit.
// has is the caller's rights at that epoch.
func (v *View) embargoed(who caller, has rights, epoch uint64) (repos []uint32) {
	for e := range v.embargoes.unendedAt(epoch) {
		if e.Began > epoch || !has.CanRead(v.table.Word(e.Repo, epoch)) {
			continue
		}
		// Rows are read only for someone whose teams have changed since it began.
		had := has
		if has.teamsChanged >= e.Began {
			had = v.rightsAt(who, e.Began-1)
		}
		if !had.CanRead(access.Word(e.Before)) {
			repos = append(repos, e.Repo)
		}
	}
	slices.Sort(repos)
	return slices.Compact(repos)
}
