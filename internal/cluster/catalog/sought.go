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
	// unreachedCalls to the leader fail in a row before a catalog knows that it can relay nothing.
	unreachedCalls = 3
	// tieEvery keeps two sides of a cut, each with half of the gateways, from passing the lead back and forth.
	tieEvery = time.Minute
)

// sought holds, for each gateway, the latest run of calls in which it offered this catalog its reports.
type sought struct {
	mu   sync.Mutex
	runs map[string]callRun
	// failedCalls counts this catalog's own calls to the leader that have failed in a row.
	failedCalls int
	lastTie     time.Time
}

type callRun struct{ first, last time.Time }

func (r callRun) hasEnded(now time.Time) bool { return now.Sub(r.last) > soughtGap }

func (s *sought) note(now time.Time, gateway string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	run := s.runs[gateway]
	if run.hasEnded(now) {
		run.first = now
		maps.DeleteFunc(s.runs, func(_ string, other callRun) bool { return other.hasEnded(now) })
	}
	run.last = now
	s.runs[gateway] = run
}

func (s *sought) noteOwnCall(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failedCalls++
	if err == nil {
		s.failedCalls = 0
	}
}

// outdoes reports whether this catalog should take over, as from a leader behind a firewall with only the gateways beside it.
// It should if more keep calling here than reach the leader, or as many while it can't relay for them.
func (s *sought) outdoes(now time.Time, leader *wire.Meta) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var seekers uint32
	for _, run := range s.runs {
		if !run.hasEnded(now) && run.last.Sub(run.first) >= soughtLong {
			seekers++
		}
	}
	switch {
	case seekers == 0 || leader.GatewaysHeard == 0 && !leader.Deaf:
		return false
	case leader.Deaf || seekers > leader.GatewaysHeard:
		return true
	case seekers < leader.GatewaysHeard || s.failedCalls < unreachedCalls:
		return false
	}
	if now.Sub(s.lastTie) >= tieEvery {
		s.lastTie = now
	}
	return now.Sub(s.lastTie) < soughtGap // Its first attempts may lose to the leader's entries.
}
