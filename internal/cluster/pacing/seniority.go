package pacing

import "time"

// retryWithin is the longest that a job which was refused takes to come back.
const retryWithin = 40 * time.Second

// seniority lets the jobs that have waited longest begin first. The log's floor follows the
// shard whose checkpoints are oldest, and by chance alone some would wait many times the average.
type seniority struct {
	// since is when the job that has waited longest was first refused, and seen when it last was.
	since, seen time.Time
}

// longest returns how long that job has waited, or 0 if it has begun or gone.
func (s *seniority) longest(now time.Time) time.Duration {
	if now.Sub(s.seen) > retryWithin {
		return 0
	}
	return now.Sub(s.since)
}

// admits reports whether a job may begin, given whether the store is free. Any job that has waited
// nearly as long as the longest may, so that the store isn't left idle until that one returns.
func (s *seniority) admits(now time.Time, waited time.Duration, storeIsFree bool) bool {
	longest := s.longest(now)
	admitted := storeIsFree && waited >= (longest-retryWithin)*3/4
	isSenior := waited >= longest-period
	switch {
	case isSenior && admitted:
		*s = seniority{}
	case isSenior:
		*s = seniority{since: now.Add(-waited), seen: now}
	}
	return admitted
}
