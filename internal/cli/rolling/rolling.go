// Package rolling restarts or upgrades a cluster's hosts, a batch at a time, while it serves.
//
// It stops hosts only on the word of a status that shows the cluster whole, and that has them in one batch. It believes
// the status and not the operator's hook: a host that was handed out is done once each of its processes tells of a new start, or of the
// wanted version. So a restart may be cut short at any point, and go on later. The leader holds its moves meanwhile, so a batch stays one.
package rolling

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
)

const (
	// poll is long beside the cost of a status, which asks every process.
	poll = 500 * time.Millisecond
	// complainEvery spaces out the lines that say what a restart waits for.
	complainEvery = 10 * time.Second
	// holdToChoose outlasts a status and the request that follows it.
	holdToChoose = time.Minute
	// holdAfterHooks is for a host that stops only after its hook has ended, as at a reboot.
	holdAfterHooks = 30 * time.Second
	// defaultParts makes 1,000 hosts about 14 batches, which take under an hour at four minutes each.
	defaultParts = 10
)

// Config describes a restart.
type Config struct {
	// Status asks a gateway.
	Status func(context.Context) (*api.Status, error)
	// HoldMoves sends an api.HoldRequest.
	HoldMoves func(ctx context.Context, hold time.Duration, hosts []string) error
	// Notef tells the operator of progress.
	Notef func(format string, args ...any)
	// StateFile is where the restart's record is kept until it ends.
	StateFile string
	// Version, if set, makes it an upgrade: only hosts with a process of another version are restarted.
	Version string
	// AtOnce limits the hosts in a batch. Zero means a tenth of all.
	AtOnce int
	// Skip lists hosts that are left alone.
	Skip []string
	// Timeout bounds each hook, and each wait for the cluster to be whole. Settle is a pause once it is, before it is checked again.
	Timeout, Settle time.Duration
}

// Restart is one that has begun. It is not safe for concurrent use.
type Restart struct {
	Config
	record *record
}

// Open goes on with the restart in the state file, or else begins one.
func Open(config Config) (*Restart, error) {
	record, err := readRecord(config.StateFile)
	return &Restart{config, record}, err
}

// Run calls the hook for each host that is due, for all of a batch at once, and returns when the cluster is whole after the last.
func (r *Restart) Run(ctx context.Context, hook func(ctx context.Context, host string) error) error {
	if len(r.record.HandedOut) == 0 {
		r.record = &record{} // It is only a plan that someone has looked at.
	}
	batches, err := r.Plan(ctx)
	for err == nil && len(batches) > 0 {
		batch := batches[0]
		r.Notef("restarting %s, with %d more to go: %s", english.Plural(len(batch), "host", ""), len(slices.Concat(batches[1:]...)), strings.Join(batch, " "))
		if err := r.handOut(batch); err != nil {
			return err
		}
		if err := r.callHooks(ctx, hook, batch); err != nil {
			// Replicas may soon move again. If this fails, the hold runs out by itself.
			_ = r.HoldMoves(context.WithoutCancel(ctx), holdAfterHooks, batch)
			return r.halted(err)
		}
		batches, err = r.Await(ctx, batch)
	}
	return err
}

func (r *Restart) handOut(hosts []string) error {
	r.record.HandedOut = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.record.HandedOut, hosts))))
	return r.record.write(r.StateFile)
}

func (r *Restart) callHooks(ctx context.Context, hook func(context.Context, string) error, batch []string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, r.Timeout, fmt.Errorf("it didn't end within %s", r.Timeout))
	defer cancel()
	failures := make([]error, len(batch))
	var running sync.WaitGroup
	for i, host := range batch {
		// One failure cancels no other hook, which might then leave its host stopped.
		running.Go(func() {
			if err := hook(ctx, host); err != nil {
				failures[i] = fmt.Errorf("the hook failed for %s: %w", host, cmp.Or(context.Cause(ctx), err))
			}
		})
	}
	running.Wait()
	return errors.Join(failures...)
}

// Plan waits until the cluster is whole, and returns the batches that are left. Only the first may be stopped on its word.
func (r *Restart) Plan(ctx context.Context) ([][]string, error) {
	if handedOut := len(r.record.HandedOut); handedOut > 0 {
		r.Notef("going on with the restart in %s, which began at %s and has handed out %s; to begin anew, remove that file",
			r.StateFile, r.record.Began.Format(time.DateTime+" MST"), english.Plural(handedOut, "host", ""))
	}
	return r.planOnceWhole(ctx, nil)
}

// planOnceWhole takes its batches from a status during which no replica could be dropped. It then tells the leader of the first, for as long as a hook and the wait after it may take.
func (r *Restart) planOnceWhole(ctx context.Context, back []string) (batches [][]string, err error) {
	err = r.awaitWhole(ctx, back, func(ctx context.Context) (*api.Status, error) {
		status, err := r.statusUnderHold(ctx, back)
		if err != nil || r.whyNotReady(status, back) != nil {
			return status, err
		}
		r.record.learn(status.Processes)
		batches = r.cut(safeBatches(status), r.due(status))
		switch {
		case status.Format < api.HoldFormat:
			return status, nil
		case !status.MovesHeld:
			return nil, errors.New("the status took longer than the leader was asked to hold its moves")
		case len(batches) == 0:
			return status, r.HoldMoves(ctx, 0, nil)
		}
		return status, r.HoldMoves(ctx, min(2*r.Timeout+r.Settle, api.MaxHold), batches[0])
	})
	if err != nil {
		return nil, err
	}
	for _, host := range r.Skip {
		if !r.knows(host) {
			r.Notef("--skip names %s, where no process is known to run", host)
		}
	}
	if len(batches) == 0 {
		return nil, removeRecord(r.StateFile)
	}
	return batches, r.record.write(r.StateFile)
}

// Await waits until some hosts have been restarted and the cluster is whole, and returns the batches that are left.
func (r *Restart) Await(ctx context.Context, hosts []string) ([][]string, error) {
	for _, host := range hosts {
		if !r.knows(host) {
			return nil, fmt.Errorf("%s has no host %q; `spur restart plan` lists the hosts, and writes that file", r.StateFile, host)
		}
	}
	if err := r.handOut(hosts); err != nil {
		return nil, err
	}
	if err := r.awaitWhole(ctx, hosts, r.Status); err != nil {
		return nil, err
	}
	if !wait.Sleep(ctx, r.Settle) {
		return nil, ctx.Err()
	}
	return r.planOnceWhole(ctx, hosts)
}

// statusUnderHold holds the moves only of a cluster that is whole, and then looks again.
func (r *Restart) statusUnderHold(ctx context.Context, back []string) (*api.Status, error) {
	status, err := r.Status(ctx)
	if err != nil || status.Format < api.HoldFormat {
		return status, err
	}
	if why := r.whyNotReady(status, back); why != nil {
		return nil, why
	}
	if err := r.HoldMoves(ctx, holdToChoose, nil); err != nil {
		return nil, err
	}
	return r.Status(ctx)
}

func (r *Restart) knows(host string) bool {
	return slices.ContainsFunc(r.record.Processes, func(p api.Process) bool { return p.Host == host })
}

// awaitWhole calls look until a status shows the cluster whole, and some hosts back.
func (r *Restart) awaitWhole(ctx context.Context, hosts []string, look func(context.Context) (*api.Status, error)) error {
	began := time.Now()
	complained := began
	for {
		status, why := look(ctx)
		refusal, isRefusal := errors.AsType[*api.Error](why)
		if isRefusal && (refusal.Code == api.CodeUnauthenticated || refusal.Code == api.CodeForbidden) {
			return why
		}
		if why == nil {
			why = r.whyNotReady(status, hosts)
		}
		switch {
		case why == nil:
			return nil
		case time.Since(began) >= r.Timeout:
			return r.halted(fmt.Errorf("the cluster isn't whole after %s: %w", r.Timeout, why))
		case time.Since(complained) >= complainEvery:
			complained = time.Now()
			r.Notef("waiting, since %v", why)
		}
		if !wait.Sleep(ctx, poll) {
			return ctx.Err()
		}
	}
}

func (r *Restart) halted(err error) error {
	if errors.Is(err, context.Canceled) {
		return err
	}
	return &api.Error{Message: err.Error(), Hint: "No more hosts were stopped. Mend that, or --skip a host that is gone, and run the same command to go on."}
}

// due returns the hosts that have yet to be restarted, each with a process that shows it.
func (r *Restart) due(s *api.Status) map[string]api.Process {
	due, before := map[string]api.Process{}, r.record.byID()
	for _, p := range s.Processes {
		isDue := p.Version != r.Version
		if r.Version == "" {
			recorded, isRecorded := before[processID{p.Role, p.Name}]
			isDue = !slices.Contains(r.record.HandedOut, p.Host) || isRecorded && p.Started.Equal(recorded.Started)
		}
		if isDue && !slices.Contains(r.Skip, p.Host) {
			due[p.Host] = p
		}
	}
	return due
}

// safeBatches returns a status's batches. A cluster whose upgrade from 0.7.0 isn't finished holds no moves, and its status may be that
// release's, whose batches allow neither for moves nor for the members of an existing etcd. There a doubtful batch is split into its hosts.
func safeBatches(s *api.Status) (batches [][]string) {
	if s.Format >= api.HoldFormat {
		return s.Batches
	}
	placed := 0
	for _, m := range s.Machines {
		placed += m.Shards
	}
	for _, batch := range s.Batches {
		members := slices.DeleteFunc(slices.Clone(s.Etcd), func(m api.EtcdMember) bool { return !slices.Contains(batch, hostOf(m.Address)) })
		if placed > s.Shards.Total*s.Replicas || len(members) > 1 {
			batches = slices.AppendSeq(batches, slices.Chunk(batch, 1))
		} else {
			batches = append(batches, batch)
		}
	}
	return batches
}

// cut returns the hosts of the batches that are due, in even parts of at most AtOnce.
func (r *Restart) cut(batches [][]string, due map[string]api.Process) (parts [][]string) {
	most := cmp.Or(r.AtOnce, (len(slices.Concat(batches...))+defaultParts-1)/defaultParts)
	for _, batch := range batches {
		batch = slices.DeleteFunc(slices.Clone(batch), func(host string) bool { return due[host].Host == "" })
		for left := (len(batch) + most - 1) / most; left > 0; left-- {
			size := (len(batch) + left - 1) / left
			parts, batch = append(parts, batch[:size]), batch[size:]
		}
	}
	return parts
}
