package state

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// Shards file each location under its repository's Word, so a new Word costs them work for every file, and all later entries
// wait for that. A huge repository's change therefore takes two entries.
//
// The first is an ordinary change of the settings and the access tables, and holds at once. But it tells shards to leave the files as they
// are filed, and to prepare their refiling beside other work. Once they report that they have, the leader ends the refiling in a second entry.
//
// At a snapshot between the two:
//   - The repository is withheld from whoever may read only one of the two Words. So a removal needs no work on its files. New readers wait, as in an embargo.
//   - It ranks by the Word that it is filed under, on every replica. Qualifiers go by the new one.
//   - None of its pushes is published.
//
// A further change usually gives the refiling a new goal, and shards start again. A stream of those would never let it end. So once something
// waits for it, it keeps its goal, and another refiling follows at once for the rest. The pushes that have waited are published during that one.

// chainFormat is the first in which refilings follow each other, and each has its own clock.
const chainFormat = 6

// longestUnbroken bounds the time for which some refiling is always running, since the horizon can stop only where none is.
const longestUnbroken = 10 * limits.RefilingTime

// HugeFiles is how many files a repository and its refs must have for each shard, for their refiling to be deferred.
// Fewer take a shard under 5 ms, which is less than the second entry would.
const HugeFiles = 2048

// refilings indexes the rows of tableRefiling. Readers share it, so it is replaced and never changed.
type refilings struct {
	// running is by repository.
	running map[uint32]*wire.Refiling
	// ended is kept back to the snapshot horizon, in order of Ended.
	ended []*wire.Refiling
}

func refilingKey(r *wire.Refiling) key { return in(tableRefiling).id(r.Repo).epoch(r.Began) }

func (r *rows) loadRefilings() refilings {
	all := refilings{running: map[uint32]*wire.Refiling{}}
	for _, value := range r.under(in(tableRefiling)) {
		row := &wire.Refiling{}
		r.decode(value, row)
		if row.Ended == 0 {
			all.running[row.Repo] = row
		} else {
			all.ended = append(all.ended, row)
		}
	}
	slices.SortStableFunc(all.ended, func(a, b *wire.Refiling) int { return cmp.Compare(a.Ended, b.Ended) })
	return all
}

func (all refilings) endedAfter(epoch uint64) []*wire.Refiling {
	first := sort.Search(len(all.ended), func(i int) bool { return all.ended[i].Ended > epoch })
	return all.ended[first:]
}

// at yields those that hold at an epoch, in no order.
func (all refilings) at(epoch uint64) iter.Seq[*wire.Refiling] {
	return func(yield func(*wire.Refiling) bool) {
		for _, r := range slices.AppendSeq(slices.Clip(all.endedAfter(epoch)), maps.Values(all.running)) {
			if r.Began <= epoch && !yield(r) {
				return
			}
		}
	}
}

// lastWithNone returns the newest epoch, up to a given one, at which none holds.
func (all refilings) lastWithNone(epoch uint64) uint64 {
	for r := range all.at(epoch) {
		return all.lastWithNone(r.Began - 1)
	}
	return epoch
}

// lastWithNoDeletion is lastWithNone for the refilings of deleted repositories, whose files shards still have.
func (v *View) lastWithNoDeletion(epoch uint64) uint64 {
	for r := range v.refilings.at(epoch) {
		if v.table.Word(r.Repo, epoch) == 0 {
			return v.lastWithNoDeletion(r.Began - 1)
		}
	}
	return epoch
}

// firstWithNone returns the oldest epoch, from a given one on, at which none holds. It returns 0 if a running one is in the way.
func (all refilings) firstWithNone(epoch uint64) uint64 {
	next := epoch
	for r := range all.at(epoch) {
		if r.Ended == 0 {
			return 0
		}
		next = max(next, r.Ended)
	}
	if next == epoch {
		return epoch
	}
	return all.firstWithNone(next)
}

// Refilings returns those that have yet to end, by repository. The caller must not change them.
func (v *View) Refilings() map[uint32]*wire.Refiling { return v.refilings.running }

// changeWords calls change, which may give some repositories or refs other Words. It defers their refiling if they are huge together.
func (t *txn) changeWords(repos []*wire.Repo, change func()) {
	t.changeWordsPostponing(0, repos, change)
}

// changeWordsPostponing is changeWords for a refiling that should wait so many microseconds, or none.
func (t *txn) changeWordsPostponing(waitUs uint64, repos []*wire.Repo, change func()) {
	before, files := map[uint32]uint32{}, filesToRefile(repos)
	for _, repo := range repos {
		before[repo.Id] = repo.Word
	}
	first := len(t.update.Access)
	change()
	isHuge := t.preparesLargeSteps && files >= HugeFiles*uint64(t.meta.Cluster.Serving().Len())
	var due uint64
	if waitUs > 0 && t.HasFormat(postponeFormat) && t.isWorthPostponing(files, len(repos)) {
		due = t.dueAfter(waitUs)
	}
	deferred := slices.DeleteFunc(slices.Clone(t.update.Access[first:]), func(c *wire.AccessChange) bool {
		isPostponed := due != 0 && mayStayFiled(before[c.Repo], c.Word)
		return before[c.Repo] == 0 || !isHuge && !isPostponed && t.refilings.running[c.Repo] == nil
	})
	if len(deferred) > 0 {
		t.beginRefilings(deferred, before, due)
	}
}

// filesToRefile counts a pending push too, since shards have staged it under the old Word.
func filesToRefile(repos []*wire.Repo) (files uint64) {
	for _, repo := range repos {
		files += max(treeEntries(repo.Indexed), treeEntries(repo.Acknowledged))
	}
	return files
}

func treeEntries(commit *wire.Commit) (entries uint64) {
	for _, run := range commit.GetTree() {
		entries += run.Entries
	}
	return entries
}

// beginRefilings marks some of the entry's changes as deferred. One whose repository is being refiled already joins that.
// due is the log's age until which they should be postponed, or 0.
func (t *txn) beginRefilings(changes []*wire.AccessChange, before map[uint32]uint32, due uint64) {
	if len(t.refilings.running) == 0 {
		t.meta.RefilingSinceUs = t.meta.AgeUs
	}
	t.refilings.running = maps.Clone(t.refilings.running)
	isAwaited := t.HasFormat(chainFormat) && slices.ContainsFunc(changes, t.isRefilingAwaited)
	for _, c := range changes {
		row := &wire.Refiling{Repo: c.Repo, Filed: before[c.Repo], Word: c.Word, Began: t.meta.Epoch, BeganAgeUs: t.meta.AgeUs, Changed: t.meta.Epoch}
		row.DueAgeUs = due
		if earlier := t.refilings.running[c.Repo]; earlier != nil {
			row.Filed, row.Began, row.BeganAgeUs = earlier.Filed, earlier.Began, earlier.BeganAgeUs
			row.Since, row.Awaited = earlier.Since, earlier.Awaited
			row.DueAgeUs, row.ResumedAgeUs = cmp.Or(earlier.DueAgeUs, due), earlier.ResumedAgeUs
			if isAwaited && row.DueAgeUs == 0 {
				t.keepGoal(row, earlier)
			}
		}
		row.Postponed = t.meta.AgeUs < row.DueAgeUs && mayStayFiled(row.Filed, row.Word)
		if t.refilings.running[c.Repo].GetPostponed() && !row.Postponed {
			row.ResumedAgeUs = t.meta.AgeUs
		}
		c.StaysFiled, c.Goal, c.Postponed = row.Filed, row.Goal, row.Postponed
		t.put(refilingKey(row), row)
		t.refilings.running[c.Repo] = row
	}
}

// isRefilingAwaited reports whether an answer or a push waits for a running refiling of a change's repository.
func (t *txn) isRefilingAwaited(c *wire.AccessChange) bool {
	r := t.refilings.running[c.Repo]
	return r != nil && (r.Awaited != 0 || len(t.pushes.byRepo[c.Repo]) > 0)
}

// keepGoal lets shards go on with what they were preparing before a change.
func (t *txn) keepGoal(row, earlier *wire.Refiling) {
	goal := cmp.Or(earlier.Goal, earlier.Word)
	if !areFiledAlike(goal, row.Word) {
		return
	}
	row.Goal, row.Changed = goal, earlier.Changed
	row.Diverged, row.DivergedAgeUs = t.meta.Epoch, t.meta.AgeUs
	if earlier.Goal != 0 {
		row.Diverged, row.DivergedAgeUs = earlier.Diverged, earlier.DivergedAgeUs
	}
}

// areFiledAlike reports whether two Words are both public or both private. Only then does filing code under one of
// them, in place of the other, make nothing private visible to everyone.
func areFiledAlike(first, second uint32) bool {
	a, b := access.Word(first), access.Word(second)
	return a != 0 && b != 0 && a.IsPublic() == b.IsPublic() && !a.IsOpening() && !b.IsOpening()
}

// endRefilings ends those that the leader has found ready, and those that are overdue.
func (t *txn) endRefilings() {
	if len(t.refilings.running) == 0 {
		return
	}
	// Only a recovery vouches for its own entry, and it leaves none running.
	isRecovery := t.batch.RefileThrough >= t.meta.Epoch
	running := maps.Clone(t.refilings.running)
	for _, repo := range slices.Sorted(maps.Keys(running)) {
		r := running[repo]
		isOverdue := t.isOverdue(r)
		isReady := !r.Postponed && r.Changed <= t.batch.RefileThrough
		if !isReady && !isOverdue && !isRecovery {
			continue
		}
		delete(running, repo)
		ended := &wire.Refiling{Repo: repo, Filed: r.Filed, Began: r.Began, BeganAgeUs: r.BeganAgeUs, Since: r.Since, Ended: t.meta.Epoch}
		t.put(refilingKey(ended), ended)
		t.later(tableAtHorizon, choreDelete, refilingKey(ended))
		t.refilings.ended = append(t.refilings.ended, ended)
		if r.Goal == 0 || isOverdue || isRecovery || r.Goal == r.Word {
			t.update.Access = append(t.update.Access, &wire.AccessChange{Repo: repo, Word: r.Word})
		} else {
			running[repo] = t.followRefiling(r)
		}
	}
	t.refilings.running = running
	t.resumeRefilings()
}

// isOverdue reports whether a refiling must end unprepared, so that neither a stuck replica nor a stream of changes holds pushes and the horizon back.
func (t *txn) isOverdue(r *wire.Refiling) bool {
	unbroken := t.timeSince(t.meta.RefilingSinceUs)
	if !t.HasFormat(chainFormat) {
		return unbroken >= limits.RefilingTime
	}
	isLate := !r.Postponed && t.timeSince(max(r.BeganAgeUs, r.ResumedAgeUs)) >= limits.RefilingTime
	return isLate || unbroken >= longestUnbroken
}

// followRefiling has shards take the step to a goal that was kept, and returns the refiling for the changes since.
func (t *txn) followRefiling(r *wire.Refiling) *wire.Refiling {
	next := &wire.Refiling{Repo: r.Repo, Filed: r.Goal, Word: r.Word, Began: t.meta.Epoch, Changed: t.meta.Epoch, Since: r.Diverged, BeganAgeUs: r.DivergedAgeUs}
	if r.Awaited >= r.Diverged || len(t.pushes.byRepo[r.Repo]) > 0 {
		next.Awaited = t.meta.Epoch
	}
	t.put(refilingKey(next), next)
	t.update.Access = append(t.update.Access,
		&wire.AccessChange{Repo: r.Repo, Word: r.Goal},
		&wire.AccessChange{Repo: r.Repo, Word: r.Word, StaysFiled: r.Goal})
	return next
}

// WaitsFor reports whether a push must wait for its repository's running refiling, which may be nil.
func (p *Pending) WaitsFor(r *wire.Refiling) bool {
	if r == nil {
		return false
	}
	if filed := access.Word(r.Filed); r.Postponed && !filed.IsPublic() && !filed.IsOpening() {
		return p.Replaces // Whatever the goal, private files are visible to no stranger.
	}
	hasWaitedForAnother := r.Since != 0 && p.AcceptedEpoch <= r.Began
	mayGoFirst := hasWaitedForAnother || r.Postponed
	return !mayGoFirst || p.Replaces || !areFiledAlike(r.Filed, r.Word)
}

// fileWithTheRest has shards file a push that this entry publishes like its repository's other files, and prepare their refiling again.
func (t *txn) fileWithTheRest(repo uint32) { t.changeRefiling(repo, t.restate) }

// restate tells shards of a running refiling anew, which ends any preparation of it that they have.
func (t *txn) restate(r *wire.Refiling) {
	r.Changed, r.Goal = t.meta.Epoch, 0
	t.update.Access = append(t.update.Access, &wire.AccessChange{Repo: r.Repo, Word: r.Word, StaysFiled: r.Filed, Postponed: r.Postponed})
}

// changeRefiling does nothing unless the repository has one running.
func (t *txn) changeRefiling(repo uint32, change func(*wire.Refiling)) {
	if t.refilings.running[repo] == nil {
		return
	}
	row := proto.CloneOf(t.refilings.running[repo])
	change(row)
	t.put(refilingKey(row), row)
	t.refilings.running = maps.Clone(t.refilings.running)
	t.refilings.running[repo] = row
}

// ranksAsBefore reports whether a repository is being refiled for its stars, or for being a fork or archived.
func (t *txn) ranksAsBefore(repo uint32) bool {
	r := t.refilings.running[repo]
	if r == nil || !t.HasFormat(chainFormat) {
		return false
	}
	filed, own := access.Word(r.Filed), access.Word(r.Word)
	ranksOtherwise := func(w access.Word) bool {
		return w.Popularity() != own.Popularity() || w.IsFork() != own.IsFork() || w.IsArchived() != own.IsArchived()
	}
	return ranksOtherwise(filed) || r.Goal != 0 && ranksOtherwise(access.Word(r.Goal))
}

// timeSince takes an earlier age of the log. It returns at least a millisecond, so that a lag is never zero.
func (v *View) timeSince(ageUs uint64) time.Duration {
	return max(time.Duration(v.meta.AgeUs-ageUs)*time.Microsecond, time.Millisecond)
}

// appendRefiling adds a repository's refiling, if it has one, to what an answer waits for. A damaged one would be withheld afterwards too.
func (t *txn) appendRefiling(awaited []*wire.AwaitedPush, repo uint32) []*wire.AwaitedPush {
	if t.refilings.running[repo] == nil || t.Damaged(repo, t.meta.Epoch) {
		return awaited
	}
	if t.HasFormat(chainFormat) {
		t.changeRefiling(repo, func(r *wire.Refiling) { r.Awaited = t.meta.Epoch })
	}
	return append(awaited, &wire.AwaitedPush{Repo: repo, Postponed: t.refilings.running[repo].Postponed})
}

// refilingsInto returns the refilings that the readers of some lists wait for.
func (t *txn) refilingsInto(opens func(list uint32) bool) (awaited []*wire.AwaitedPush) {
	canRead := func(word access.Word) bool { return word.IsPublic() || word.IsOpening() || opens(word.List()) }
	for _, repo := range slices.Sorted(maps.Keys(t.refilings.running)) {
		r := t.refilings.running[repo]
		readsMeanwhile := canRead(access.Word(r.Filed)) && (r.Goal == 0 || canRead(access.Word(r.Goal)))
		if canRead(access.Word(r.Word)) && !readsMeanwhile {
			awaited = t.appendRefiling(awaited, repo)
		}
	}
	return awaited
}

// awaitsRefiling reports whether first pages still have a repository as it was filed before a change or a push was accepted.
// A push is published during a postponed refiling, so it awaits that only for the sake of new readers.
func (v *View) awaitsRefiling(req *wire.AwaitPushRequest) bool {
	isPush := req.Shards != nil
	for r := range v.refilings.at(max(v.meta.Visible, req.Accepted)) { // A follower may have the change, and not yet the entry that makes it visible.
		if r.Repo != req.Repo || cmp.Or(r.Since, r.Began) > req.Accepted {
			continue
		}
		if !isPush || !r.Postponed || v.hasNewReaders(r) {
			return true
		}
	}
	return false
}

// addRefilings completes a scope with those that hold at its snapshot.
func (s *scope) addRefilings() {
	for r := range s.refilings.at(s.content) {
		readsFiled := s.then.CanRead(access.Word(r.Filed))
		if readsFiled {
			s.filed = append(s.filed, &wire.FiledRepo{Id: r.Repo, Word: r.Filed})
		}
		if readsFiled != s.then.CanRead(s.table.Word(r.Repo, s.content)) {
			s.withheld = append(s.withheld, r.Repo)
		}
	}
	slices.SortFunc(s.filed, func(a, b *wire.FiledRepo) int { return cmp.Compare(a.Id, b.Id) })
	slices.Sort(s.withheld)
	s.withheld = slices.Compact(s.withheld)
}

// awaitedRefilings returns, by repository, those that keep something in scope from the caller, who is one of its new readers.
func (s *scope) awaitedRefilings() map[uint32]*wire.Refiling {
	if len(s.withheld) == 0 {
		return nil
	}
	awaited := map[uint32]*wire.Refiling{}
	for r := range s.refilings.at(s.content) {
		if s.withholds(r.Repo) && s.mayRead(r.Repo) && s.isInScope(r.Repo) {
			awaited[r.Repo] = r
		}
	}
	return awaited
}
