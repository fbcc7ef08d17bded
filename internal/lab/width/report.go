// Package width measures, on one machine, what it costs to spread a cluster over many shard processes.
//
// Real runs real processes, of which a machine holds about a hundred. StandIns runs real gateways and
// catalogs with a thousand stand-ins, and charges the gateways for their packets as a real network does.
// Machines also gives them uneven machines that stall, in three zones. All play the traffic of package load, and check every answer. They need Linux.
package width

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/local"
)

// Trial is what both benchmarks are given.
type Trial struct {
	// Binary is the spur to measure, and Dir an empty folder for its data and logs.
	Binary, Dir       string
	Shards, Processes int
	// Corpus has the traffic's seed too, so that two builds can be given the same requests.
	Corpus *corpus.Corpus
	// Traffic has the length of one phase.
	Traffic load.Traffic
	// Out gets a row for each phase.
	Out, Progress io.Writer
}

// loadCorpus returns a player, once the corpus is searchable and merged.
func (t *Trial) loadCorpus(ctx context.Context, host *load.Host) (*load.Player, error) {
	bulk := load.Bulk{Concurrency: 256, Progress: t.Progress}
	if err := bulk.Run(ctx, host); err != nil {
		return nil, err
	}
	if _, err := host.Settle(ctx, true); err != nil {
		return nil, err
	}
	return load.NewPlayer(ctx, host, load.Part{}, t.Corpus.Seed, t.Progress)
}

// phase is a stretch of traffic that gets a row of its own.
type phase struct {
	name   string
	length time.Duration
}

// reading is what the processes have used so far.
type reading struct {
	cpu            map[string]time.Duration // by role
	gatewayPackets float64
	// hostBusy is the time of all of this machine's cores, without that in which they were idle.
	hostBusy float64
}

// meter keeps each process's last reading, so that one which has ended still counts.
type meter struct {
	processes []local.Process
	cpu       map[int]time.Duration
	packets   map[int]float64
}

func (m *meter) read() reading {
	r := reading{cpu: map[string]time.Duration{}, hostBusy: hostBusySeconds()}
	for _, p := range m.processes {
		usage, _ := p.Usage()
		packets, _ := countPackets(p.PID)
		m.cpu[p.PID], m.packets[p.PID] = max(m.cpu[p.PID], usage.CPU), max(m.packets[p.PID], packets)
		r.cpu[p.Role] += m.cpu[p.PID]
		if p.Role == roleGateway {
			r.gatewayPackets += m.packets[p.PID]
		}
	}
	return r
}

// hostBusySeconds returns zero if /proc doesn't say.
func hostBusySeconds() float64 {
	fs, _ := procfs.NewDefaultFS()
	stat, _ := fs.Stat()
	all := stat.CPUTotal
	return all.User + all.Nice + all.System + all.IRQ + all.SoftIRQ + all.Steal
}

// The roles whose cores a row shows.
const (
	roleGateway = "gateway"
	roleNetwork = "network"
	roleCatalog = "catalog"
	roleShard   = "shard"
)

const rowFormat = "%-16s %7s %7s %7s %9s %9s %9s %9s %9s %9s %9s %9s %7s %5s\n"

func (t *Trial) printHeading() {
	fmt.Fprintf(t.Out, "%-16s %-43s %-19s %-9s %s\n", "", "searches", "pushes' p99, ms", "gateways'", "cores of")
	fmt.Fprintf(t.Out, rowFormat, "phase", "good/s", "p50 ms", "p99 ms", "given up", "with gaps", "accepted", "visible", "packets/s", "gateways", "network", "catalogs", "shards", "host")
}

// play plays traffic without a break through some phases, and prints their rows. A wrong answer is an error.
func (t *Trial) play(ctx context.Context, player *load.Player, traffic load.Traffic, processes []local.Process, phases ...phase) ([]load.Sample, error) {
	traffic.Duration = 0
	for _, p := range phases {
		traffic.Duration += p.length
	}
	m := meter{processes, map[int]time.Duration{}, map[int]float64{}}
	readings := []reading{m.read()}
	from := time.Now()
	var metering sync.WaitGroup
	metering.Go(func() {
		for _, p := range phases {
			wait.Sleep(ctx, p.length)
			readings = append(readings, m.read())
		}
	})
	run := player.Play(ctx, traffic)
	metering.Wait()
	for _, failure := range run.Failures[:min(3, len(run.Failures))] {
		fmt.Fprintf(t.Progress, "%q\n", failure)
	}
	for i, p := range phases {
		t.printRow(p, load.Between(run.Samples, from, from.Add(p.length)), readings[i], readings[i+1])
		from = from.Add(p.length)
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return run.Samples, run.Err()
}

func (t *Trial) printRow(p phase, samples []load.Sample, before, after reading) {
	searches := load.Summarize(samples, load.ClassOrdinary)
	withGaps := slices.DeleteFunc(slices.Clone(samples), func(s load.Sample) bool { return s.Missing == 0 })
	percent := func(count int) string {
		return fmt.Sprintf("%.2f%%", 100*float64(count)/float64(max(1, searches.Count())))
	}
	perSecond := func(count float64) string { return load.Number(count / p.length.Seconds()) }
	p99 := func(class string) string { return load.Number(load.Summarize(samples, class).MS(0.99)) }
	cores := func(role string) string { return perSecond((after.cpu[role] - before.cpu[role]).Seconds()) }
	fmt.Fprintf(t.Out, rowFormat, p.name, perSecond(float64(searches.Count()-searches.Bad)), load.Number(searches.MS(0.5)), p99(load.ClassOrdinary),
		percent(searches.Bad), percent(len(withGaps)), p99(load.ClassAcknowledged), p99(load.ClassSearchable),
		perSecond(after.gatewayPackets-before.gatewayPackets), cores(roleGateway), cores(roleNetwork), cores(roleCatalog), cores(roleShard), perSecond(after.hostBusy-before.hostBusy))
	if searches.Bad > 0 {
		fmt.Fprintf(t.Out, "  %s; p99 of those given up %s ms\n", load.Reasons(samples, load.ClassOrdinary), load.Number(searches.BadMS(0.99)))
	}
}

// playOverload finds how many searches the cluster can answer. It then offers half of that, three times as many, and half again.
func (t *Trial) playOverload(ctx context.Context, player *load.Player, processes []local.Process) error {
	const clientsPerGateway = 64 // With fewer, the wait for batches would bound the rate.
	length := t.Traffic.Duration
	gateways := slices.DeleteFunc(slices.Clone(processes), func(p local.Process) bool { return p.Role != roleGateway })
	// The load is everyone's, so that no caller's own share bounds it.
	saturating := load.Traffic{Saturate: clientsPerGateway * len(gateways), EvenUsers: true}
	samples, err := t.play(ctx, player, saturating, processes, phase{"capacity", length})
	if err != nil {
		return err
	}
	searches := load.Summarize(samples, load.ClassOrdinary)
	capacity := float64(searches.Count()-searches.Bad) / length.Seconds()
	surge := load.Traffic{Searches: capacity / 2, EvenUsers: true, Burst: load.Burst{From: onset, Until: onset + length, Searches: 5}}
	_, err = t.play(ctx, player, surge, processes, phase{"half of that", onset}, phase{"three times", length}, phase{"half again", onset}, phase{"afterwards", onset})
	return err
}
