package catalog

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// The log is trimmed only after a checkpoint is committed in it, so an etcd that reached its quota could never
// empty itself. The leader keeps a part of the quota for those commits, and for taking access away.
const (
	// roomCheck is how often etcd is asked for its size. That lags by up to 2 s, so the last few periods' commands count as well.
	roomCheck     = time.Second
	periodsUnseen = 4
	// smallCommand is more than any change of settings takes, apart from its lists of names.
	smallCommand = 4 << 10
)

// logRoom is how much more the log may take before it reaches the reserve.
type logRoom struct {
	mu sync.Mutex
	// known is false until a member has told its quota.
	known bool
	left  int64
	// taken is the bytes of the commands that were let in, by period, newest first.
	taken [periodsUnseen]int64
}

// observe begins a new period.
func (r *logRoom) observe(members []log.Member) {
	r.mu.Lock()
	defer r.mu.Unlock()
	least := int64(math.MaxInt64)
	for _, member := range members {
		if member.Quota > 0 {
			least = min(least, member.Quota/log.QuotaFactor-member.Used)
		}
	}
	if least < math.MaxInt64 {
		r.known, r.left = true, least
		copy(r.taken[1:], r.taken[:])
		r.taken[0] = 0
	}
}

// crowded reports whether the log has reached the reserve.
func (r *logRoom) crowded() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.known && r.left < maxCommandBytes
}

// take reports whether a command of this size leaves the reserve alone, and if so counts it.
func (r *logRoom) take(size int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	left := r.left
	for _, taken := range r.taken {
		left -= taken
	}
	if r.known && int64(size) > left {
		return false
	}
	r.taken[0] += int64(size)
	return true
}

var crowdingLog = rate.Sometimes{Interval: time.Minute}

func warnOfCrowding() {
	crowdingLog.Do(func() {
		slog.Warn("etcd's space exceeded what ordinary writes may take, so they are refused until checkpoints let the log be trimmed")
	})
}

func (r *replica) watchRoom() {
	r.every(roomCheck, "room", func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, roomCheck)
		defer cancel()
		r.room.observe(r.Log.Members(ctx))
		if r.room.crowded() {
			warnOfCrowding()
		}
		return nil
	})
}

// checkRoom refuses a command that would take from the reserve, unless the reserve is kept for it.
func (r *replica) checkRoom(cmd *wire.Command) *wire.Refusal {
	if r.room.take(cmd.SizeVT()) || r.mayUseReserve(cmd) {
		return nil
	}
	warnOfCrowding()
	return &wire.Refusal{
		Code: api.CodeUnavailable, Message: "the log is nearly full, and takes only removals and small changes of settings until it has been trimmed",
		Hint: "Try again later. Remove a team's members with PATCH, a thousand at a time. The catalog's log says why its checkpoints fail.",
	}
}

func (r *replica) mayUseReserve(cmd *wire.Command) (may bool) {
	switch kind := cmd.Kind.(type) {
	case *wire.Command_Accept, *wire.Command_AddToken, *wire.Command_AddWatch, *wire.Command_MoveTree:
		return false
	case *wire.Command_CommitCheckpoint:
		return true
	case *wire.Command_ChangeTeam:
		may = len(kind.ChangeTeam.Add) == 0
	case *wire.Command_SetRepo:
		_ = r.follower.Read(func(v *state.View) error { // If that fails, so would the command.
			may = v.Repos.ShortensReaders(kind.SetRepo)
			return nil
		})
	}
	return may || cmd.SizeVT() <= smallCommand
}

// Once even the reserve is used up, the log stands still and no catalog can take the lead. Raising the quota takes a restart of each host,
// whose shard processes must then find the gateways. So until the log grows again, any catalog takes reports and gives the status.

func (r *replica) noteFull() {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if !r.leading && r.foundFull.Before(r.lastEntry) {
		r.leader.TakeOffice(now)
	}
	r.foundFull = now
}

func (r *replica) standsIn() bool { return r.standIn(func(*leader.Leader) {}) }

// standIn runs f with the leader's memory if etcd is full, and reports whether it did.
func (r *replica) standIn(f func(*leader.Leader)) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	full := r.foundFull.After(r.lastEntry) && time.Since(r.foundFull) < 2*appendTimeout
	if full {
		f(r.leader)
	}
	return full
}
