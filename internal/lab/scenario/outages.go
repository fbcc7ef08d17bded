package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/local"
)

const (
	// faultyShare of the shard processes are paused or slowed.
	faultyShare = 0.05
	// A slowed process is stopped for slowStop, and then runs for slowRun: a quarter of its speed.
	slowStop, slowRun = 30 * time.Millisecond, 10 * time.Millisecond
)

// outage is one fault. inject returns when its context ends, with the fault undone.
type outage struct {
	name    string
	victims func(context.Context) ([]local.Process, error)
	inject  func(context.Context, []local.Process) error
}

// Outages plays traffic through one fault after another, each for a phase, with a calm phase before each.
func (s *Stage) Outages(ctx context.Context, traffic load.Traffic, phase time.Duration) error {
	outages := []outage{
		{"5% of the shard processes paused", s.someShardProcesses, pauseAll},
		{"5% of the shard processes slowed", s.someShardProcesses, slowAll},
		{"a gateway killed", s.firstGateway, killAll},
		{"the catalog's leader killed", s.catalogLeader, killAll},
	}
	if _, err := s.awaitReplicated(ctx); err != nil {
		return err
	}
	traffic.Duration = time.Duration(2*len(outages)) * phase
	began, injected := time.Now(), make(chan error, 1)
	startOf := func(number int) time.Time { return began.Add(time.Duration(number) * phase) }
	go func() {
		var failures []error
		for i, o := range outages {
			wait.Sleep(ctx, time.Until(startOf(2*i+1)))
			failures = append(failures, o.run(ctx, phase))
		}
		injected <- errors.Join(failures...)
	}()
	run := s.Play(ctx, traffic)
	if err := <-injected; err != nil {
		return err
	}

	describe := func(name string, samples []load.Sample) (p99 float64) {
		ordinary := load.Summarize(samples, load.ClassOrdinary)
		s.note("%s: p50 %s ms, p99 %s ms; %d of %d refused or cut short; %d missed a shard; pushes searchable in %s ms at p99",
			name, load.Number(ordinary.MS(0.5)), load.Number(ordinary.MS(0.99)), ordinary.Bad, ordinary.Count(), countMissing(samples),
			load.Number(load.Summarize(samples, load.ClassSearchable).MS(0.99)))
		return ordinary.MS(0.99)
	}
	calm := describe("calm", load.Between(run.Samples, began, startOf(1)))
	for i, o := range outages {
		describe(o.name, load.Between(run.Samples, startOf(2*i+1), startOf(2*i+2)))
	}
	s.within(2, "p99 over the whole run", describe("the whole run", run.Samples), "when calm", calm)
	return errors.Join(run.Err(), ctx.Err())
}

func (o outage) run(ctx context.Context, phase time.Duration) error {
	victims, err := o.victims(ctx)
	if err != nil {
		return fmt.Errorf("%s: %w", o.name, err)
	}
	ctx, cancel := context.WithTimeout(ctx, phase)
	defer cancel()
	return o.inject(ctx, victims)
}

// someShardProcesses returns the first few, which hold no shard twice.
func (s *Stage) someShardProcesses(context.Context) ([]local.Process, error) {
	all, err := s.processes("shard")
	return all[:min(len(all), max(1, int(faultyShare*float64(len(all)))))], err
}

func (s *Stage) firstGateway(context.Context) ([]local.Process, error) {
	all, err := s.processes("gateway")
	return all[:min(len(all), 1)], err
}

func (s *Stage) catalogLeader(ctx context.Context) ([]local.Process, error) {
	status, err := s.awaitReplicated(ctx)
	if err != nil {
		return nil, err
	}
	all, err := s.processes("catalog")
	return slices.DeleteFunc(all, func(p local.Process) bool { return !strings.HasPrefix(status.Log.Leader, p.Addr+"#") }), err
}

func signalAll(processes []local.Process, signal func(local.Process) error) (err error) {
	for _, process := range processes {
		err = errors.Join(err, signal(process))
	}
	return err
}

// killAll leaves it to `spur up` to start them again.
func killAll(_ context.Context, processes []local.Process) error {
	return signalAll(processes, local.Process.Kill)
}

func pauseAll(ctx context.Context, processes []local.Process) error {
	err := signalAll(processes, local.Process.Pause)
	<-ctx.Done()
	return errors.Join(err, signalAll(processes, local.Process.Resume))
}

func slowAll(ctx context.Context, processes []local.Process) error {
	for wait.Sleep(ctx, slowRun) {
		stopped, cancel := context.WithTimeout(ctx, slowStop)
		err := pauseAll(stopped, processes)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}
