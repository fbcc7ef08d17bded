package catalog

import (
	"maps"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/wire"
)

const (
	// A gateway that finds no leader asks every catalog well within soughtGap.
	soughtGap = 2 * time.Second
	// soughtLong tells such a gateway from one that has just started, and tries a follower first.
	soughtLong = time.Second
	// A catalog that hasn't reached the leader for leaderLostAfter can relay only through etcd, and no reports. It takes over before a shard process beyond the fault is called down.
	leaderLostAfter = 2 * claimEvery
)

// sought holds, for each gateway, the latest run of calls in which it offered this catalog its reports, and no leader answered any.
// A report also comes here if the leader or the gateway is merely slow, as in an import. The leader's answer then ends the run.
type sought struct {
	mu   sync.Mutex
	runs map[string]callRun
	// callers says when each gateway last showed that it can call this catalog, whether or not it has a leader.
	callers map[string]time.Time
	// leaderReached is when this catalog's own call to the leader last succeeded.
	leaderReached time.Time
}

func newSought(now time.Time) *sought {
	return &sought{runs: map[string]callRun{}, callers: map[string]time.Time{}, leaderReached: now}
}

type callRun struct {
	first, last time.Time
	// answered is the gateway's wire.Reports.Answered.
	answered uint64
}

func (r callRun) hasEnded(now time.Time) bool { return now.Sub(r.last) > soughtGap }

func (s *sought) note(now time.Time, gateway string, answered uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	run := s.runs[gateway]
	if run.hasEnded(now) || answered != run.answered {
		run.first, run.answered = now, answered
		maps.DeleteFunc(s.runs, func(_ string, other callRun) bool { return other.hasEnded(now) })
	}
	run.last = now
	s.runs[gateway] = run
}

// noteCaller takes a gateway's word that it can call this catalog.
func (s *sought) noteCaller(now time.Time, gateway string, answered uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.callers, func(_ string, last time.Time) bool { return now.Sub(last) > soughtGap })
	s.callers[gateway] = now
	if answered > s.runs[gateway].answered {
		delete(s.runs, gateway)
	}
}

func (s *sought) noteLeaderReached(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leaderReached = now
}

func (s *sought) hasLostLeader(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now.Sub(s.leaderReached) >= leaderLostAfter
}

// outdoes reports whether this catalog should take over, as from a leader behind a firewall with only the gateways beside it.
//
// It should if more gateways seek a leader here than reach that one. It also should if it can't relay for its seekers, and the
// leader's gateways can call it too. It then hears them all, so the lead doesn't pass back and forth across a cut.
func (s *sought) outdoes(now time.Time, leader *wire.Meta) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var seekers uint32
	for _, run := range s.runs {
		if !run.hasEnded(now) && run.last.Sub(run.first) >= soughtLong {
			seekers++
		}
	}
	if seekers == 0 || leader.GatewaysHeard == 0 && !leader.Deaf {
		return false
	}
	return leader.Deaf || seekers > leader.GatewaysHeard || s.callersSinceLeaderWasLost(now) >= seekers+leader.GatewaysHeard
}

// callersSinceLeaderWasLost needs mu. An earlier call may be from before the fault.
func (s *sought) callersSinceLeaderWasLost(now time.Time) (callers uint32) {
	for _, last := range s.callers {
		if last.Sub(s.leaderReached) >= leaderLostAfter && now.Sub(last) <= soughtGap {
			callers++
		}
	}
	return callers
}
