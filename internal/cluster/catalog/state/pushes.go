package state

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/wire"
)

// Pending is a push that is accepted and not yet published. It never changes.
type Pending struct {
	*wire.PushRow
	// Shards lists those that it has slices for. They may have been split since.
	Shards []uint32
	// Since is when it was accepted, by this process's clock.
	Since time.Time
}

// published is what lag needs to know of a push that some snapshot lacks. One that was dropped with its repository is among them.
type published struct {
	repo  uint32
	epoch uint64
	since time.Time
	// ageUs is the log's age at its acceptance.
	ageUs uint64
	// before is the epoch that published a client's push to the repository before it, or 0 if the horizon has passed that.
	before uint64
	// refill says that a gateway made it, so a snapshot that lacks it is at the same commit.
	refill bool
}

// pushes indexes the rows of recent pushes.
type pushes struct {
	backlog
	bySeq map[uint64]*Pending
	flow  flow
	// lastPublished holds, by repository, the epoch of its last entry in published that is no refill.
	lastPublished map[uint32]uint64
}

// backlog is the part of the pending pushes that readers need. Its slices are only trimmed at the
// front and appended to, so copies can share them.
type backlog struct {
	byRepo map[uint32][]*Pending // oldest first
	// bytes sums the pending pushes' sizes, of which largest is the greatest.
	bytes, largest uint64
	// published runs from the snapshot horizon on, by epoch.
	published []published
}

func newPushes() pushes {
	return pushes{bySeq: map[uint64]*Pending{}, lastPublished: map[uint32]uint64{}, backlog: backlog{byRepo: map[uint32][]*Pending{}}}
}

func (p *pushes) add(r *rows, row *wire.PushRow, since time.Time) {
	shards, err := wire.DecodeBitmap(row.Push.Shards)
	r.check(err)
	push := &Pending{PushRow: row, Shards: shards.ToArray(), Since: since}
	p.bySeq[row.Push.Seq] = push
	p.byRepo[row.Push.Repo] = append(p.byRepo[row.Push.Repo], push)
	p.bytes, p.largest = p.bytes+row.Push.Bytes, max(p.largest, row.Push.Bytes)
}

// removeOldest takes a repository's first pending push out of the index.
func (p *pushes) removeOldest(repo uint32) {
	queue := p.byRepo[repo]
	delete(p.bySeq, queue[0].Push.Seq)
	p.bytes -= queue[0].Push.Bytes
	if queue[0].Push.Bytes == p.largest {
		p.findLargest()
	}
	p.byRepo[repo] = queue[1:]
	if len(queue) == 1 {
		delete(p.byRepo, repo)
	}
}

// findLargest looks for the largest pending push after the previous largest has left. It stops at
// one of the same size, so that many equal pushes don't make it quadratic.
func (p *pushes) findLargest() {
	was := p.largest
	p.largest = 0
	for _, push := range p.bySeq {
		p.largest = max(p.largest, push.Push.Bytes)
		if p.largest == was {
			return
		}
	}
}

// oldestReuseEpoch returns the oldest epoch that a pending push depends on, or limit if that is older.
func (p *pushes) oldestReuseEpoch(limit uint64) uint64 {
	for _, push := range p.bySeq {
		if push.ReuseEpoch != 0 {
			limit = min(limit, push.ReuseEpoch)
		}
	}
	return limit
}

func (p *backlog) publishedAfter(epoch uint64) []published {
	i, _ := slices.BinarySearchFunc(p.published, epoch+1, func(p published, e uint64) int { return cmp.Compare(p.epoch, e) })
	return p.published[i:]
}

// notePublished is called in the order of publication.
func (p *pushes) notePublished(push published) {
	if !push.refill {
		push.before, p.lastPublished[push.repo] = p.lastPublished[push.repo], push.epoch
	}
	p.published = append(p.published, push)
}

func (p *pushes) forget(horizon uint64) {
	kept := p.publishedAfter(horizon)
	for _, push := range p.published[:len(p.published)-len(kept)] {
		if p.lastPublished[push.repo] == push.epoch {
			delete(p.lastPublished, push.repo)
		}
	}
	p.published = kept
}

func (s *State) loadPushes(r *rows) {
	opened := time.Now()
	var done []published
	for _, value := range r.under(in(tablePush)) {
		row := &wire.PushRow{}
		r.decode(value, row)
		since := DateUnobserved(time.UnixMilli(row.AcceptedMs), opened)
		if row.PublishedEpoch == 0 {
			s.pushes.add(r, row, since)
		} else {
			done = append(done, published{repo: row.Push.Repo, epoch: row.PublishedEpoch, since: since, ageUs: row.AcceptedAgeUs, refill: row.Push.Refill})
		}
	}
	slices.SortStableFunc(done, func(a, b published) int { return cmp.Compare(a.epoch, b.epoch) })
	for _, push := range done {
		s.pushes.notePublished(push)
	}
}

// Pending returns each repository's pending pushes, oldest first, in no order of repositories.
func (v *View) Pending() map[uint32][]*Pending { return v.backlog.byRepo }

func (v *View) pendingBytesOf(owner uint32) (bytes uint64) {
	for repo, queue := range v.backlog.byRepo {
		if v.table.Owner(v.table.Word(repo, now)) != owner {
			continue
		}
		for _, push := range queue {
			bytes += push.Push.Bytes
		}
	}
	return bytes
}

func pushKey(seq uint64) key { return in(tablePush).epoch(seq) }

// accept is the point at which a push is durable: its objects were stored first,
// and from here on they are held.
func (t *txn) accept(c *wire.Accept, askedAt uint64, result *wire.Result) *api.Error {
	repo := t.repoToPush(c)
	// The rename may be one that was abandoned before this push began, and must not take it along.
	if t.repoID(c.Name) != repo.GetId() {
		return errChangedMeanwhile(c.Name)
	}
	if _, ref := api.SplitLongName(c.Name); ref != "" {
		if err := t.admitToRef(repo, c); err != nil {
			return err
		}
	}
	last := repo.GetAcknowledged()
	if c.Repeat || repo.GetId() != c.Repo || !followsLast(c, last) {
		if isAcknowledged(repo, c.Commit) {
			return t.acceptRepeat(repo, c, askedAt, result) // Or a twin of this request got there first.
		}
		// Settings written meanwhile may have created the repository. That is no conflict while it is empty.
		if c.Repeat || c.Repo != 0 || last != nil {
			return errChangedMeanwhile(c.Name)
		}
	}
	refsBefore := t.meta.Refs
	row, err := t.acknowledge(repo, c)
	if err != nil {
		return err
	}
	if t.meta.Refs < refsBefore {
		result.Version = repo.Version // So the answer waits until searches no longer see those refs.
	}
	t.acceptWhileDamaged(row.Push, c.Replaces)
	t.queuePush(row, last, result)
	return nil
}

// repoToPush returns the repository that a push is for, or nil.
func (v *View) repoToPush(c *wire.Accept) *wire.Repo {
	if c.Repo == 0 {
		return v.repoNamed(c.Name)
	}
	return v.Repo(c.Repo, now)
}

// acknowledge makes a push the last commit of a repository, which it creates if that is nil. It returns the push's row, or why it is refused.
func (t *txn) acknowledge(repo *wire.Repo, c *wire.Accept) (*wire.PushRow, *api.Error) {
	last := repo.GetAcknowledged()
	if err := cmp.Or(CheckCreates(repo, c), CheckSource(repo, c), t.checkDependencies(c, last)); err != nil {
		return nil, err
	}
	touched, err := wire.DecodeBitmap(c.Shards)
	// A shard reads its own slice or an ancestor's. It would overlook one that was cut for its halves.
	if err != nil || !t.meta.Cluster.Slicing().HasHadAll(touched) {
		return nil, api.Errorf(api.CodeInvalidRequest, "Check that the gateway belongs to this cluster.", "the push names a shard that doesn't exist")
	}
	repo, refusal := t.makeRoom(repo, c)
	if refusal != nil {
		return nil, refusal
	}
	t.notePush(repo, t.meta.Epoch)
	if !movesSource(repo, c) {
		c.Commit.Branch = cmp.Or(c.Commit.Branch, last.GetBranch())
	}
	t.dropOldSource(repo, c)
	if last == nil && repo.Version == 0 || changesSource(repo, c) {
		takeSource(repo, c)
		repo.Version = t.version()
	}
	touched.Or(t.shardsToKeep(repo, c))
	c.Commit.Number = last.GetNumber() + 1
	repo.Acknowledged, repo.Shards = c.Commit, sharding.NewSet(touched)
	t.noteDrop(repo, c)
	t.putRepo(repo)

	t.meta.LastPush++
	push := &wire.Push{Seq: t.meta.LastPush, Repo: repo.Id, Bundles: c.Bundles, Shards: c.Shards, Bytes: c.Bytes, SelfContained: c.SelfContained}
	push.Refill, push.Replaces = c.Commit.RefillOf != 0, c.Replaces && t.preparesLargeSteps
	row := &wire.PushRow{Push: push, Commit: c.Commit, ReuseEpoch: c.ReuseEpoch, Replaces: c.Replaces, AcceptedEpoch: t.meta.Epoch, AcceptedMs: t.batch.TimeMs}
	row.SharesHolds, row.AcceptedAgeUs = true, t.meta.AgeUs
	if t.HasFormat(6) {
		row.Growth = c.Growth
	}
	return row, nil
}

// makeRoom returns the repository or ref that a push is for, which it creates if that is nil, or the limit that refuses the push.
func (t *txn) makeRoom(repo *wire.Repo, c *wire.Accept) (*wire.Repo, *api.Error) {
	if c.Parent != 0 {
		return t.refToPush(repo, c)
	}
	settings := &wire.SetRepo{Name: c.Name}
	proto.Merge(settings, c.Settings)
	if err := t.checkRoom(repo, settings); err != nil {
		return nil, err
	}
	if repo == nil {
		repo = t.create(c.Name)
		assignSettings(repo, settings) // Nothing of it is searchable yet, so no search has to see this soon.
		t.setWord(repo, t.wordOf(repo))
	}
	return repo, nil
}

// CheckCreates refuses a push that has settings, unless its repository is nil. Going on would show its files to other readers than it names.
func CheckCreates(repo *wire.Repo, c *wire.Accept) *api.Error {
	if repo == nil || c.Settings == nil {
		return nil
	}
	return api.Errorf(api.CodeChanged, "Put its settings, and then push without them.", "%s exists, and a push's settings are only for a new repository", c.Name)
}

// queuePush makes an acknowledged push pending, and holds its objects. last is the commit before it.
func (t *txn) queuePush(row *wire.PushRow, last *wire.Commit, result *wire.Result) {
	push := row.Push
	t.put(pushKey(push.Seq), row)
	t.pushes.add(&t.rows, row, t.when)
	t.holdTree(push.Repo, unshared(row, last.GetTree(), row.Commit.Tree))
	for _, bundle := range push.Bundles {
		t.hold(bundleHold(bundle), &wire.Hold{Salt: bundle.Salt})
	}
	t.update.Accepted = append(t.update.Accepted, push)
	result.Repo, result.PushNumber = push.Repo, row.Commit.Number
}

// followsLast reports whether a push was resolved against the files of a repository's last commit, which
// may be nil. A refill changes no file, so it is no rival to a client's push.
func followsLast(c *wire.Accept, last *wire.Commit) bool {
	onlyRefilledSince := last.GetRefillOf() != 0 && last.RefillOf <= c.PushNumber && c.Commit.GetRefillOf() == 0
	return c.PushNumber == last.GetNumber() || onlyRefilledSince
}

func errChangedMeanwhile(name string) *api.Error {
	return api.Errorf(api.CodeBaseMismatch, "Read the repository's acknowledged_commit, and push again from it.", "%s changed while this push was uploading", name)
}

// isAcknowledged reports whether a commit is a repository's last. repo may be nil.
func isAcknowledged(repo *wire.Repo, commit *wire.Commit) bool {
	last := repo.GetAcknowledged()
	sameBranch := commit.Branch == "" || commit.Branch == last.GetBranch()
	return last != nil && sameBranch && last.Id == commit.Id && bytes.Equal(last.Digest, commit.Digest)
}

// acceptRepeat takes a push of the last acknowledged commit. It may change the source, and nothing else that a caller sees.
func (t *txn) acceptRepeat(repo *wire.Repo, c *wire.Accept, askedAt uint64, result *wire.Result) *api.Error {
	if err := CheckSource(repo, c); err != nil {
		return err
	}
	hadRefs := !dropsRefsAgain(repo, c) && t.dropOldSource(repo, c)
	t.noteDrop(repo, c)
	if hadRefs {
		result.Version = repo.Version // So the answer waits until searches no longer see them.
	}
	if changesSource(repo, c) {
		takeSource(repo, c)
		repo.Version = t.version()
		result.Version, t.meta.LastChange = repo.Version, t.meta.Epoch
	}
	// Repeats don't conflict, so every entry may have one. This stamp overtakes only the writes whose callers
	// may have left before the repeat began, and lets through one that has gone round again since.
	stamp := t.meta.Epoch
	if askedAt != 0 {
		stamp = askedAt + 1
	}
	t.notePush(repo, stamp)
	t.putRepo(repo)
	result.Repo, result.PushNumber = repo.Id, repo.Acknowledged.Number
	return nil
}

// checkDependencies refuses a push that depends on something that may have been collected. The last commit's runs are held.
func (t *txn) checkDependencies(c *wire.Accept, last *wire.Commit) *api.Error {
	ok := (c.ReuseEpoch == 0 || c.ReuseEpoch >= t.meta.SnapshotHorizon) && t.treeUsable(runsNotIn(last.GetTree(), c.Commit.Tree))
	for _, bundle := range c.Bundles {
		ok = ok && !t.Collectable(bundle.Object)
	}
	if !ok {
		return errStale("push")
	}
	return nil
}

// publish moves a repository's watermark to its oldest pending push.
func (t *txn) publish(seq uint64) {
	push := t.pushes.bySeq[seq]
	if push == nil || t.pushes.byRepo[push.Push.Repo][0] != push {
		return // Its repository was deleted in this entry.
	}
	repo := t.Repo(push.Push.Repo, now)
	if repo == nil {
		return // Only if the database has failed.
	}
	if push.WaitsFor(t.refilings.running[repo.Id]) || push.Replaces && !t.clearFor(push.Push) {
		return // The leader will publish it in a later entry.
	}
	t.fileWithTheRest(repo.Id)
	t.releaseTree(repo.Id, unshared(push.PushRow, push.Commit.Tree, repo.Indexed.GetTree()))
	t.renameDefault(repo, push.Commit)
	repo.Indexed = push.Commit
	t.putRepo(repo)
	t.settle(push)
	t.finishOpening(repo)
	t.keepForLag(push)
	t.update.Published = append(t.update.Published, seq)
	// A refill may name content that only a replica's disk has, and some replicas may have read a bundle that is now lost.
	if push.Commit.RefillOf != 0 || t.hasKept(repo.Id) && seq <= t.damageRow(repo.Id).GetThroughPush() {
		t.renewUnstored(roaring.BitmapOf(push.Shards...))
	}
}

func (t *txn) dropPending(repo *wire.Repo) {
	before := repo.Indexed.GetTree()
	for _, push := range t.pushes.byRepo[repo.Id] {
		t.releaseTree(repo.Id, unshared(push.PushRow, before, push.Commit.Tree))
		before = push.Commit.Tree
		t.settle(push)
		t.keepForLag(push) // Searches show the repository until its deletion is visible.
	}
}

// keepForLag remembers a settled push for the snapshots before this epoch, which lack it.
func (t *txn) keepForLag(push *Pending) {
	k, repo, refill := pushKey(push.Push.Seq), push.Push.Repo, push.Push.Refill
	t.put(k, &wire.PushRow{Push: &wire.Push{Repo: repo, Refill: refill}, AcceptedMs: push.AcceptedMs, AcceptedAgeUs: push.AcceptedAgeUs, PublishedEpoch: t.meta.Epoch})
	t.later(tableAtHorizon, choreDelete, k)
	t.pushes.notePublished(published{repo: repo, epoch: t.meta.Epoch, since: push.Since, ageUs: push.AcceptedAgeUs, refill: refill})
}

// settle ends a push's wait.
func (t *txn) settle(push *Pending) {
	t.pushes.removeOldest(push.Push.Repo)
	t.pushes.flow.noteSettled(push, t.meta.AgeUs)
	t.endEmbargoes(push.Push.Repo, push.Commit.Number)
	t.keepBundles(push.Push)
}
