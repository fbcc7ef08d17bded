package oneshard

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"runtime/pprof"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/scan"
)

// Timing is what some queries cost an Engine.
type Timing struct {
	// answers have the CPU time of the searching thread as their waits.
	answers []Answer
	// reading is by query.
	reading []disk.Meter
	// process is the CPU time of all threads, and so includes the collector's.
	process     time.Duration
	disk        disk.Meter
	allocations uint64
	// charged and hits are the same for every build, whatever its plans.
	charged time.Duration
	hits    int
	// locationReads are besides those of disk.
	locationReads uint64
}

func cpuTime(clock int32) time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(clock, &used) // It fails only for a clock that doesn't exist.
	return time.Duration(used.Nano())
}

// Time runs the first round of each query, one after another. Unless cutOffs is nil, it has one for each.
func (e *Engine) Time(ctx context.Context, list []Query, cutOffs [][]byte) (*Timing, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	t := &Timing{answers: make([]Answer, len(list))}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	processBefore, readsBefore := cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID), disk.RowReads()
	for i, q := range list {
		req, run := e.request(q)
		run.Disk = new(disk.Meter)
		if cutOffs != nil {
			req.Until = cutOffs[i]
		}
		pprof.SetGoroutineLabels(pprof.WithLabels(ctx, pprof.Labels("class", q.Class)))
		began := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
		found, err := scan.Search(ctx, e.shards, req, run)
		if err != nil {
			return nil, fmt.Errorf("searching for %q: %w", q, err)
		}
		t.answers[i] = Answer{Query: q, Wait: cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) - began, VerifiedBytes: found.Work.VerifiedBytes}
		t.charged += cost.Charged(found.Work)
		t.hits += len(found.Hits)
		t.reading = append(t.reading, *run.Disk)
		t.disk.Reads += run.Disk.Reads
		t.disk.Hits += run.Disk.Hits
	}
	t.process = cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID) - processBefore
	t.locationReads = disk.RowReads() - readsBefore
	runtime.ReadMemStats(&after)
	t.allocations = after.Mallocs - before.Mallocs
	return t, nil
}

// Print writes the CPU time of each class of query, and then the means.
func (t *Timing) Print(w io.Writer) {
	printHeading(w)
	printClasses(w, t.answers)
	var thread time.Duration
	for _, answer := range t.answers {
		thread += answer.Wait
	}
	n := float64(len(t.answers))
	fmt.Fprintf(w, "for each query: %.3f ms of CPU, %.3f with the collector's; %.1f reads and %.1f of locations, %.0f from the cache; %.0f allocations\n",
		1e3*thread.Seconds()/n, 1e3*t.process.Seconds()/n, float64(t.disk.Reads)/n, float64(t.locationReads)/n, float64(t.disk.Hits)/n, float64(t.allocations)/n)
	fmt.Fprintf(w, "in all: %d hits, and %v charged\n", t.hits, t.charged)
}

// Slowest returns the indexes of up to so many queries, the slowest first.
func (t *Timing) Slowest(count int) []int {
	indexes := make([]int, len(t.answers))
	for i := range indexes {
		indexes[i] = i
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(t.answers[b].Wait, t.answers[a].Wait) })
	return indexes[:min(count, len(indexes))]
}

// List writes what each of some queries took.
func (t *Timing) List(w io.Writer, indexes []int) {
	for _, i := range indexes {
		answer, reading := t.answers[i], t.reading[i]
		fmt.Fprintf(w, "%7.2f ms %6d KB verified %4d reads %4d slow %6d from the cache  %s\n",
			1e3*answer.Wait.Seconds(), answer.VerifiedBytes>>10, reading.Reads, reading.Slow, reading.Hits, answer.Query)
	}
}
