package oneshard

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/spur-search/spur/internal/lab/load"
)

const (
	// leastHedge and hedgeMedians say when a gateway asks a straggler's twin.
	leastHedge, hedgeMedians = 25 * time.Millisecond, 3
	// window is the step in which waits are shown over time.
	window = 15 * time.Second
)

func sortedWaits(answers []Answer) []time.Duration {
	waits := make([]time.Duration, len(answers))
	for i, answer := range answers {
		waits[i] = answer.Wait
	}
	slices.Sort(waits)
	return waits
}

// slowestHedged returns the p99 of the slowest of so many calls, if each call's wait is drawn
// independently from a sorted list, and the twin is asked too after a delay.
func slowestHedged(waits []time.Duration, delay time.Duration, calls int) time.Duration {
	over := func(t time.Duration) float64 {
		return 1 - float64(sort.Search(len(waits), func(i int) bool { return waits[i] > t }))/float64(len(waits))
	}
	const step, steps = 100 * time.Microsecond, 100_000
	found := sort.Search(steps, func(i int) bool {
		t := time.Duration(i) * step
		return math.Pow(1-over(t)*over(t-delay), float64(calls)) >= 0.99
	})
	if found == steps {
		return load.Endless
	}
	return time.Duration(found) * step
}

func ms(d time.Duration) string { return load.Number(load.Milliseconds(d)) }

func printWaits(w io.Writer, label string, answers []Answer) {
	waits := sortedWaits(answers)
	failed, _ := slices.BinarySearch(waits, load.Endless)
	var verified uint64
	for _, answer := range answers {
		verified += answer.VerifiedBytes
	}
	worst := slices.MaxFunc(answers, func(a, b Answer) int { return cmp.Compare(a.Wait, b.Wait) })
	fmt.Fprintf(w, "%-14s %7d %7d %8s %8s %8s %12d %8s  %.60q\n", label, len(waits), len(waits)-failed,
		ms(load.Quantile(waits, 0.5)), ms(load.Quantile(waits, 0.99)), ms(load.Quantile(waits, 0.999)), verified/uint64(len(waits))>>10, ms(worst.Wait), worst.Query)
}

func printHeading(w io.Writer) {
	fmt.Fprintf(w, "%-14s %7s %7s %8s %8s %8s %12s %8s\n", "", "queries", "failed", "p50 ms", "p99", "p99.9", "verified KB", "worst")
}

// printClasses prints the waits of each class of query, of all, and why any failed.
func printClasses(w io.Writer, answers []Answer) {
	byClass, failures := map[string][]Answer{}, map[string]int{}
	for _, answer := range answers {
		byClass[answer.Class] = append(byClass[answer.Class], answer)
		if answer.Language != "" || answer.Extension != "" {
			byClass["with a filter"] = append(byClass["with a filter"], answer)
		}
		if answer.User == LargeReader {
			byClass["large reader"] = append(byClass["large reader"], answer)
		}
		if answer.Failure != "" {
			failures[answer.Failure]++
		}
	}
	for _, class := range slices.Sorted(maps.Keys(byClass)) {
		printWaits(w, class, byClass[class])
	}
	printWaits(w, "all measured", answers)
	for _, failure := range slices.Sorted(maps.Keys(failures)) {
		fmt.Fprintf(w, "failed %d times: %s\n", failures[failure], failure)
	}
}

// Print writes the waits over time, the warm-up included, and then the figures of the measured part.
func (r *Result) Print(w io.Writer) {
	fmt.Fprintf(w, "the replica first answered after %.1f s\n", r.Awaited.Seconds())
	printHeading(w)
	byTime := map[time.Duration][]Answer{}
	for _, answer := range r.Answers {
		from := answer.Due.Truncate(window)
		byTime[from] = append(byTime[from], answer)
	}
	for _, from := range slices.Sorted(maps.Keys(byTime)) {
		printWaits(w, fmt.Sprintf("from %.0f s", from.Seconds()), byTime[from])
	}
	printClasses(w, r.Measured)

	waits, processes := sortedWaits(r.Measured), ClusterShards/r.shards
	delay := max(leastHedge, hedgeMedians*load.Quantile(waits, 0.5))
	fmt.Fprintf(w, "slowest of %d independent processes, hedged after %s ms: p99 %s ms\n", processes, ms(delay), ms(slowestHedged(waits, delay, processes)))
	each := func(metric string, unit float64) string {
		return load.Number((r.after[metric] - r.before[metric]) / unit / float64(len(r.Measured)))
	}
	fmt.Fprintf(w, "for each query, pushes and merges included: %s ms of CPU, %s reads, %s KB read\n",
		each("process_cpu_seconds_total", 1e-3), each("spur_shard_disk_reads_total", 1), each("spur_shard_disk_read_bytes_total", 1e3))
	fmt.Fprintf(w, "over %d shards, in %d such processes: %s core-seconds, %s reads\n",
		ClusterShards, processes, each("process_cpu_seconds_total", 1/float64(processes)), each("spur_shard_disk_reads_total", 1/float64(processes)))
	fmt.Fprintf(w, "at the end: %.0f MB resident, of which %.0f MB of cache; %d pushes\n",
		r.after["process_resident_memory_bytes"]/1e6, r.after["spur_shard_cache_bytes"]/1e6, len(r.pushed))
}
