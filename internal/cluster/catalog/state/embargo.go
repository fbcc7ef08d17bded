package state

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// Someone who pushes the removal of a secret and then opens the repository must not
// publish the secret. But a change of settings or of a team holds at once, and the push only when
// it is published. An embargo bridges that gap: until then, the repository is withheld
// from everyone who couldn't read it before the change.
//
// That depends on the teams of that time, and not of today. Teams are taken as they were before the
// change's entry, whose commands were all in flight together, and so may count in any order.
//
// What is public is visible to everyone, and a search's time tells of what is visible. So a repository that is
// made public has an access.Opening Word until its embargoes have ended, and the replaced commit is never filed as public.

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
	return c.GetPublic() || !listsAll(repo.Readers, c.Readers.GetPrincipals())
}

// listsAll reports whether a sorted list of readers has all of some principals.
func listsAll(readers, principals []string) bool {
	return !slices.ContainsFunc(principals, func(principal string) bool {
		_, listed := slices.BinarySearch(readers, principal)
		return !listed
	})
}

// removesReaders reports whether a change may take a repository from someone.
func removesReaders(repo *wire.Repo, c *wire.SetRepo) bool {
	if repo.Public {
		return c.Public != nil && !*c.Public
	}
	if c.Readers == nil {
		return false
	}
	return !listsAll(sortedSet(c.Readers.Principals), repo.Readers)
}

// beginEmbargoes is called before a change that adds readers.
func (t *txn) beginEmbargoes(repos []*wire.Repo, sameTeamsFrom uint64) {
	var pushes []awaiting
	for _, repo := range repos {
		if hasReplacedCommit(repo) {
			pushes = append(pushes, awaiting{repo.Id, repo.Acknowledged.Number, repo.Word})
		}
	}
	if len(pushes) > 0 {
		t.embargoFor(pushes, sameTeamsFrom)
	}
}

// hasReplacedCommit reports whether a commit that has already been replaced is searchable, or is still to become so.
func hasReplacedCommit(repo *wire.Repo) bool {
	last := repo.Acknowledged.GetNumber()
	return last >= 2 && last != repo.Indexed.GetNumber()
}

// awaiting is a repository's last pending push, with its Word before a change.
type awaiting struct {
	repo   uint32
	push   uint64
	before uint32
}

// embargoFor begins embargoes. It leaves out any whose like is running, and began at sameTeamsFrom or later.
func (t *txn) embargoFor(pushes []awaiting, sameTeamsFrom uint64) {
	covered := map[awaiting]bool{}
	for _, e := range t.embargoes.running {
		if e.Began >= sameTeamsFrom {
			covered[awaiting{e.Repo, e.PushNumber, e.Before}] = true
		}
	}
	t.embargoes.running = slices.Clip(t.embargoes.running)
	for _, a := range pushes {
		if covered[a] {
			continue
		}
		e := &wire.Embargo{Repo: a.repo, PushNumber: a.push, Before: a.before, Began: t.meta.Epoch}
		t.keepList(access.Word(e.Before).List())
		t.put(embargoKey(e), e)
		t.embargoes.running = append(t.embargoes.running, e)
	}
}

// listsOpened returns a test of whether joining a team lets users into a reader list, as that was before this entry.
// With no users it is for anyone.
func (t *txn) listsOpened(team string, users []string) (opens func(list uint32) bool) {
	if team != api.RosterTeam || !t.HasFormat(6) {
		return t.listsOf("team:" + team).Contains
	}
	// The roster opens all that its new members have been given in any way.
	if len(users) == 0 {
		return func(list uint32) bool { return list != 0 }
	}
	principals := []string{"team:" + team}
	for _, user := range users {
		teams, _ := t.teams(user, now)
		principals = append(principals, principalsOf(user, teams)...)
	}
	lists := roaring.New()
	for _, principal := range sortedSet(principals) {
		lists.Or(t.listsOf(principal))
	}
	return lists.Contains
}

// holdBack is called before some of the users whom a command names join a team. It tells the result what they all wait for.
func (t *txn) holdBack(team string, named, joining []string, teamsChanged func(user string) uint64, result *wire.Result) {
	opens := t.listsOpened(team, named)
	if pushes := t.pendingIn(opens); len(pushes) > 0 && len(joining) > 0 {
		// An embargo that began after their teams last changed holds them back already. So
		// a stream of new members adds none while shards are behind.
		var changed uint64
		for _, user := range joining {
			changed = max(changed, teamsChanged(user))
		}
		t.embargoFor(pushes, min(changed+1, t.meta.Epoch))
	}
	result.Awaited = t.awaitedThrough(opens)
}

// awaitedThrough returns all that the new readers of some lists wait for.
func (t *txn) awaitedThrough(opens func(list uint32) bool) []*wire.AwaitedPush {
	return append(t.awaitedIn(t.readThrough(opens)), t.refilingsInto(opens)...)
}

// readThrough returns a test of whether a repository had one of some lists before this entry. It reads no row for each.
func (t *txn) readThrough(opens func(list uint32) bool) func(repo uint32) bool {
	return func(repo uint32) bool { return opens(t.table.Word(repo, now).List()) }
}

// pendingIn returns the repositories of some lists with a pending push that replaces a commit, in order of id.
func (t *txn) pendingIn(opens func(list uint32) bool) (pushes []awaiting) {
	reads := t.readThrough(opens)
	for repo, queue := range t.pushes.byRepo {
		if last := queue[len(queue)-1].Commit.Number; last > 1 && reads(repo) {
			pushes = append(pushes, awaiting{repo, last, uint32(t.table.Word(repo, now))})
		}
	}
	slices.SortFunc(pushes, func(a, b awaiting) int { return cmp.Compare(a.repo, b.repo) })
	return pushes
}

// awaitedIn returns the pushes that the last of some repositories' new readers may wait for.
func (t *txn) awaitedIn(reads func(repo uint32) bool) (pushes []*wire.AwaitedPush) {
	last := map[uint32]uint64{}
	for _, e := range t.embargoes.running {
		if reads(e.Repo) {
			last[e.Repo] = max(last[e.Repo], e.PushNumber)
		}
	}
	for _, repo := range slices.Sorted(maps.Keys(last)) {
		pushes = append(pushes, &wire.AwaitedPush{Repo: repo, PushNumber: last[repo]})
	}
	return pushes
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

// openingReaders is the list of an opening repository. No caller has its principal.
func openingReaders(repo uint32) []string { return []string{fmt.Sprint("opening:", repo)} }

// finishOpening gives a repository its public Word, once it has no embargo left.
func (t *txn) finishOpening(repo *wire.Repo) {
	if access.Word(repo.Word).IsOpening() && t.awaitedPush(repo.Id) == 0 {
		settings := repo
		if repo.Parent != 0 {
			settings = t.briefRepo(repo.Parent, now)
		}
		t.changeWords([]*wire.Repo{repo}, func() { t.setWord(repo, t.publicWord(settings, repo.Id)) })
		t.putRepo(repo)
	}
}

// withOpening returns the caller at the snapshot as shards must know them: with the lists of the opening repositories that
// aren't withheld. It also returns those repositories, for wire.View.Opening.
func (s *scope) withOpening() (access.Reader, []*wire.OpeningRepo) {
	lists := roaring.New()
	var opening []*wire.OpeningRepo
	add := func(repo uint32, word access.Word) {
		if word.IsOpening() && !s.withholds(repo) && !lists.Contains(word.List()) {
			lists.Add(word.List())
			opening = append(opening, &wire.OpeningRepo{Id: repo, Stars: s.starsOf(repo, s.content)})
		}
	}
	for e := range s.embargoes.unendedAt(s.content) {
		add(e.Repo, s.table.Word(e.Repo, s.content))
	}
	for _, repo := range s.filed {
		add(repo.Id, access.Word(repo.Word))
	}
	if lists.IsEmpty() {
		return s.then, nil
	}
	slices.SortFunc(opening, func(a, b *wire.OpeningRepo) int { return cmp.Compare(a.Id, b.Id) })
	return access.Reader{Admin: s.then.Admin, Lists: roaring.Or(s.then.Lists, lists)}, opening
}

// awaitsPushes reports whether the answer to a change waits for the repository's embargoes. One that names the
// same readers again may be the retry of a grant. A removal never waits.
func awaitsPushes(repo *wire.Repo, c *wire.SetRepo) bool {
	if repo.Public {
		return c.GetPublic()
	}
	sameReaders := c.Readers != nil && slices.Equal(repo.Readers, sortedSet(c.Readers.Principals))
	return addsReaders(repo, c) || sameReaders && len(repo.Readers) > 0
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
	earlier := map[uint64]rights{} // by the epoch at which embargoes began
	for e := range v.embargoes.unendedAt(epoch) {
		if e.Began > epoch || !has.CanRead(v.table.Word(e.Repo, epoch)) {
			continue
		}
		// Rows are read only for someone whose teams have changed since it began.
		had := has
		if has.teamsChanged >= e.Began {
			if _, known := earlier[e.Began]; !known {
				earlier[e.Began] = v.rightsAt(who, e.Began-1)
			}
			had = earlier[e.Began]
		}
		if !had.CanRead(access.Word(e.Before)) {
			repos = append(repos, e.Repo)
		}
	}
	slices.Sort(repos)
	return slices.Compact(repos)
}
