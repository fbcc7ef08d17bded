package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/queries"
)

// caller is a user who searches without pause, on some connections.
type caller struct {
	token       string
	connections int
	// next returns a search, or false to stop.
	next func(*rand.Rand) (load.Search, bool)
}

// run searches until ctx ends, and checks every answer.
func (c caller) run(ctx context.Context, s *Stage) (run load.Run, err error) {
	var mu sync.Mutex
	var connections sync.WaitGroup
	for i := range c.connections {
		random := rand.New(rand.NewPCG(uint64(c.connections), uint64(i)))
		connections.Go(func() {
			for search, ok := c.next(random); ok && ctx.Err() == nil; search, ok = c.next(random) {
				search.Token, search.Readable = c.token, load.Stranger
				sample, err := s.Ask(context.WithoutCancel(ctx), search, time.Now())
				mu.Lock()
				run.Samples = append(run.Samples, sample)
				if sample.Outcome == load.OutcomeWrong {
					run.Wrong = append(run.Wrong, err.Error())
				} else if sample.Bad() && !queries.IsWeak(sample.Class) {
					run.Failures = append(run.Failures, fmt.Sprintf("%.100s: %s %q", search.String(), sample.Outcome, sample.Reasons))
				}
				mu.Unlock()
			}
		})
	}
	connections.Wait()
	return run, run.Err()
}

// mix returns ordinary searches, with a share of weak regexes.
func (s *Stage) mix(weakShare float64) func(*rand.Rand) (load.Search, bool) {
	return func(random *rand.Rand) (load.Search, bool) {
		if random.Float64() < weakShare {
			return load.Search{Query: s.Sampler().Weak(random)}, true
		}
		return load.Search{Query: s.Sampler().Ordinary(random, queries.FromCorpus(s.Corpus))}, true
	}
}

// Shares checks that a caller who is alone gets all of the cluster's cores, and that callers who want more than there is get equal parts.
func (s *Stage) Shares(ctx context.Context, phase time.Duration, cores int) error {
	// All sign in first, so that no caller's flood keeps another from starting.
	connections := []int{32, 64, 128, 256}
	const loneConnections = 16
	tokens := map[int]string{}
	for _, count := range append([]int{loneConnections}, connections...) {
		token, err := s.Token(ctx, fmt.Sprint("with", count))
		if err != nil {
			return err
		}
		tokens[count] = token
	}

	alone, cancel := context.WithTimeout(ctx, phase)
	defer cancel()
	began, before := time.Now(), s.cpu()
	run, err := caller{tokens[loneConnections], loneConnections, s.mix(0.05)}.run(alone, s)
	if err != nil {
		return err
	}
	used := float64(s.cpu()-before) / float64(time.Since(began)) / float64(cores)
	s.goal(used >= 0.9, "one caller alone, with 5%% weak regexes, gets %.0f good answers/s and uses %.0f%% of the cores (goal 90%%)", good(run)/phase.Seconds(), 100*used)
	s.noteRefusals(run)

	together, cancel := context.WithTimeout(ctx, phase)
	defer cancel()
	rates, errs := make([]float64, len(connections)), make([]error, len(connections))
	var callers sync.WaitGroup
	for i, count := range connections {
		callers.Go(func() {
			run, err := caller{tokens[count], count, s.mix(0)}.run(together, s)
			rates[i], errs[i] = good(run)/phase.Seconds(), err
		})
	}
	callers.Wait()
	s.goal(slices.Min(rates) >= 0.8*slices.Max(rates), "callers on %v connections get %.0f good answers/s (goal within 20%% of each other)", connections, rates)
	return errors.Join(errs...)
}

func good(run load.Run) float64 {
	ordinary := load.Summarize(run.Samples, load.ClassOrdinary)
	return float64(ordinary.Count() - ordinary.Bad)
}

// cpu returns what the local cluster's processes have used.
func (s *Stage) cpu() (total time.Duration) {
	all, _ := s.processes("") // What can't be read shows as a miss.
	for _, process := range all {
		usage, _ := process.Usage()
		total += usage.CPU
	}
	return total
}

// Refusals counts the ordinary queries that are refused or cut short on a cluster that isn't
// overloaded. One in 100 spans lines, and one in 100 is a long alternation.
func (s *Stage) Refusals(ctx context.Context, count, connections int) error {
	var sent atomic.Int64
	ordinary := s.mix(0)
	token, err := s.Token(ctx, "ordinary")
	if err != nil {
		return err
	}
	run, err := caller{token, connections, func(random *rand.Rand) (load.Search, bool) {
		search, _ := ordinary(random)
		switch random.IntN(100) {
		case 0:
			search.Query = s.acrossLines(random)
		case 1:
			search.Query = s.LongAlternation(random, 20+random.IntN(200))
		}
		return search, sent.Add(1) <= int64(count)
	}}.run(ctx, s)
	if err != nil {
		return err
	}
	sum := load.Summarize(run.Samples, load.ClassOrdinary)
	s.goal(sum.Bad*100_000 < sum.Count(), "%d of %d ordinary queries refused or cut short (goal under 1 in 100,000); p50 %s ms, p99 %s ms",
		sum.Bad, sum.Count(), load.Number(sum.MS(0.5)), load.Number(sum.MS(0.99)))
	for _, failure := range run.Failures[:min(5, len(run.Failures))] {
		s.note("%s", failure)
	}
	return ctx.Err()
}

var wordsAcrossLines = regexp.MustCompile(`(\w{4,})\W*\n\s*(\w{4,})`)

// acrossLines returns a regex for a word that ends a line of some file, and the one that begins the next.
func (s *Stage) acrossLines(random *rand.Rand) queries.Query {
	for source := queries.FromCorpus(s.Corpus); ; {
		if found := wordsAcrossLines.FindAllSubmatch(source(random), -1); len(found) > 0 {
			pair := found[random.IntN(len(found))]
			if corpus.IsCompound(string(pair[1])) || corpus.IsCompound(string(pair[2])) {
				return queries.Query{Class: queries.RegexStrong, Pattern: fmt.Sprintf(`%s\W*\n\s*%s`, pair[1], pair[2]), Regex: true}
			}
		}
	}
}
