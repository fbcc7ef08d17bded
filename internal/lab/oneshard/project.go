package oneshard

import (
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/lab/load"
)

// A gateway hedges a call that has taken lateFactor times as long as its round's median, and at least leastLate.
const lateFactor, leastLate = 2, 3 * time.Millisecond

// projection draws the calls of a round on more shards than were measured.
//
// A call takes its search's median, which is the query's cost, and an excess, which is the shard's luck: its files, its
// cache, its queue and its machine. Excesses are drawn from all searches of about that cost, each apart from the others.
type projection struct {
	random *rand.Rand
	// excesses goes by costOf.
	excesses map[int][]time.Duration
}

func median(times []time.Duration) time.Duration {
	return load.Quantile(slices.Sorted(slices.Values(times)), 0.5)
}

// costOf puts medians together that are within a factor of two.
func costOf(median time.Duration) int { return bits.Len64(uint64(median.Microseconds())) }

func newProjection(timings []Steps) projection {
	p := projection{rand.New(rand.NewPCG(1, 1)), map[int][]time.Duration{}}
	for _, t := range timings {
		for _, calls := range [][]time.Duration{t.Sample, t.Calls} {
			usual := median(calls)
			for _, took := range calls {
				p.excesses[costOf(usual)] = append(p.excesses[costOf(usual)], took-usual)
			}
		}
	}
	return p
}

// round returns the slowest of so many calls, which are like those measured. With hedges, one call in hedge.CallsPerHedge may go to a twin too.
func (p projection) round(measured []time.Duration, calls int, hedges bool) (slowest time.Duration) {
	if len(measured) == 0 {
		return 0
	}
	usual := median(measured)
	excesses, lateAfter := p.excesses[costOf(usual)], max(leastLate, lateFactor*usual)
	draw := func() time.Duration { return max(0, usual+pick(p.random, excesses)) }
	hedgesLeft := calls / hedge.CallsPerHedge
	for range calls {
		took := draw()
		if hedges && took > lateAfter && hedgesLeft > 0 {
			took = min(took, lateAfter+draw())
			hedgesLeft--
		}
		slowest = max(slowest, took)
	}
	return slowest
}

// wait adds up a search's steps. The catalog is asked twice, since it also names the page's repositories.
func (p projection) wait(t Steps, hedges bool) time.Duration {
	wait := 2*t.Begin + p.round(t.Sample, sampleShards, hedges) + p.round(t.Calls, ClusterShards, hedges) + t.Further
	if t.OutOfBudget || wait >= timeout {
		return load.Endless
	}
	return wait
}

// Project prints what the timings measured, and the wait that follows for 2,000 shards. That leaves out what so many calls cost the gateways.
func Project(out io.Writer, timings []Steps) error {
	p, table := newProjection(timings), tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ms\tcount\tp50\tp90\tp99\tp99.9\tendless")
	row := func(title string, of func(Steps) []time.Duration) {
		var times []time.Duration
		for _, t := range timings {
			times = append(times, of(t)...)
		}
		slices.Sort(times)
		fmt.Fprintf(table, "%s\t%d", title, len(times))
		for _, q := range []float64{0.5, 0.9, 0.99, 0.999} {
			fmt.Fprintf(table, "\t%s", load.Number(load.Milliseconds(load.Quantile(times, q))))
		}
		inTime, _ := slices.BinarySearch(times, timeout)
		fmt.Fprintf(table, "\t%d\n", len(times)-inTime)
	}
	onlyIf := func(counts bool, took time.Duration) []time.Duration {
		if !counts {
			return nil
		}
		return []time.Duration{took}
	}
	row("measured: beginning", func(t Steps) []time.Duration { return []time.Duration{t.Begin} })
	row("measured: a call of the sample", func(t Steps) []time.Duration { return t.Sample })
	row("measured: a call of the others", func(t Steps) []time.Duration { return t.Calls })
	row("measured: their slowest", func(t Steps) []time.Duration { return []time.Duration{slices.Max(t.Calls)} })
	row("measured: that, with a cut-off", func(t Steps) []time.Duration { return onlyIf(t.CutOff, slices.Max(t.Calls)) })
	row("measured: a further round", func(t Steps) []time.Duration { return onlyIf(t.Further > 0, t.Further) })
	row("projected: with no hedges", func(t Steps) []time.Duration { return []time.Duration{p.wait(t, false)} })
	row("projected: with hedges", func(t Steps) []time.Duration { return []time.Duration{p.wait(t, true)} })
	return table.Flush()
}
