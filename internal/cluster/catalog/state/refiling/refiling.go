package refiling

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// Shards file each location under its repository's Word, so a new Word costs them work for every file, and all later
// entries wait for that work. A huge repository's change therefore takes two entries.
//
// The first entry is an ordinary change of the settings and the access tables, and holds at once. But it tells shards
// to leave the files as they are filed, and to prepare their refiling beside other work. Once shards report that they
// are prepared, the leader ends the refiling in a second entry.
//
// At a snapshot between the two entries:
//   - The repository is withheld from whoever may read only one of the two Words. So a removal needs no work on its
//     files. New readers wait, as in an embargo.
//   - The repository ranks by the Word that it is filed under, on every replica. Qualifiers go by the new Word.
//   - None of its pushes is published.
//
// A further change usually gives the refiling a new goal, and shards start again. A stream of changes would never let
// the refiling end. So once something waits for a refiling, it keeps its goal, and a second refiling follows at once
// for the later changes. The pushes that have waited are published during the second refiling.

// ChainFormat is the first in which refilings follow each other, and each has its own clock.
const ChainFormat = 6

// longestUnbroken bounds the time for which some refiling is always running, since the horizon can stop only where none is.
const longestUnbroken = 10 * limits.RefilingTime

// HugeFiles is how many files a repository and its refs must have for each shard, for their refiling to be deferred.
// Fewer take a shard under 5 ms, which is less than the second entry would.
const HugeFiles = 2048

// Index indexes the rows of TableRefiling. Readers share it, so it is replaced and never changed.
type Index struct {
	// running is by repository.
	running map[uint32]*wire.Refiling
	// ended is kept back to the snapshot horizon, in order of Ended.
	ended []*wire.Refiling
}

func refilingKey(r *wire.Refiling) rows.Key {
	return rows.In(rows.TableRefiling).ID(r.Repo).Epoch(r.Began)
}

// Load builds the index from the stored rows.
func Load(r *rows.Reader) Index {
	all := Index{running: map[uint32]*wire.Refiling{}}
	for _, value := range r.Under(rows.In(rows.TableRefiling)) {
		row := &wire.Refiling{}
		r.Decode(value, row)
		if row.Ended == 0 {
			all.running[row.Repo] = row
		} else {
			all.ended = append(all.ended, row)
		}
	}
	slices.SortStableFunc(all.ended, func(a, b *wire.Refiling) int { return cmp.Compare(a.Ended, b.Ended) })
	return all
}

func (all Index) endedAfter(epoch uint64) []*wire.Refiling {
	first := sort.Search(len(all.ended), func(i int) bool { return all.ended[i].Ended > epoch })
	return all.ended[first:]
}

// At yields the refilings that hold at an epoch, in no order.
func (v *View) At(epoch uint64) iter.Seq[*wire.Refiling] {
	return func(yield func(*wire.Refiling) bool) {
		for _, r := range slices.AppendSeq(slices.Clip(v.index.endedAfter(epoch)), maps.Values(v.index.running)) {
			if r.Began <= epoch && !yield(r) {
				return
			}
		}
	}
}

// LastWithNone returns the newest epoch, up to a given one, at which none holds.
func (v *View) LastWithNone(epoch uint64) uint64 {
	for r := range v.At(epoch) {
		return v.LastWithNone(r.Began - 1)
	}
	return epoch
}

// LastWithNoDeletion is LastWithNone for the refilings of deleted repositories, whose files shards still have.
func (v *View) LastWithNoDeletion(epoch uint64) uint64 {
	for r := range v.At(epoch) {
		if v.table.Word(r.Repo, epoch) == 0 {
			return v.LastWithNoDeletion(r.Began - 1)
		}
	}
	return epoch
}

// firstWithNone returns the oldest epoch, from a given one on, at which none holds. It returns 0 if a running one is in the way.
func (v *View) firstWithNone(epoch uint64) uint64 {
	next := epoch
	for r := range v.At(epoch) {
		if r.Ended == 0 {
			return 0
		}
		next = max(next, r.Ended)
	}
	if next == epoch {
		return epoch
	}
	return v.firstWithNone(next)
}

// Running returns the refilings that have yet to end, by repository. The caller must not change them.
func (v *View) Running() map[uint32]*wire.Refiling { return v.index.running }

// ChangeWords calls change, which may give some repositories or refs other Words. It defers their refiling if they are huge together.
func (t *Txn) ChangeWords(repos []*wire.Repo, change func()) {
	t.ChangeWordsPostponing(0, repos, change)
}

// ChangeWordsPostponing is ChangeWords for a refiling that a leader of format 6 has had wait so many microseconds, or none.
func (t *Txn) ChangeWordsPostponing(waitUs uint64, repos []*wire.Repo, change func()) {
	before, sizes, files := map[uint32]uint32{}, map[uint32]uint64{}, filesToRefile(repos)
	for _, repo := range repos {
		before[repo.Id], sizes[repo.Id] = repo.Word, rowsOf(repo)
	}
	first := len(t.entry.Update.Access)
	change()
	isHuge := t.entry.PreparesLargeSteps && files >= HugeFiles*uint64(t.meta.Cluster.Serving().Len())
	if t.meta.HasFormat(RoomFormat) {
		waitUs = cmp.Or(waitUs, t.takeRoom(t.entry.Update.Access[first:], sizes, before))
	}
	var due uint64
	if waitUs > 0 && t.meta.HasFormat(postponeFormat) && t.isWorthPostponing(files, len(repos)) {
		due = t.dueAfter(waitUs)
	}
	deferred := slices.DeleteFunc(slices.Clone(t.entry.Update.Access[first:]), func(c *wire.AccessChange) bool {
		isPostponed := due != 0 && mayStayFiled(before[c.Repo], c.Word)
		return before[c.Repo] == 0 || !isHuge && !isPostponed && t.index.running[c.Repo] == nil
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

// beginRefilings marks some of the entry's changes as deferred. If a change's repository is already being refiled, the
// change joins that refiling. due is the log's age until which the refilings should be postponed, or 0.
func (t *Txn) beginRefilings(changes []*wire.AccessChange, before map[uint32]uint32, due uint64) {
	if len(t.index.running) == 0 {
		t.meta.RefilingSinceUs = t.meta.AgeUs
	}
	t.index.running = maps.Clone(t.index.running)
	isAwaited := t.meta.HasFormat(ChainFormat) && slices.ContainsFunc(changes, t.isRefilingAwaited)
	for _, c := range changes {
		row := &wire.Refiling{Repo: c.Repo, Filed: before[c.Repo], Word: c.Word, Began: t.meta.Epoch, BeganAgeUs: t.meta.AgeUs, Changed: t.meta.Epoch}
		row.DueAgeUs = due
		if earlier := t.index.running[c.Repo]; earlier != nil {
			row.Filed, row.Began, row.BeganAgeUs = earlier.Filed, earlier.Began, earlier.BeganAgeUs
			row.Since, row.Awaited = earlier.Since, earlier.Awaited
			row.DueAgeUs, row.ResumedAgeUs = cmp.Or(earlier.DueAgeUs, due), earlier.ResumedAgeUs
			if isAwaited && row.DueAgeUs == 0 {
				t.keepGoal(row, earlier)
			}
		}
		row.Postponed = t.meta.AgeUs < row.DueAgeUs && mayStayFiled(row.Filed, row.Word)
		if t.index.running[c.Repo].GetPostponed() && !row.Postponed {
			row.ResumedAgeUs = t.meta.AgeUs
		}
		c.StaysFiled, c.Goal, c.Postponed = row.Filed, row.Goal, row.Postponed
		t.rows.Put(refilingKey(row), row)
		t.index.running[c.Repo] = row
	}
}

// isRefilingAwaited reports whether an answer or a push waits for a running refiling of a change's repository.
func (t *Txn) isRefilingAwaited(c *wire.AccessChange) bool {
	r := t.index.running[c.Repo]
	return r != nil && (r.Awaited != 0 || len(t.pushes.ByRepo[c.Repo]) > 0)
}

// keepGoal lets shards go on with what they were preparing before a change.
func (t *Txn) keepGoal(row, earlier *wire.Refiling) {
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

// areFiledAlike reports whether two Words are both public or both private. Only then can code be filed under either
// Word without making anything private visible to everyone.
func areFiledAlike(first, second uint32) bool {
	a, b := access.Word(first), access.Word(second)
	return a != 0 && b != 0 && a.IsPublic() == b.IsPublic() && !a.IsOpening() && !b.IsOpening()
}

// EndReady ends the refilings that the leader has found ready, and the refilings that are overdue.
func (t *Txn) EndReady() {
	if len(t.index.running) == 0 {
		return
	}
	// Only a recovery vouches for its own entry, and it leaves none running.
	isRecovery := t.entry.Batch.RefileThrough >= t.meta.Epoch
	running := maps.Clone(t.index.running)
	for _, repo := range slices.Sorted(maps.Keys(running)) {
		r := running[repo]
		isOverdue := t.isOverdue(r)
		isReady := !r.Postponed && r.Changed <= t.entry.Batch.RefileThrough
		if !isReady && !isOverdue && !isRecovery {
			continue
		}
		delete(running, repo)
		ended := &wire.Refiling{Repo: repo, Filed: r.Filed, Began: r.Began, BeganAgeUs: r.BeganAgeUs, Since: r.Since, Ended: t.meta.Epoch}
		t.rows.Put(refilingKey(ended), ended)
		t.rows.Later(rows.TableAtHorizon, rows.ChoreDelete, refilingKey(ended))
		t.index.ended = append(t.index.ended, ended)
		if r.Goal == 0 || isOverdue || isRecovery || r.Goal == r.Word {
			t.entry.Update.Access = append(t.entry.Update.Access, &wire.AccessChange{Repo: repo, Word: r.Word})
		} else {
			running[repo] = t.followRefiling(r)
		}
	}
	t.index.running = running
	t.resumeRefilings()
}

// isOverdue reports whether a refiling must end unprepared, so that neither a stuck replica nor a stream of changes holds pushes and the horizon back.
func (t *Txn) isOverdue(r *wire.Refiling) bool {
	unbroken := t.meta.TimeSince(t.meta.RefilingSinceUs)
	if !t.meta.HasFormat(ChainFormat) {
		return unbroken >= limits.RefilingTime
	}
	isLate := !r.Postponed && t.meta.TimeSince(max(r.BeganAgeUs, r.ResumedAgeUs)) >= limits.RefilingTime
	return isLate || unbroken >= longestUnbroken
}

// followRefiling has shards take the step to a goal that was kept, and returns the refiling for the changes since.
func (t *Txn) followRefiling(r *wire.Refiling) *wire.Refiling {
	next := &wire.Refiling{Repo: r.Repo, Filed: r.Goal, Word: r.Word, Began: t.meta.Epoch, Changed: t.meta.Epoch, Since: r.Diverged, BeganAgeUs: r.DivergedAgeUs}
	if r.Awaited >= r.Diverged || len(t.pushes.ByRepo[r.Repo]) > 0 {
		next.Awaited = t.meta.Epoch
	}
	t.rows.Put(refilingKey(next), next)
	t.entry.Update.Access = append(t.entry.Update.Access,
		&wire.AccessChange{Repo: r.Repo, Word: r.Goal},
		&wire.AccessChange{Repo: r.Repo, Word: r.Word, StaysFiled: r.Goal})
	return next
}

// HoldsBack reports whether a push must wait for its repository's running refiling, which may be nil.
func HoldsBack(r *wire.Refiling, p *pushqueue.Pending) bool {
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

// FileWithTheRest has shards file a push that this entry publishes like its repository's other files, and prepare their refiling again.
func (t *Txn) FileWithTheRest(repo uint32) { t.changeRefiling(repo, t.restate) }

// restate tells shards of a running refiling anew, which ends any preparation of it that they have.
func (t *Txn) restate(r *wire.Refiling) {
	r.Changed, r.Goal = t.meta.Epoch, 0
	t.entry.Update.Access = append(t.entry.Update.Access, &wire.AccessChange{Repo: r.Repo, Word: r.Word, StaysFiled: r.Filed, Postponed: r.Postponed})
}

// changeRefiling does nothing unless the repository has one running.
func (t *Txn) changeRefiling(repo uint32, change func(*wire.Refiling)) {
	if t.index.running[repo] == nil {
		return
	}
	row := proto.CloneOf(t.index.running[repo])
	change(row)
	t.rows.Put(refilingKey(row), row)
	t.index.running = maps.Clone(t.index.running)
	t.index.running[repo] = row
}

// RanksAsBefore reports whether a repository is being refiled for its stars, or for being a fork or archived.
func (t *Txn) RanksAsBefore(repo uint32) bool {
	r := t.index.running[repo]
	if r == nil || !t.meta.HasFormat(ChainFormat) {
		return false
	}
	filed, own := access.Word(r.Filed), access.Word(r.Word)
	ranksOtherwise := func(w access.Word) bool {
		return w.Popularity() != own.Popularity() || w.IsFork() != own.IsFork() || w.IsArchived() != own.IsArchived()
	}
	return ranksOtherwise(filed) || r.Goal != 0 && ranksOtherwise(access.Word(r.Goal))
}

// AppendAwaited adds a repository's refiling, if it has one, to what an answer waits for. A damaged one would be withheld afterwards too.
func (t *Txn) AppendAwaited(awaited []*wire.AwaitedPush, repo uint32) []*wire.AwaitedPush {
	if t.index.running[repo] == nil || t.damage.Has(repo, t.meta.Epoch) {
		return awaited
	}
	if t.meta.HasFormat(ChainFormat) {
		t.changeRefiling(repo, func(r *wire.Refiling) { r.Awaited = t.meta.Epoch })
	}
	return append(awaited, &wire.AwaitedPush{Repo: repo, Postponed: t.index.running[repo].Postponed})
}

// AwaitedThrough returns the refilings that the readers of some lists wait for.
func (t *Txn) AwaitedThrough(opens func(list uint32) bool) (awaited []*wire.AwaitedPush) {
	canRead := func(word access.Word) bool { return word.IsPublic() || word.IsOpening() || opens(word.List()) }
	for _, repo := range slices.Sorted(maps.Keys(t.index.running)) {
		r := t.index.running[repo]
		readsMeanwhile := canRead(access.Word(r.Filed)) && (r.Goal == 0 || canRead(access.Word(r.Goal)))
		if canRead(access.Word(r.Word)) && !readsMeanwhile {
			awaited = t.AppendAwaited(awaited, repo)
		}
	}
	return awaited
}

// Delays reports whether first pages still have a repository as it was filed before a change or a push was accepted.
// A push is published during a postponed refiling, so it awaits that only for the sake of new readers.
func (v *View) Delays(req *wire.AwaitPushRequest) bool {
	isPush := req.Shards != nil
	for r := range v.At(max(v.meta.Visible, req.Accepted)) { // A follower may have the change, and not yet the entry that makes it visible.
		if r.Repo != req.Repo || cmp.Or(r.Since, r.Began) > req.Accepted {
			continue
		}
		if !isPush || !r.Postponed || v.hasNewReaders(r) {
			return true
		}
	}
	return false
}

// Forget drops from the index the refilings that ended up to an epoch.
func (t *Txn) Forget(through uint64) { t.index.ended = t.index.endedAfter(through) }

// NextHorizon returns the first epoch to which refilings let the snapshot horizon move, or 0 if it must wait for one to end.
func (v *View) NextHorizon() uint64 { return v.firstWithNone(v.meta.SnapshotHorizon + 1) }
