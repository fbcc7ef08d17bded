package scenario

import (
	"context"
	"errors"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/queries"
)

const (
	// weakButCommon has a weak plan, yet most of its candidates match.
	weakButCommon = `/\w+Error\(/`
	commonWord    = "return"
	// tooBroad has no literal or shape that the index can look up, more states than a DFA can keep, and next to no matches.
	tooBroad = `/[a-m].{18}[n-z]\s[a-z]\s[a-z]\s[a-z]\d\s[a-z]\d[a-z]\s/`

	// saturatingClients keep a cluster busy, though each also spends time checking answers.
	saturatingClients = 128
	floodConnections  = 200
)

// Weak checks that weak regexes and overload don't starve ordinary searches.
// Each phase lasts as long as background does, and has its pushes and changes of
// access. With a capacity of 0, it measures that first.
func (s *Stage) Weak(ctx context.Context, background load.Traffic, capacity float64) error {
	if err := s.weakAlone(ctx); err != nil {
		return err
	}
	var wrong error
	phase := func(name string, change func(*load.Traffic)) (ordinary load.Summary, good float64) {
		traffic := background
		traffic.Searches = capacity / 2
		change(&traffic)
		stop := s.watchMemory()
		run := s.Play(ctx, traffic)
		ordinary = load.Summarize(run.Samples, load.ClassOrdinary)
		good = float64(ordinary.Count()-ordinary.Bad) / traffic.Duration.Seconds()
		s.note("%s: %.0f good answers/s, p50 %s ms, p99 %s ms; %v", name, good, load.Number(ordinary.MS(0.5)), load.Number(ordinary.MS(0.99)), stop())
		s.noteRefusals(run)
		wrong = errors.Join(wrong, run.Err())
		return ordinary, good
	}
	if capacity == 0 {
		_, capacity = phase("capacity", func(t *load.Traffic) { t.Searches, t.Saturate = 0, saturatingClients })
	}
	calm, _ := phase("half of capacity", func(*load.Traffic) {})
	unharmed := func(name string, goal float64, change func(*load.Traffic)) {
		ordinary, _ := phase(name, change)
		s.within(goal, "ordinary p99 "+name, ordinary.MS(0.99), "before", calm.MS(0.99))
		s.goal(ordinary.Bad*1000 < ordinary.Count(), "%d of %d ordinary searches refused or cut short (goal under 0.1%%)", ordinary.Bad, ordinary.Count())
	}
	unharmed("with 5% weak regexes", 1.5, func(t *load.Traffic) { t.WeakShare = 0.05 })
	unharmed("with a flooding user", 1.2, func(t *load.Traffic) { t.Flood = floodConnections })
	_, good := phase("3x capacity", func(t *load.Traffic) { t.Searches = 3 * capacity })
	s.goal(good >= 0.9*capacity, "good answers in overload are %.0f%% of capacity (goal 90%%)", 100*good/capacity)
	unharmed("straight after overload", 1.5, func(t *load.Traffic) { t.Duration = min(t.Duration, 5*time.Second) })
	return errors.Join(wrong, ctx.Err())
}

func (s *Stage) noteRefusals(run load.Run) {
	for _, class := range []string{load.ClassOrdinary, queries.RegexWeak, queries.NoTrigram, load.ClassFlood} {
		if sum := load.Summarize(run.Samples, class); sum.Bad > 0 || sum.Count() > 0 && class != load.ClassOrdinary {
			s.note("  %d %s: %s", sum.Count(), class, load.Reasons(run.Samples, class))
		}
	}
	if len(run.Failures) > 0 {
		s.note("  the first: %q", run.Failures[0])
	}
}

// weakAlone times weak regexes on an idle cluster.
func (s *Stage) weakAlone(ctx context.Context) error {
	token, err := s.Token(ctx, corpus.UserName(0))
	if err != nil {
		return err
	}
	commonMS, _, err := s.timeSearch(ctx, token, commonWord)
	if err != nil {
		return err
	}
	weakMS, answer, err := s.timeSearch(ctx, token, weakButCommon)
	if err != nil {
		return err
	}
	s.goal(len(answer.Results) == api.DefaultLimit, "%s returns %d files (goal a full page)", weakButCommon, len(answer.Results))
	s.within(2, weakButCommon, weakMS, "of a common word", commonMS)

	ms, answer, err := s.timeSearch(ctx, token, tooBroad)
	switch refusal, _ := errors.AsType[*api.Error](err); {
	case err == nil:
		s.note("%s isn't refused at this size: answered in %s ms, partial for %q", tooBroad, load.Number(ms), answer.PartialReasons)
	case refusal != nil && refusal.Code == api.CodeTooBroad:
		s.goal(ms <= 200, "%s is refused in %s ms (goal 200): %q %q", tooBroad, load.Number(ms), refusal.Message, refusal.Hint)
	default:
		return err
	}
	return nil
}
