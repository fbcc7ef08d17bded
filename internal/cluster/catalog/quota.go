package catalog

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// quotaPerRoom is an owner's quota for each byte of room. A lone owner may so take eight ninths of the disks.
	quotaPerRoom = 8
	// An owner is small while it holds less than the room, and has lately sent at most one part in smallOwnersPart of that.
	smallOwnersPart = 64
	// spaceCheck is how often the room is worked out. A push may be in no report and no backlog for periodsUnreported of those.
	spaceCheck        = time.Second
	periodsUnreported = 4
)

var (
	diskRoom = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "spur_catalog_disk_room_bytes", Help: "On the leader, how much the shards may grow before their disks have room only for merges.",
	})
	quotaRefusals = promauto.NewCounter(prometheus.CounterOpts{Name: "spur_catalog_quota_refusals_total", Help: "Pushes refused for want of room on the shards' disks."})
)

// quotas keeps any owner from filling the shards' disks.
//
// Each owner may have quotaPerRoom times the room that is left. So no quota binds while the disks are far from full. As they fill, the quota
// falls, and stops the largest owners first, and the room that they must leave is for the others. Switches share their buffers by that rule.
type quotas struct {
	mu sync.Mutex
	// space is nil until the first check.
	space *leader.Space
	// pending is what the log's unpublished pushes will take.
	pending float64
	// periods are the last few, newest first.
	periods [periodsUnreported]period
	// verdicts keeps each command's for as long as it may be sent again, since a hedge must not land what its twin was refused. The first map began at verdictsSince.
	verdicts      [2]map[string]*wire.Refusal
	verdictsSince time.Time
}

// period is the pushes that were let in between two checks.
type period struct {
	// room is as of its start.
	room, bytes float64
	// small is the part that only its owners' smallness let in, and byOwner has all of it by their names.
	small   float64
	byOwner map[string]float64
}

// observe begins a new period.
func (q *quotas) observe(now time.Time, space leader.Space, pendingBytes uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.space, q.pending = &space, leader.DiskPerByte*float64(pendingBytes)
	copy(q.periods[1:], q.periods[:])
	q.periods[0] = period{room: space.Room, byOwner: map[string]float64{}}
	if now.Sub(q.verdictsSince) > limits.PushLandTime {
		q.verdicts[0], q.verdicts[1], q.verdictsSince = nil, q.verdicts[0], now
	}
}

// hasHoldings reports whether it matters to admit whose a push is.
func (q *quotas) hasHoldings() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.space != nil && len(q.space.Holdings) > 0
}

// admit counts a push, or returns why it is refused. The refusal tells no more than which limit it met.
func (q *quotas) admit(id []byte, repo string, bytes uint64, owner uint32) *wire.Refusal {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, verdicts := range q.verdicts {
		if refusal, isJudged := verdicts[string(id)]; isJudged {
			return refusal
		}
	}
	var refusal *wire.Refusal
	if q.space != nil {
		refusal = q.take(leader.DiskPerByte*float64(bytes), repos.OwnerOf(repo), q.space.Holdings[owner])
	}
	if q.verdicts[0] == nil {
		q.verdicts[0] = map[string]*wire.Refusal{}
	}
	q.verdicts[0][string(id)] = refusal
	return refusal
}

// take is admit for a new push, by an owner who holds so much.
func (q *quotas) take(need float64, owner string, held float64) *wire.Refusal {
	coming, small, own := need+q.pending, need, need
	room, now := q.space.Room, &q.periods[0]
	bestRoom := room // A disk's figures dip while a merge or a save begins.
	for _, p := range q.periods {
		coming, small, own = coming+p.bytes, small+p.small, own+p.byOwner[owner]
		bestRoom = max(bestRoom, p.room)
	}
	switch {
	case held+coming <= quotaPerRoom*(room-coming): // No report shows yet whose the coming bytes are, so they count as each pusher's own.
	case held <= room && own <= room/smallOwnersPart && small <= room/quotaPerRoom:
		// What is coming is overstated, and counted again once it is staged. That must not stop small owners beside a large one.
		now.small += need
	case held+need <= quotaPerRoom*(bestRoom-need):
		return &wire.Refusal{
			Code: api.CodeRateLimited, Message: "the shards' disks are nearly full, and earlier pushes must be indexed before this one can be taken",
			Hint: "Nothing has changed. Send the push again shortly.",
		}
	default:
		return errNoRoom(owner, bestRoom > need)
	}
	now.bytes += need
	now.byOwner[owner] += need
	return nil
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
	r.every(spaceCheck, "room", func(context.Context) error {
		var pending uint64
		if err := r.follower.Read(func(v *state.View) error {
			pending = v.PendingBytes()
			return nil
		}); err != nil {
			return err
		}
		_ = r.asLeader(func(l *leader.Leader) { // It fails only if the lead has just been lost.
			space := l.Space(time.Now(), r.state.Meta())
			diskRoom.Set(space.Room)
			r.quotas.observe(time.Now(), space, pending)
		})
		return nil
	})
}

// checkQuota returns the result of a push that the disks have no room for, or nil. It takes the gateway's mark out of the command.
func (r *replica) checkQuota(cmd *wire.Command) *wire.Result {
	repo, bytes := cmd.GetAccept().GetName(), cmd.NeededBytes
	if bytes == 0 {
		return nil
	}
	cmd.NeededBytes = 0
	var owner uint32
	if r.quotas.hasHoldings() {
		_ = r.follower.Read(func(v *state.View) error { // If that fails, so would the command.
			owner = v.Repos.IDOfOwnerOf(repo)
			return nil
		})
	}
	refusal := r.quotas.admit(cmd.Id, repo, bytes, owner)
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
