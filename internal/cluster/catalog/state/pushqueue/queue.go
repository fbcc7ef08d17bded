package pushqueue

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// Pending is a push that is accepted and not yet published. It never changes.
type Pending struct {
	*wire.PushRow
	// Shards lists the shards that the push has slices for. They may have been split since.
	Shards []uint32
	// Since is when it was accepted, by this process's clock.
	Since time.Time
	// Follows is the sequence number of the push to its repository that was last pending as it was accepted, or 0.
	Follows uint64
}

// Published is what a report of lag needs to know of a push that some snapshot lacks. A push that was dropped with its
// repository counts as published.
type Published struct {
	Repo  uint32
	Epoch uint64
	Since time.Time
	// AgeUs is the log's age at its acceptance.
	AgeUs uint64
	// Before is the epoch that published a client's push to the repository before it, or 0 if the horizon has passed that.
	Before uint64
	// Refill says that a gateway made it, so a snapshot that lacks it is at the same commit.
	Refill bool
}

// Queue indexes the rows of recent pushes.
type Queue struct {
	Backlog
	bySeq map[uint64]*Pending
	// settled holds those of InOrder that are no longer pending, until dropSettled.
	settled []*Pending
	flow    flow
	// lastPublished holds, by repository, the epoch of its last entry in published that is no refill.
	lastPublished map[uint32]uint64
}

// Backlog is the part of the pending pushes that readers need. Its slices are only trimmed at the
// front and appended to, so copies can share them.
type Backlog struct {
	ByRepo map[uint32][]*Pending // oldest first
	// InOrder has them all, as they were accepted. They lie in memory in about that order, so going through an import's
	// thousands this way takes a fraction of the time that it does by ByRepo.
	InOrder []*Pending
	// Bytes sums the pending pushes' sizes, of which largest is the greatest.
	Bytes, Largest uint64
	// published runs from the snapshot horizon on, by epoch.
	published []Published
}

// Load builds the queue from the stored rows.
func Load(r *rows.Reader) *Queue {
	p := &Queue{bySeq: map[uint64]*Pending{}, lastPublished: map[uint32]uint64{}, Backlog: Backlog{ByRepo: map[uint32][]*Pending{}}}
	opened := time.Now()
	var done []Published
	for _, value := range r.Under(rows.In(rows.TablePush)) {
		row := &wire.PushRow{}
		r.Decode(value, row)
		since := DateUnobserved(time.UnixMilli(row.AcceptedMs), opened)
		if row.PublishedEpoch == 0 {
			p.add(r, row, since)
		} else {
			done = append(done, Published{Repo: row.Push.Repo, Epoch: row.PublishedEpoch, Since: since, AgeUs: row.AcceptedAgeUs, Refill: row.Push.Refill})
		}
	}
	slices.SortStableFunc(done, func(a, b Published) int { return cmp.Compare(a.Epoch, b.Epoch) })
	for _, push := range done {
		p.notePublished(push)
	}
	return p
}

func (p *Queue) add(r *rows.Reader, row *wire.PushRow, since time.Time) {
	shards, err := wire.DecodeBitmap(row.Push.Shards)
	r.Check(err)
	push := &Pending{PushRow: row, Shards: shards.ToArray(), Since: since}
	if earlier := p.ByRepo[row.Push.Repo]; len(earlier) > 0 {
		push.Follows = earlier[len(earlier)-1].Push.Seq
	}
	p.bySeq[row.Push.Seq], p.InOrder = push, append(p.InOrder, push)
	p.ByRepo[row.Push.Repo] = append(p.ByRepo[row.Push.Repo], push)
	p.Bytes, p.Largest = p.Bytes+row.Push.Bytes, max(p.Largest, row.Push.Bytes)
}

// removeOldest takes a repository's first pending push out of the index.
func (p *Queue) removeOldest(repo uint32) {
	queue := p.ByRepo[repo]
	delete(p.bySeq, queue[0].Push.Seq)
	p.settled = append(p.settled, queue[0])
	p.Bytes -= queue[0].Push.Bytes
	if queue[0].Push.Bytes == p.Largest {
		p.findLargest()
	}
	p.ByRepo[repo] = queue[1:]
	if len(queue) == 1 {
		delete(p.ByRepo, repo)
	}
}

// dropSettled brings InOrder up to date, in a new slice.
func (p *Queue) dropSettled() {
	if len(p.settled) == 0 {
		return
	}
	slices.SortFunc(p.settled, func(a, b *Pending) int { return cmp.Compare(a.Push.Seq, b.Push.Seq) })
	kept, settled := make([]*Pending, 0, len(p.InOrder)), p.settled
	for _, push := range p.InOrder {
		if len(settled) > 0 && push == settled[0] {
			settled = settled[1:]
		} else {
			kept = append(kept, push)
		}
	}
	p.InOrder, p.settled = kept, nil
}

// IsNext reports whether a pending push is its repository's oldest.
func (p *Backlog) IsNext(push *Pending) bool {
	return push.Follows == 0 || p.ByRepo[push.Push.Repo][0] == push
}

// findLargest looks for the largest pending push after the previous largest has left. It stops at a push of the same
// size, so that many equal pushes don't make it quadratic.
func (p *Queue) findLargest() {
	was := p.Largest
	p.Largest = 0
	for _, push := range p.bySeq {
		p.Largest = max(p.Largest, push.Push.Bytes)
		if p.Largest == was {
			return
		}
	}
}

// OldestReuseEpoch returns the oldest epoch that a pending push depends on, or limit if that is older.
func (p *Queue) OldestReuseEpoch(limit uint64) uint64 {
	p.dropSettled()
	for _, push := range p.InOrder {
		if push.ReuseEpoch != 0 {
			limit = min(limit, push.ReuseEpoch)
		}
	}
	return limit
}

// PublishedAfter returns the pushes that were published after an epoch, oldest first. The epoch must not be before the
// snapshot horizon.
func (p *Backlog) PublishedAfter(epoch uint64) []Published {
	i, _ := slices.BinarySearchFunc(p.published, epoch+1, func(p Published, e uint64) int { return cmp.Compare(p.Epoch, e) })
	return p.published[i:]
}

// notePublished is called in the order of publication.
func (p *Queue) notePublished(push Published) {
	if !push.Refill {
		push.Before, p.lastPublished[push.Repo] = p.lastPublished[push.Repo], push.Epoch
	}
	p.published = append(p.published, push)
}

// Forget drops the pushes that were published up to the snapshot horizon.
func (p *Queue) Forget(horizon uint64) {
	kept := p.PublishedAfter(horizon)
	for _, push := range p.published[:len(p.published)-len(kept)] {
		if p.lastPublished[push.Repo] == push.Epoch {
			delete(p.lastPublished, push.Repo)
		}
	}
	p.published = kept
}

func pushKey(seq uint64) rows.Key { return rows.In(rows.TablePush).Epoch(seq) }

// KeepForLag remembers a settled push for the snapshots before this epoch, which lack it.
func (t *Txn) KeepForLag(push *Pending) {
	k, repo, refill := pushKey(push.Push.Seq), push.Push.Repo, push.Push.Refill
	t.rows.Put(k, &wire.PushRow{Push: &wire.Push{Repo: repo, Refill: refill}, AcceptedMs: push.AcceptedMs, AcceptedAgeUs: push.AcceptedAgeUs, PublishedEpoch: t.meta.Epoch})
	t.rows.Later(rows.TableAtHorizon, rows.ChoreDelete, k)
	t.pushes.notePublished(Published{Repo: repo, Epoch: t.meta.Epoch, Since: push.Since, AgeUs: push.AcceptedAgeUs, Refill: refill})
}

// Snapshot returns a copy of the backlog that later entries don't change, and the rates at which pushes may begin.
func (p *Queue) Snapshot(meta *wire.Meta) (Backlog, Rates) {
	p.dropSettled()
	copied := p.Backlog
	copied.ByRepo = maps.Clone(copied.ByRepo)
	return copied, p.flow.rates(p.InOrder, meta.Cluster.Serving().Len(), meta.AgeUs)
}

// Next returns the pending push with a sequence number, if no earlier push to its repository is pending. Otherwise it returns nil.
func (p *Queue) Next(seq uint64) *Pending {
	push := p.bySeq[seq]
	if push == nil || !p.IsNext(push) {
		return nil
	}
	return push
}

// Enqueue stores an accepted push, which is then pending.
func (t *Txn) Enqueue(row *wire.PushRow) {
	t.rows.Put(pushKey(row.Push.Seq), row)
	t.pushes.add(&t.rows.Reader, row, t.entry.When)
	t.entry.Update.Accepted = append(t.entry.Update.Accepted, row.Push)
}

// Dequeue ends the wait of a repository's oldest pending push.
func (t *Txn) Dequeue(push *Pending) {
	t.pushes.removeOldest(push.Push.Repo)
	t.pushes.flow.noteSettled(push, t.meta.AgeUs)
}

// Stored returns the row of a pending or recently published push, or nil if it has none.
func Stored(r *rows.Reader, seq uint64) *wire.PushRow {
	row := &wire.PushRow{}
	if !r.Get(pushKey(seq), row) {
		return nil
	}
	return row
}

// An entry's stamp is its leader's wall clock, which may be wrong by any amount. So each entry also says
// how long after the one before it came, by a monotonic clock. Their sum is the log's age: it misses
// the time in which no catalog ran, but is never too high.

// usualSkew is how far ahead a good clock may be.
const usualSkew = time.Second

// DateUnobserved converts an entry's stamp to this process's clock, if the process didn't see the entry written. A
// stamp from the future says nothing of the entry's age, so its pushes count as late.
func DateUnobserved(stamp, now time.Time) time.Time {
	age := now.Sub(stamp)
	if age < -usualSkew {
		age = fold.LagThreshold
	}
	return now.Add(-max(age, 0))
}
