package catalog

import (
	"time"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/wire"
)

// The catalog knows only how many files a repository has. Reports soon make up for a poor guess at the rest.
const usualPathBytes, usualContentBytes = 48, 2048

// recentRefilings are the changes of settings whose rows the reports may still lack.
type recentRefilings struct {
	all     []admittedRefiling // oldest first
	sum     growth
	repos   map[uint32]int
	byOwner map[uint32]growth
}

type admittedRefiling struct {
	repo, owner uint32
	growth      growth
	at          time.Time
}

func (r *recentRefilings) add(next admittedRefiling) {
	if r.repos == nil {
		r.repos, r.byOwner = map[uint32]int{}, map[uint32]growth{}
	}
	r.all, r.sum = append(r.all, next), r.sum.plus(next.growth)
	r.repos[next.repo]++
	r.byOwner[next.owner] = r.byOwner[next.owner].plus(next.growth)
}

func (r *recentRefilings) forgetBefore(limit time.Time) {
	for len(r.all) > 0 && r.all[0].at.Before(limit) {
		oldest := r.all[0]
		r.all, r.sum = r.all[1:], r.sum.minus(oldest.growth)
		r.byOwner[oldest.owner] = r.byOwner[oldest.owner].minus(oldest.growth)
		if r.byOwner[oldest.owner].total == 0 {
			delete(r.byOwner, oldest.owner)
		}
		r.repos[oldest.repo]--
		if r.repos[oldest.repo] == 0 {
			delete(r.repos, oldest.repo)
		}
	}
}

// admitRefiling reports whether a change's files should get their new rows now. A repository's first change since
// the snapshot horizon always does, so on a full cluster too only a stream of changes has to wait.
func (t *tableRoom) admitRefiling(now time.Time, refiled refiling.Refiled, shards uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	bytes := refiled.Files * limits.TableBytesToAdd(usualPathBytes, usualContentBytes)
	own := growth{bytes, bytes/shards + 1}
	isRepeated := refiled.ChangedLately || t.refilings.repos[refiled.Repo] > 0
	if isRepeated && !t.hasRoomToRefile(refiled.Owner, own) {
		return false
	}
	t.refilings.add(admittedRefiling{refiled.Repo, refiled.Owner, own, now})
	return true
}

// hasRoomToRefile counts others' changes only against an owner who holds much.
func (t *tableRoom) hasRoomToRefile(owner uint32, wanted growth) bool {
	for _, p := range t.processes {
		needed := p.takes(wanted.plus(t.refilings.byOwner[owner]))
		if forOthers, holdsMuch := p.forOthers[owner]; holdsMuch {
			needed = p.takes(wanted.plus(t.refilings.sum)) + p.passing + forOthers
		}
		if needed > t.unpromised(p) {
			return false
		}
	}
	return true
}

// postponeWithoutRoom marks a change whose refiling must wait until earlier ones' rows have expired.
func (r *replica) postponeWithoutRoom(change *wire.SetRepo) error {
	return r.follower.Read(func(v *state.View) error {
		refiled := v.Refilings.RefiledBy(change)
		if refiled.Files > 0 && !r.tables.admitRefiling(time.Now(), refiled, uint64(v.Meta().Cluster.Serving().Len())) {
			change.PostponeRefilingUs = uint64(r.SnapshotAge.Microseconds())
		}
		return nil
	})
}
