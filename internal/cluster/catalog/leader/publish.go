package leader

import (
	"slices"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
)

const (
	// twinGrace is how long a push or an epoch that one replica has reached waits
	// for the other, which would otherwise stop serving until it caught up.
	twinGrace = 500 * time.Millisecond
	// applyGrace is how long an epoch waits for a shard that none has brought there.
	applyGrace = 4 * time.Second
)

// publishable returns the pushes to publish now, in the order of their acceptance. The
// caller may leave any number of the last for a later entry.
func (s *survey) publishable(pending map[uint32][]*state.Pending) (seqs []uint64) {
	if len(s.roster.placed) == 0 {
		return nil
	}
	ready := map[uint64]time.Time{}
	for _, queue := range pending {
		for _, push := range queue {
			some, all := s.staged(push)
			if !some {
				break
			}
			first, seen := s.ready[push.Push.Seq]
			if !seen {
				first = s.now
			}
			ready[push.Push.Seq] = first
			// Twins that each took minutes over a large push won't finish within half a second of each other.
			if !all && s.now.Sub(first) < twinGrace+first.Sub(push.Since)/2 {
				break
			}
			seqs = append(seqs, push.Push.Seq)
		}
	}
	s.ready = ready
	slices.Sort(seqs)
	return seqs
}

// staged reports whether some, and whether all, of the in-sync replicas of each
// shard have staged a push. A shard that has none is missing anyway, and holds nothing back.
func (s *survey) staged(push *state.Pending) (some, all bool) {
	all = true
	for _, shard := range push.Shards {
		replicas := s.synced[shard].reports
		done := 0
		for _, replica := range replicas {
			if _, waiting := slices.BinarySearch(replica.GetUnstaged(), push.Push.Seq); !waiting && replica.GetReceived() >= push.AcceptedEpoch {
				done++
			}
		}
		if done == 0 && len(replicas) > 0 {
			return false, false
		}
		all = all && done == len(replicas)
	}
	return true, all
}

// visible returns the newest epoch at which searches won't have to wait for the log.
func (s *survey) visible() uint64 {
	everyReplica, everyShard := s.meta.Epoch, s.meta.Epoch
	for _, shard := range s.synced {
		replicas, standing := shard.reports, shard.standing
		var best uint64
		for _, replica := range replicas {
			best = max(best, replica.GetApplied())
		}
		// A shard that is already behind the visible epoch is missing, whatever is decided here.
		if standing == unheard || best >= s.meta.Visible {
			everyShard = min(everyShard, best)
			for _, replica := range replicas {
				everyReplica = min(everyReplica, replica.GetApplied())
			}
		}
	}
	visible := max(everyReplica, min(everyShard, s.markBefore(s.now, twinGrace).head))
	// The log reaches shards through gateways too, so only the time in which those were heard counts against a shard.
	if s.deafFor(s.now) > 0 || s.listened() < applyGrace {
		return visible
	}
	return max(visible, s.markBefore(s.now, applyGrace).head)
}
