package catalog

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/index/room"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// quotaPerRoom is an owner's quota for each byte of room. A lone owner may so take eight ninths of the disks.
	quotaPerRoom = 8
	// An owner is small while it holds less than the room, and has lately sent at most one part in smallOwnersPart of that.
	smallOwnersPart = 64
	// Beyond their reserve, refilings may take one part in refilingsPart of the room.
	refilingsPart = 4
	// reclaimTime is for the merge that drops a full shard's expired rows.
	reclaimTime = 45 * time.Second
	// spaceCheck is how often the room is worked out. A push may be in no report and no backlog for periodsUnreported of those.
	spaceCheck        = time.Second
	periodsUnreported = 4
	// firstSpaceCheck is the pause while no disk has reported to a new leader, which takes every push meanwhile.
	firstSpaceCheck = spaceCheck / 10
)

var (
	diskRoom = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "spur_catalog_disk_room_bytes", Help: "On the leader, how much the shards may grow before their disks have only their reserve left.",
	})
	quotaRefusals = promauto.NewCounter(prometheus.CounterOpts{Name: "spur_catalog_quota_refusals_total", Help: "Pushes refused for want of room on the shards' disks."})
)

// quotas keeps any owner from filling the shards' disks.
//
// Each owner may have quotaPerRoom times the room that is left. So no quota binds while the disks are far from full. As they fill, the quota
// falls, and stops the largest owners first, and the room that they must leave is for the others. Switches share their buffers by that rule.
//
// Refilings draw on the standing reserve, and on a part of the same room. One that doesn't fit is postponed, and never refused.
type quotas struct {
	mu sync.Mutex
	// space is nil until the first check.
	space     *leader.Space
	checkedAt time.Time
	// periods are the last few, newest first.
	periods [periodsUnreported]period
	// forTokens is the room as a token that can only push may know it.
	forTokens blurredRoom
	// verdicts keeps each command's for as long as it may be sent again, since a hedge must not land what its twin was refused. The first map began at verdictsSince.
	verdicts      [2]map[string]*wire.Refusal
	verdictsSince time.Time
}

// period is the pushes that were let in between two checks.
type period struct {
	// room and backlog are as of its start.
	room, bytes float64
	backlog     backlog
	// small is the part that only its owners' smallness let in, and byOwner has all of it by their names.
	small   float64
	byOwner map[string]float64
}

// backlog is what the log has asked of the shards, and their reports don't show yet.
type backlog struct {
	// pushBytes counts rows and content, as Command.needed_bytes does.
	pushBytes uint64
	// preparing and postponed are the rows of the running refilings, and refiled and epoch are as in the log's Meta.
	preparing, postponed, refiled, epoch uint64
}

// measures are all that a push's verdict knows of the disks.
type measures struct {
	// room is as last reported, and best the most of the last few reports. A disk's figures dip while a merge or a save begins.
	room, best float64
	// unpromised is the room less the log's backlog, and held is what the push's owner has.
	unpromised, held float64
}

// isDue reports whether the room should be worked out again.
func (q *quotas) isDue(now time.Time) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.space == nil || math.IsInf(q.space.Room, 1) || now.Sub(q.checkedAt) >= spaceCheck
}

// observe begins a new period.
func (q *quotas) observe(now time.Time, space leader.Space, asked backlog) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.space == nil {
		for i := range q.periods {
			q.periods[i].backlog = asked
		}
	}
	q.space, q.checkedAt = &space, now
	copy(q.periods[1:], q.periods[:])
	q.periods[0] = period{room: space.Room, backlog: asked, byOwner: map[string]float64{}}
	q.forTokens.follow(q.measures(0), space.Holdings)
	if now.Sub(q.verdictsSince) > limits.PushLandTime {
		q.verdicts[0], q.verdicts[1], q.verdictsSince = nil, q.verdicts[0], now
	}
}

// bytesPerRow goes by the rows that the disks have. The caller holds mu.
func (q *quotas) bytesPerRow() float64 { return max(room.RowBytes, q.space.BytesPerRow) }

// measures returns the true ones for an owner. The caller holds mu.
func (q *quotas) measures(owner uint32) measures {
	m := measures{room: q.space.Room, best: q.space.Room, held: q.space.Holdings[owner]}
	asked := q.periods[0].backlog
	refilings := float64(asked.preparing+asked.postponed) * q.bytesPerRow()
	m.unpromised = m.room - room.PerByte*float64(asked.pushBytes) - max(0, refilings-q.space.RefilingReserve)
	for _, p := range q.periods {
		m.best = max(m.best, p.room)
	}
	return m
}

// hasHoldings reports whether it matters to admit whose a push is.
func (q *quotas) hasHoldings() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.space != nil && len(q.space.Holdings) > 0
}

// admit counts a push, or returns why it is refused. The refusal tells no more than which limit it met.
func (q *quotas) admit(cmd *wire.Command, bytes uint64, owner uint32) *wire.Refusal {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, verdicts := range q.verdicts {
		if refusal, isJudged := verdicts[string(cmd.Id)]; isJudged {
			return refusal
		}
	}
	var refusal *wire.Refusal
	if q.space != nil {
		known := q.measures(owner)
		if len(cmd.ByToken) > 0 {
			known = q.forTokens.measures(owner)
		}
		refusal = q.take(room.PerByte*float64(bytes), repos.OwnerOf(cmd.GetAccept().GetName()), known)
	}
	if q.verdicts[0] == nil {
		q.verdicts[0] = map[string]*wire.Refusal{}
	}
	q.verdicts[0][string(cmd.Id)] = refusal
	return refusal
}

// take is admit for a new push.
func (q *quotas) take(need float64, owner string, m measures) *wire.Refusal {
	coming, small, own := need, need, need
	now := &q.periods[0]
	for _, p := range q.periods {
		coming, small, own = coming+p.bytes, small+p.small, own+p.byOwner[owner]
	}
	// No report shows yet whose the coming bytes are, so they count as each pusher's own. The earlier ones may add as much again to the reserve for merges.
	left := m.unpromised - coming - (coming - need)
	switch {
	case m.held+coming+m.promised() <= quotaPerRoom*left:
	case m.held <= m.room && own <= m.room/smallOwnersPart && small <= m.room/quotaPerRoom:
		// What is coming is overstated, and counted again once it is staged. That must not stop small owners beside a large one.
		now.small += need
	case m.held+need <= quotaPerRoom*(m.best-need):
		return &wire.Refusal{
			Code: api.CodeRateLimited, Message: "the shards' disks are nearly full, and earlier pushes must be indexed before this one can be taken",
			Hint: "Nothing has changed. Send the push again shortly.",
		}
	default:
		return errNoRoom(owner, m.best > need)
	}
	now.bytes += need
	now.byOwner[owner] += need
	return nil
}

// promised is the part of the room that the log's backlog will take.
func (m measures) promised() float64 {
	if m.unpromised >= m.room { // Both may be infinite.
		return 0
	}
	return m.room - m.unpromised
}

// refilingRoom returns what the next entry may refile, given Meta.refiled_files now. It is nil while nothing is known, and has no wait.
//
// Postponed refilings have the first claim on the reserve, since they can't wait for ever. They have none on the room, so they hold no smaller ones back.
func (q *quotas) refilingRoom(refiled uint64) *wire.RefilingRoom {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.space == nil || math.IsInf(q.space.Room, 1) {
		return nil
	}
	asked, preparing := q.periods[0].backlog, uint64(0)
	for _, p := range q.periods {
		preparing = max(preparing, p.backlog.preparing)
	}
	unreported := float64(preparing + refiled - min(refiled, q.periods[periodsUnreported-1].backlog.refiled))
	reserve := q.space.RefilingReserve / q.bytesPerRow()
	beyond := max(0, q.space.Room-room.PerByte*float64(asked.pushBytes)) / refilingsPart / q.bytesPerRow()
	given := &wire.RefilingRoom{Files: uint64(max(0, max(0, reserve-float64(asked.postponed))+beyond-unreported))}
	if asked.postponed > 0 && float64(asked.postponed)+unreported <= reserve+beyond {
		given.ResumeThrough = asked.epoch
	}
	return given
}

func errNoRoom(owner string, othersHaveRoom bool) *wire.Refusal {
	message := "the shards' disks have no room for this push"
	if othersHaveRoom {
		message = fmt.Sprintf("the shards' disks are nearly full, and this push would take %s over its quota", owner)
	}
	return &wire.Refusal{
		Code: api.CodeTooLarge, NoRoom: true, Message: message,
		Hint: "Nothing has changed. Delete files or repositories, which is always allowed, or ask the admin for more disks.",
	}
}

func (r *replica) watchSpace() {
	r.every(firstSpaceCheck, "room", func(context.Context) error {
		if !r.quotas.isDue(time.Now()) {
			return nil
		}
		var asked backlog
		if err := r.follower.Read(func(v *state.View) error {
			asked = backlog{pushBytes: v.PendingBytes(), refiled: v.Meta().RefiledFiles, epoch: v.Meta().Epoch}
			asked.preparing, asked.postponed = v.Refilings.Coming()
			return nil
		}); err != nil {
			return err
		}
		_ = r.asLeader(func(l *leader.Leader) { // It fails only if the lead has just been lost.
			space := l.Space(time.Now(), r.state.Meta())
			diskRoom.Set(space.Room)
			r.quotas.observe(time.Now(), space, asked)
		})
		return nil
	})
}

// addRefilingRoom completes an entry that may begin a refiling or resume one. One without room waits until earlier rows have expired and been merged away.
func (r *replica) addRefilingRoom(batch *wire.Batch, meta *wire.Meta) {
	given := r.quotas.refilingRoom(meta.RefiledFiles)
	if given != nil && meta.HasFormat(refiling.RoomFormat) && (len(batch.Commands) > 0 || given.ResumeThrough != 0) {
		given.WaitUs = uint64((r.SnapshotAge + min(r.SnapshotAge, reclaimTime)).Microseconds())
		batch.RefilingRoom = given
	}
}

// checkQuota returns the result of a push that the disks have no room for, or nil. It takes the gateway's mark out of the command.
func (r *replica) checkQuota(cmd *wire.Command) *wire.Result {
	bytes := cmd.NeededBytes
	if bytes == 0 {
		return nil
	}
	cmd.NeededBytes = 0
	var owner uint32
	if r.quotas.hasHoldings() {
		_ = r.follower.Read(func(v *state.View) error { // If that fails, so would the command.
			owner = v.Repos.IDOfOwnerOf(cmd.GetAccept().GetName())
			return nil
		})
	}
	refusal := r.quotas.admit(cmd, bytes, owner)
	if refusal == nil {
		return nil
	}
	if landed, err := r.earlierResult(cmd.Id); err == nil { // An earlier leader took it.
		return landed
	}
	if refusal.NoRoom {
		quotaRefusals.Inc()
	}
	return &wire.Result{Refusal: refusal}
}
