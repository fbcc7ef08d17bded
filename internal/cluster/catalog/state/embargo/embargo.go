package embargo

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// Who could read a repository before a change depends on the teams of that time, and not of today. Teams are taken as
// they were before the change's entry, since that entry's commands were all in flight together and may count in any order.
//
// Shards search public code for everyone, so a search's time could reveal a replaced commit that is filed as public. A
// repository that is made public therefore has an access.Opening Word until its embargoes have ended.

// Index indexes the rows of TableEmbargo. Readers share its slices, so no element is ever changed.
type Index struct {
	running []*wire.Embargo
	// ended is kept back to the snapshot horizon, in order of Ended.
	ended []*wire.Embargo
}

func embargoKey(e *wire.Embargo) rows.Key {
	return rows.In(rows.TableEmbargo).ID(e.Repo).Epoch(e.Began).Epoch(e.PushNumber).ID(e.Before)
}

// Load builds the index from the stored rows.
func Load(r *rows.Reader) (all Index) {
	for _, value := range r.Under(rows.In(rows.TableEmbargo)) {
		e := &wire.Embargo{}
		r.Decode(value, e)
		if e.Ended == 0 {
			all.running = append(all.running, e)
		} else {
			all.ended = append(all.ended, e)
		}
	}
	slices.SortStableFunc(all.ended, func(a, b *wire.Embargo) int { return cmp.Compare(a.Ended, b.Ended) })
	return all
}

func (all Index) endedAfter(epoch uint64) []*wire.Embargo {
	first := sort.Search(len(all.ended), func(i int) bool { return all.ended[i].Ended > epoch })
	return all.ended[first:]
}

// UnendedAt yields the embargoes that hold at an epoch or a later one.
func (v *View) UnendedAt(epoch uint64) iter.Seq[*wire.Embargo] {
	return func(yield func(*wire.Embargo) bool) {
		for _, list := range [][]*wire.Embargo{v.index.running, v.index.endedAfter(epoch)} {
			for _, e := range list {
				if !yield(e) {
					return
				}
			}
		}
	}
}

// Begin is called before a change that adds readers.
func (t *Txn) Begin(repos []*wire.Repo, sameTeamsFrom uint64) {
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

// HideLost is called once a push has replaced a commit that its source has lost. No snapshot from before that push shows readers the row again.
func (t *Txn) HideLost(row *wire.Repo) {
	t.index.running = slices.Clip(t.index.running)
	t.add(&wire.Embargo{Repo: row.Id, PushNumber: row.Acknowledged.Number, Before: row.Word, Began: t.meta.Epoch, HidesEarlier: true})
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
func (t *Txn) embargoFor(pushes []awaiting, sameTeamsFrom uint64) {
	covered := map[awaiting]bool{}
	for _, e := range t.index.running {
		if e.Began >= sameTeamsFrom {
			covered[awaiting{e.Repo, e.PushNumber, e.Before}] = true
		}
	}
	t.index.running = slices.Clip(t.index.running)
	for _, a := range pushes {
		if !covered[a] {
			t.add(&wire.Embargo{Repo: a.repo, PushNumber: a.push, Before: a.before, Began: t.meta.Epoch})
		}
	}
}

// add appends to the index, which the caller has clipped.
func (t *Txn) add(e *wire.Embargo) {
	t.lists.Keep(access.Word(e.Before).List())
	t.rows.Put(embargoKey(e), e)
	t.index.running = append(t.index.running, e)
}

// listsOpened returns a test of whether joining a team lets some users into a reader list that existed before this
// entry. If users is empty, the test is for any user.
func (t *Txn) listsOpened(team string, users []string) (opens func(list uint32) bool) {
	if team != api.RosterTeam || !t.meta.HasFormat(6) {
		return t.lists.Naming("team:" + team).Contains
	}
	// The roster opens all that its new members have been given in any way.
	if len(users) == 0 {
		return func(list uint32) bool { return list != 0 }
	}
	principals := []string{"team:" + team}
	for _, user := range users {
		teams, _ := t.identity.TeamsOf(user, rows.Now)
		principals = append(principals, identity.PrincipalsOf(user, teams)...)
	}
	lists := roaring.New()
	for _, principal := range fold.SortedSet(principals) {
		lists.Or(t.lists.Naming(principal))
	}
	return lists.Contains
}

// HoldBack is called before some of the users whom a command names join a team. It tells the result what they all wait for.
func (t *Txn) HoldBack(team string, named, joining []string, teamsChanged func(user string) uint64, result *wire.Result) {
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
func (t *Txn) awaitedThrough(opens func(list uint32) bool) []*wire.AwaitedPush {
	return append(t.awaitedIn(t.readThrough(opens)), t.refilings.AwaitedThrough(opens)...)
}

// readThrough returns a test of whether a repository's reader list, before this entry, passes opens. The test reads no
// row.
func (t *Txn) readThrough(opens func(list uint32) bool) func(repo uint32) bool {
	return func(repo uint32) bool { return opens(t.table.Word(repo, rows.Now).List()) }
}

// pendingIn returns the repositories of some lists with a pending push that replaces a commit, in order of id.
func (t *Txn) pendingIn(opens func(list uint32) bool) (pushes []awaiting) {
	reads := t.readThrough(opens)
	for repo, queue := range t.pushes.ByRepo {
		if last := queue[len(queue)-1].Commit.Number; last > 1 && reads(repo) {
			pushes = append(pushes, awaiting{repo, last, uint32(t.table.Word(repo, rows.Now))})
		}
	}
	slices.SortFunc(pushes, func(a, b awaiting) int { return cmp.Compare(a.repo, b.repo) })
	return pushes
}

// awaitedIn returns the pushes that the last of some repositories' new readers may wait for.
func (t *Txn) awaitedIn(reads func(repo uint32) bool) (pushes []*wire.AwaitedPush) {
	last := map[uint32]uint64{}
	for _, e := range t.index.running {
		if reads(e.Repo) {
			last[e.Repo] = max(last[e.Repo], e.PushNumber)
		}
	}
	for _, repo := range slices.Sorted(maps.Keys(last)) {
		pushes = append(pushes, &wire.AwaitedPush{Repo: repo, PushNumber: last[repo]})
	}
	return pushes
}

// End ends a repository's embargoes that wait for its pushes up to a number.
func (t *Txn) End(repo uint32, through uint64) {
	over := func(e *wire.Embargo) bool { return e.Repo == repo && e.PushNumber <= through }
	if !slices.ContainsFunc(t.index.running, over) {
		return
	}
	// Rows are read in the order of their keys, so that replicas queue the same chores whenever they started.
	for _, value := range t.rows.Under(rows.In(rows.TableEmbargo).ID(repo)) {
		e := &wire.Embargo{}
		t.rows.Decode(value, e)
		if e.Ended != 0 || !over(e) {
			continue
		}
		e.Ended = t.meta.Epoch
		t.rows.Put(embargoKey(e), e)
		t.rows.Later(rows.TableAtHorizon, rows.ChoreDelete, embargoKey(e))
		t.lists.Release(access.Word(e.Before).List())
		t.index.ended = append(t.index.ended, e)
	}
	t.index.running = slices.DeleteFunc(slices.Clone(t.index.running), over)
}

// AwaitedPush returns the push that the last of a repository's new readers wait for, or 0.
func (v *View) AwaitedPush(repo uint32) (number uint64) {
	for _, e := range v.index.running {
		if e.Repo == repo {
			number = max(number, e.PushNumber)
		}
	}
	return number
}

// Forget drops from the index the embargoes that ended up to an epoch.
func (t *Txn) Forget(through uint64) { t.index.ended = t.index.endedAfter(through) }

// HoldBackAll is called before a drafted roster, which may have new members, replaces a team's. members may be empty
// if the command doesn't name them. It tells the result what they wait for. mayAdmit is false for a possible retry.
func (t *Txn) HoldBackAll(team string, members []string, mayAdmit bool, result *wire.Result) {
	opens := t.listsOpened(team, members)
	if mayAdmit {
		t.embargoFor(t.pendingIn(opens), t.meta.Epoch)
	}
	if t.meta.HasFormat(6) {
		result.Awaited = t.awaitedThrough(opens)
	} else {
		result.Awaited = t.awaitedIn(t.readThrough(opens))
	}
}

// AwaitedAmong returns the pushes that the new readers of some refs wait for.
func (t *Txn) AwaitedAmong(refs []*wire.Repo) []*wire.AwaitedPush {
	return t.awaitedIn(func(id uint32) bool {
		return wire.IsRef(id) && slices.ContainsFunc(refs, func(ref *wire.Repo) bool { return ref.Id == id })
	})
}
