package catalog

import (
	"sync"
	"time"
)

const (
	// A gateway that finds no leader asks every catalog well within soughtGap.
	soughtGap = 2 * time.Second
	// soughtLong tells such a gateway from one that has just started, and tries a follower first.
	soughtLong = time.Second
)

// sought is the latest run of calls in which gateways offered this catalog their reports.
type sought struct {
	mu          sync.Mutex
	first, last time.Time
}

func (s *sought) note(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.last) > soughtGap {
		s.first = now
	}
	s.last = now
}

// lasts reports whether gateways keep calling.
func (s *sought) lasts(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now.Sub(s.last) <= soughtGap && s.last.Sub(s.first) >= soughtLong
}
