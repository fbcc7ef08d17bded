package catalog

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// reviewTablesEvery is a few reports long.
	reviewTablesEvery = time.Second
	// reportedAfter a push is published, its shards have applied it and said so.
	reportedAfter = 5 * time.Second
	// A push that adds more than smallGrowth to a shard waits for a new leader to learn how much room there is.
	smallGrowth = 1 << 20
)

// tableRoom keeps pushes from filling a shard process's memory with the tables in which it has a row for each file.
//
// Processes report the room that they have left. A push says how much it may add, and is promised that from when it is
// admitted until reports must include it. So many pushes at once can't each take the same room. Only the leader admits
// pushes. A new one finds the growth of those that are pending in their rows, and each process's room in the log.
//
// An owner must leave room for others, in proportion to what it holds: see limits.TableBytesForOthers.
//
// The zero tableRoom is ready for use.
type tableRoom struct {
	mu        sync.Mutex
	processes map[string]*processRoom
	promises  map[string]*promise // by the command's id
	// inherited has the pending pushes that this leader didn't admit, by their sequence numbers.
	inherited map[uint64]*promise
	// promised is the sum of the promises. least is the least room of any process for any owner, and for each shard of any.
	promised, least growth
	// reserved sums the promises' reserves, by owner.
	reserved map[string]growth
	// admitted is the sum of all promises that were ever made.
	admitted  growth
	refilings recentRefilings
	reviewed  time.Time
	// logged is what the log has of the processes, or is about to have.
	logged  map[string]*wire.ProcessRoom
	unknown unknownRooms
}

// growth is bytes of tables: on all shards together, and on any one.
type growth struct{ total, perShard uint64 }

// claim is what a push asks for.
type claim struct {
	// owner is empty if it isn't known. A new one has the ownerID 0.
	owner   string
	ownerID uint32
	// reserve is what its owner must leave to others because of growth.
	growth, reserve growth
}

func claimOf(g *wire.TableGrowth) claim {
	own := growth{g.GetTotal(), g.GetPerShard()}
	return claim{growth: own, reserve: growth{limits.TableBytesForOthers(own.total), limits.TableBytesForOthers(own.perShard)}}
}

func (g growth) plus(other growth) growth {
	return growth{g.total + other.total, g.perShard + other.perShard}
}

func (g growth) minus(other growth) growth {
	return growth{g.total - other.total, g.perShard - other.perShard}
}

// fitsIn needs only one bound to hold. A small push is bounded best by its total, and a large one by its share.
func (g growth) fitsIn(room growth) bool { return g.total <= room.total || g.perShard <= room.perShard }

// unpromised returns room that a process is sure to have left once every promise is kept.
//
// For some seconds a push is both promised and in the reports. Counted twice, one owner's pushes would hide the
// room that it has left to others. So what was assured earlier, less all that has been promised since, counts if it is more.
func (t *tableRoom) unpromised(p *processRoom) uint64 {
	since := t.admitted.minus(p.admitted)
	return max(remainder(p.bytes, p.missed+p.takes(t.promised)), remainder(p.assured, p.takes(since)))
}

func remainder(room, taken uint64) uint64 { return room - min(room, taken) }

func (t *tableRoom) lowerLeast(p *processRoom) {
	room := p.leastOfAnyOwner()
	t.least = growth{min(t.least.total, room.total), min(t.least.perShard, room.perShard)}
}

type promise struct {
	claim
	// touched returns the shards that it has files for.
	touched func() *roaring.Bitmap
	// submits counts the calls that wait for its command.
	submits int
	// repo and number name the push, if it is known to have landed.
	repo   uint32
	number uint64
	// mayHaveLanded is false if every call was told that it changed nothing.
	mayHaveLanded bool
	// lastPending is when it was last known not to be published.
	lastPending time.Time
}

// admit promises a command its growth, unless it refuses it. The caller must then call settle. A retry of a command gets no second promise.
func (t *tableRoom) admit(now time.Time, id []byte, c claim, touched func() *roaring.Bitmap) *wire.Refusal {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.promises[string(id)]; p != nil {
		p.submits++
		return nil
	}
	alone := c.growth.plus(c.reserve)
	wanted := alone.plus(t.reserved[c.owner])
	if !t.promised.plus(wanted).fitsIn(t.least) {
		shards := touched()
		if !t.hasRoom(c.ownerID, alone, shards, func(p *processRoom) uint64 { return p.bytes }) {
			return &wire.Refusal{
				Code: wire.CodeNoRoom, Message: "the shards lack the memory to keep track of more files of this owner",
				Hint: "Nothing has changed. Push fewer files, or ask the admin to delete repositories or add memory. A push that only deletes files is always taken.",
			}
		}
		left := func(p *processRoom) uint64 { return remainder(t.unpromised(p), p.reserved[c.owner]) }
		if !t.hasRoom(c.ownerID, wanted, shards, left) {
			return &wire.Refusal{
				Code: api.CodeUnavailable, Message: "the shards may lack the memory for this push's files, beside those that they are indexing",
				Hint: "Nothing has changed. Try again in a minute.",
			}
		}
	}
	if t.promises == nil {
		t.promises = map[string]*promise{}
	}
	t.promises[string(id)] = &promise{claim: c, touched: touched, submits: 1, lastPending: now}
	t.admitted = t.admitted.plus(c.growth)
	t.count(c)
	return nil
}

// count adds a promise to the sums.
func (t *tableRoom) count(c claim) {
	if t.reserved == nil {
		t.reserved = map[string]growth{}
	}
	t.promised, t.reserved[c.owner] = t.promised.plus(c.growth), t.reserved[c.owner].plus(c.reserve)
}

func (t *tableRoom) hasRoom(owner uint32, wanted growth, touched *roaring.Bitmap, roomOf func(*processRoom) uint64) bool {
	for _, p := range t.processes {
		if p.takes(wanted)+p.forOthers[owner] > roomOf(p) && slices.ContainsFunc(p.shards, touched.Contains) {
			return false
		}
	}
	return true
}

// settle takes the outcome of an admitted command. With no result, it may yet land.
func (t *tableRoom) settle(now time.Time, id []byte, result *wire.Result) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.promises[string(id)]
	p.submits, p.lastPending = p.submits-1, now
	p.mayHaveLanded = p.mayHaveLanded || result == nil || result.PushNumber != 0
	if result.GetPushNumber() != 0 {
		p.repo, p.number = result.Repo, result.PushNumber
	}
}

// isDue reports whether the caller should review. Each report asks, so that is about every reviewTablesEvery.
func (t *tableRoom) isDue(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.reviewed) < reviewTablesEvery {
		return false
	}
	t.reviewed = now
	return true
}

// review ends the promises that reports should now cover.
func (t *tableRoom) review(now time.Time, pending map[uint32][]*pushqueue.Pending) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.promised, t.reserved = growth{}, nil
	var ended []*promise
	for id, p := range t.promises {
		isItsPush := func(push *pushqueue.Pending) bool { return push.Commit.Number == p.number }
		if p.submits > 0 || slices.ContainsFunc(pending[p.repo], isItsPush) {
			p.lastPending = now
		}
		if now.Sub(p.lastPending) >= reportedAfter {
			ended = append(ended, p)
			delete(t.promises, id)
			continue
		}
		t.count(p.claim)
	}
	t.chargeAbsent(now, append(ended, t.reviewInherited(now, pending)...))
	t.boundChargesByTwins(now)
	t.refilings.forgetBefore(now.Add(-reportedAfter))
	t.findLeast()
}

func (t *tableRoom) findLeast() {
	t.least = growth{math.MaxUint64, math.MaxUint64}
	for _, p := range t.processes {
		t.lowerLeast(p)
	}
}

// reviewInherited adds to promised the pushes that have no promise of this leader's, and returns those that count no longer.
func (t *tableRoom) reviewInherited(now time.Time, pending map[uint32][]*pushqueue.Pending) (ended []*promise) {
	type pushName struct {
		repo   uint32
		number uint64
	}
	admitted := make(map[pushName]bool, len(t.promises))
	for _, p := range t.promises {
		admitted[pushName{p.repo, p.number}] = true
	}
	if t.inherited == nil {
		t.inherited = map[uint64]*promise{}
	}
	for repo, queue := range pending {
		for _, push := range queue {
			if admitted[pushName{repo, push.Commit.Number}] {
				continue
			}
			p := &promise{claim: claimOf(push.Growth), repo: repo, number: push.Commit.Number, mayHaveLanded: true, lastPending: now}
			p.touched = func() *roaring.Bitmap { return roaring.BitmapOf(push.Shards...) }
			if t.inherited[push.Push.Seq] == nil {
				t.admitted = t.admitted.plus(p.growth)
			}
			t.inherited[push.Push.Seq] = p
		}
	}
	for seq, p := range t.inherited {
		switch {
		case admitted[pushName{p.repo, p.number}]: // One of its own may have been pending a moment before it was settled.
			delete(t.inherited, seq)
		case now.Sub(p.lastPending) >= reportedAfter:
			ended = append(ended, p)
			delete(t.inherited, seq)
		default:
			t.count(p.claim)
		}
	}
	return ended
}

// awaitReports returns once every process has reported to this leader or is down, which takes a few seconds at most.
func (r *replica) awaitReports(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, reportedAfter)
	defer cancel()
	for ctx.Err() == nil {
		r.mu.Lock()
		hasHeard := r.leader.HasHeardAll()
		r.mu.Unlock()
		if hasHeard {
			return
		}
		wait.Sleep(ctx, tick)
	}
}

func (r *replica) reviewTables(now time.Time) {
	if !r.tables.isDue(now) {
		return
	}
	_ = r.follower.Read(func(v *state.View) error { // It fails only once the replica has ended.
		r.tables.follow(now, v.Placement.Map(), v.Placement.Rooms())
		r.tables.review(now, v.Pending())
		return nil
	})
}

// submitWithinTables queues a command, unless it is a push that shards have no room for.
func (r *replica) submitWithinTables(ctx context.Context, cmd *wire.Command) (result *wire.Result, err error) {
	if change := cmd.GetSetRepo(); change != nil {
		if err := r.postponeWithoutRoom(change); err != nil {
			return nil, err
		}
	}
	wanted := claimOf(cmd.Growth)
	cmd.Growth = nil
	if wanted.growth.total == 0 {
		return r.queue.submit(ctx, cmd)
	}
	if wanted.growth.perShard > smallGrowth {
		r.awaitReports(ctx)
	}
	r.tables.unknown.await(ctx)
	r.reviewTables(time.Now())
	wanted.owner = repos.OwnerOf(cmd.GetAccept().GetName())
	err = r.follower.Read(func(v *state.View) error {
		wanted.ownerID = v.Repos.IDOfOwnerOf(cmd.GetAccept().GetName())
		return nil
	})
	if err != nil {
		return nil, err
	}
	shards := cmd.GetAccept().GetShards()
	touched := func() *roaring.Bitmap {
		sliced, _ := wire.DecodeBitmap(shards) // The fold refuses a push if this fails.
		return r.state.Meta().Cluster.Live().Overlapping(sliced)
	}
	if refusal := r.tables.admit(time.Now(), cmd.Id, wanted, touched); refusal != nil {
		if landed, err := r.earlierResult(cmd.Id); err == nil { // An earlier leader took it.
			return landed, nil
		}
		if refusal.Code == wire.CodeNoRoom {
			refusal.Code, refusal.NoRoom = api.CodeTooLarge, true
		}
		return &wire.Result{Refusal: refusal}, nil
	}
	defer func() { r.tables.settle(time.Now(), cmd.Id, result) }()
	return r.queue.submit(ctx, cmd)
}
