package leader

import (
	"maps"
	"slices"
	"time"
)

// Feeders notes that a gateway has called, unless its address is empty, and returns those that lately have.
// They aren't logged: a wrong list only sends a shard process to a gateway that is gone or busy.
func (l *Leader) Feeders(now time.Time, caller string) []string {
	if caller != "" {
		l.feeders[caller] = now
	}
	maps.DeleteFunc(l.feeders, func(_ string, heard time.Time) bool { return now.Sub(heard) > downAfter })
	return slices.Sorted(maps.Keys(l.feeders))
}
