package scenario

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spur-search/spur/internal/lab/load"
)

// recovery is how long after a burst the waits may still be longer.
const recovery = 5 * time.Second

// onset is the start of a flood, in which its callers look like any others.
const onset = 2 * time.Second

// Crowd checks that floods from many callers, each of whom is far under a share, don't get light users refused.
func (s *Stage) Crowd(ctx context.Context, traffic load.Traffic, users, addresses int) error {
	calm := s.Play(ctx, traffic)
	wrong := calm.Err()
	flood := func(name string, who load.Flooders, callers int) {
		traffic.Flood, traffic.Flooders = callers, who
		began := time.Now()
		run := s.Play(ctx, traffic)
		s.compareSearches(1.5, name, run.Samples, calm.Samples)
		steady := load.Summarize(load.Between(run.Samples, began.Add(onset), began.Add(traffic.Duration)), load.ClassOrdinary)
		s.note("after its first %v: p50 %s ms, p99 %s ms", onset, load.Number(steady.MS(0.5)), load.Number(steady.MS(0.99)))
		s.noteRefusals(run)
		wrong = errors.Join(wrong, run.Err())
	}
	flood(fmt.Sprintf("in a flood from %d users", users), load.ManyUsers, users)
	flood(fmt.Sprintf("in a flood from %d addresses", addresses), load.ManyAddresses, addresses)
	return errors.Join(wrong, ctx.Err())
}

// compareSearches reports on the goals that the ordinary p99 is at most limit times the calm one, and that no search fails.
func (s *Stage) compareSearches(limit float64, when string, samples, calm []load.Sample) {
	ordinary := load.Summarize(samples, load.ClassOrdinary)
	s.within(limit, "ordinary p99 "+when, ordinary.MS(0.99), "before", load.Summarize(calm, load.ClassOrdinary).MS(0.99))
	s.goal(ordinary.Bad == 0, "%d of %d ordinary searches refused or cut short (goal none); p50 %s ms", ordinary.Bad, ordinary.Count(), load.Number(ordinary.MS(0.5)))
}

// Bursts plays traffic with twice its searches, and then with three times its pushes, each for as long as the traffic lasts.
// Half as long is played before each burst, and again after the time to recover.
func (s *Stage) Bursts(ctx context.Context, traffic load.Traffic) error {
	var wrong error
	length := traffic.Duration
	play := func(name string, burst load.Burst) (during []load.Sample) {
		burst.From, burst.Until = length/2, length/2+length
		traffic.Burst, traffic.Duration = burst, burst.Until+recovery+length/2
		began := time.Now()
		run := s.Play(ctx, traffic)
		wrong = errors.Join(wrong, run.Err())
		between := func(from, to time.Duration) []load.Sample {
			return load.Between(run.Samples, began.Add(from), began.Add(to))
		}
		before, after := between(0, burst.From), between(burst.Until+recovery, traffic.Duration)
		during = between(burst.From, burst.Until)
		s.noteWaits("before "+name, before)
		s.noteWaits("during it", during)
		s.noteWaits("after it", after)
		s.compareSearches(1.5, "from 5 s after "+name, after, before)
		s.noteRefusals(run)
		return between(burst.From, burst.Until+recovery)
	}
	play("twice the searches", load.Burst{Searches: 1})
	searches := load.Summarize(play("three times the pushes", load.Burst{Pushes: 2}), load.ClassOrdinary)
	s.goal(searches.Bad == 0, "that burst got %d of %d searches refused or cut short (goal none)", searches.Bad, searches.Count())
	return errors.Join(wrong, ctx.Err())
}

func (s *Stage) noteWaits(when string, samples []load.Sample) {
	p99 := func(class string) string { return load.Number(load.Summarize(samples, class).MS(0.99)) }
	s.note("%s, p99 in ms: search %s, acknowledged %s, searchable %s", when, p99(load.ClassOrdinary), p99(load.ClassAcknowledged), p99(load.ClassSearchable))
}
