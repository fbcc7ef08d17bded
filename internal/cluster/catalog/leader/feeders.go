package leader

import (
	"maps"
	"slices"
	"time"
)

// Reports come only through gateways. While none calls, the leader is deaf: that says nothing about any shard process,
// so it takes none for down and leaves none behind. Its own stall looks the same.

// deafAfter is three missed calls of every gateway.
const deafAfter = time.Second

// allFeedersCall is time for every gateway to find a new leader. It is less than downAfter, so that one behind
// a firewall loses the lead before it takes the processes beyond that for down.
const allFeedersCall = 2 * time.Second

// Feeders notes that a gateway has called, unless its address is empty, and returns those that lately have.
// They aren't logged: a wrong list only sends a shard process to a gateway that is gone or busy.
// Call it before Report, for the reports that the call brought.
func (l *Leader) Feeders(now time.Time, caller string) []string {
	if caller != "" {
		if deaf := l.deafFor(now); deaf > 0 {
			l.listeningSince = now
			for _, n := range l.roster.nodes {
				n.excused += deaf
			}
		}
		l.feeders[caller], l.lastFed = now, now
	}
	maps.DeleteFunc(l.feeders, func(_ string, heard time.Time) bool { return now.Sub(heard) > downAfter })
	return slices.Sorted(maps.Keys(l.feeders))
}

// feedersHeard forgets a gateway well before the processes behind it count as down. So a leader that a firewall cuts off from them loses the lead first.
func (s *survey) feedersHeard() (count uint32) {
	for _, heard := range s.feeders {
		if s.now.Sub(heard) <= deafAfter {
			count++
		}
	}
	return count
}

func (l *Leader) deafFor(now time.Time) time.Duration { return max(0, now.Sub(l.lastFed)-deafAfter) }

// listened is how long the leader has heard gateways without a break. It stands still while the leader is deaf.
func (s *survey) listened() time.Duration { return s.now.Sub(s.listeningSince) - s.deafFor(s.now) }

// isDown reports whether a process has been silent for long while it could have been heard.
// After a break, one stays as the map has it until it reports, or has had all that time again.
func (s *survey) isDown(n *node) bool {
	if n.heard.Before(s.listeningSince) {
		return n.logged.GetDown() || s.listened() >= downAfter
	}
	return s.silence(n)-s.deafFor(s.now) >= downAfter
}
