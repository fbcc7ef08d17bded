// Package slowness measures how long a machine takes for a fixed piece of work, with the time for which its host keeps it waiting.
//
// The work is the same everywhere, so the figures compare machines, whatever they hold and whatever is asked of them.
package slowness

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// A figure rests on leastSamples to mostSamples, which is up to half a minute.
	sampleEvery               = 2 * time.Second
	leastSamples, mostSamples = 6, 16
	// A machine whose cores are wanted for less than leastWanted of the time has no figure. The kernel counts too few ticks then.
	leastWanted = 0.1
	// Stolen time counts stolenWeight times. It comes in stalls, which hold up a wide search more than a slow processor does.
	stolenWeight = 2
)

// Sample is one look at a machine.
type Sample struct {
	// Work is how long the piece of work has just taken.
	Work time.Duration
	// These add up its cores' time since any fixed moment: at work, waiting for the host, and in all.
	Busy, Stolen, All time.Duration
}

// Gauge keeps a machine's recent samples. The zero value has none. It is safe for concurrent use.
type Gauge struct {
	mu      sync.Mutex
	samples []Sample
	last    time.Time
	figure  time.Duration
}

// Read returns how long the work has lately taken, or zero if that isn't known. It takes a sample if one is due.
func (g *Gauge) Read(sample func() Sample) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(g.last) >= sampleEvery {
		g.samples = append(g.samples[max(0, len(g.samples)+1-mostSamples):], sample())
		g.last, g.figure = time.Now(), figureOf(g.samples)
	}
	return g.figure
}

// figureOf leaves out the slowest quarter of the samples, since the process's other work interrupts some. It takes the mean of the
// rest: a core has one speed alone and another beside a busy sibling thread, and a median would jump between them.
// A host mostly keeps a machine waiting as it wakes, which no sample's own time would show.
func figureOf(samples []Sample) time.Duration {
	first, last := samples[0], samples[len(samples)-1]
	busy, stolen, all := last.Busy-first.Busy, last.Stolen-first.Stolen, last.All-first.All
	if len(samples) < leastSamples || busy <= 0 || stolen < 0 || float64(busy+stolen) < leastWanted*float64(all) {
		return 0
	}
	works := make([]time.Duration, len(samples))
	for i, s := range samples {
		works[i] = s.Work
	}
	slices.Sort(works)
	works = works[:len(works)-len(works)/4]
	var sum time.Duration
	for _, work := range works {
		sum += work
	}
	return time.Duration(float64(sum) / float64(len(works)) * float64(busy+stolenWeight*stolen) / float64(busy))
}

// OfThisMachine takes under a millisecond. Without Linux's counters its sample is empty.
func OfThisMachine() Sample {
	var stat procfs.Stat
	proc, err := procfs.NewDefaultFS()
	if err == nil {
		stat, err = proc.Stat()
	}
	if err != nil {
		return Sample{}
	}
	cpu := stat.CPUTotal
	busy, stolen := seconds(cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ), seconds(cpu.Steal)
	return Sample{Work: timeWork(), Busy: busy, Stolen: stolen, All: busy + stolen + seconds(cpu.Idle+cpu.Iowait)}
}

// seconds may wrap around, after three years on a hundred cores. Differences stay right.
func seconds(s float64) time.Duration { return time.Duration(s*1000) * time.Millisecond }

// timeWork sorts the same numbers each time. Like a search, that is mostly loads and branches.
func timeWork() time.Duration {
	random := rand.NewPCG(1, 2)
	var numbers [4096]uint64
	for i := range numbers {
		numbers[i] = random.Uint64()
	}
	began := time.Now()
	slices.Sort(numbers[:])
	return time.Since(began)
}
