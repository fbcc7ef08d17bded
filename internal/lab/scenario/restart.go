package scenario

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/local"
	"github.com/spur-search/spur/internal/store/checkpoint"
)

const (
	pollEvery = 200 * time.Millisecond
	// coldStartGoal is how soon a cluster must serve after all its processes have ended.
	coldStartGoal = time.Minute
)

// RollingRestart reboots every shard process in turn during some traffic. Each is away for down.
func (s *Stage) RollingRestart(ctx context.Context, traffic load.Traffic, down time.Duration) error {
	before, err := s.awaitReplicated(ctx)
	if err != nil {
		return err
	}
	processes, err := s.processes("shard")
	if err != nil {
		return err
	}
	parts, began := s.checkpointParts(), time.Now()
	playing, stop := context.WithCancel(ctx)
	rebooted := make(chan error, 1)
	go func() {
		defer stop()
		rebooted <- s.rebootInTurn(ctx, processes, down)
	}()
	traffic.Duration = 24 * time.Hour // The reboots end it.
	run := s.Play(playing, traffic)
	if err := <-rebooted; err != nil {
		return err
	}
	took, uploaded := time.Since(began), s.newCheckpointBytes(parts)
	partial := countMissing(run.Samples)
	ordinary := load.Summarize(run.Samples, load.ClassOrdinary)
	s.note("%d processes rebooted in %.0f s; p99 %s ms, %d refused or cut short", len(processes), took.Seconds(), load.Number(ordinary.MS(0.99)), ordinary.Bad)
	s.goal(partial == 0, "%d of %d answers missed a shard (goal none)", partial, ordinary.Count())

	// The same traffic for as long shows what checkpoints upload anyway.
	parts, traffic.Duration = s.checkpointParts(), took
	calm := s.Play(ctx, traffic)
	usual := s.newCheckpointBytes(parts)
	share := 100 * float64(uploaded-usual) / float64(max(1, before.IndexBytes))
	s.goal(share < 1, "checkpoints uploaded %d bytes, and %d with no reboots: %.2f%% of the index more (goal under 1%%)", uploaded, usual, share)
	return errors.Join(run.Err(), calm.Err(), ctx.Err())
}

func (s *Stage) rebootInTurn(ctx context.Context, processes []local.Process, down time.Duration) error {
	for _, process := range processes {
		if err := process.Pause(); err != nil {
			return err
		}
		wait.Sleep(ctx, down)
		if err := process.Kill(); err != nil {
			return err
		}
		if _, err := s.awaitReplicated(ctx); err != nil {
			return err
		}
	}
	return nil
}

// ColdStart ends every process at once, times the way back until the gateways are ready, and plays some traffic from then on.
func (s *Stage) ColdStart(ctx context.Context, traffic load.Traffic) error {
	if _, err := s.awaitReplicated(ctx); err != nil {
		return err
	}
	processes, err := s.processes("")
	if err != nil {
		return err
	}
	if err := errors.Join(signalAll(processes, local.Process.Pause), signalAll(processes, local.Process.Kill)); err != nil {
		return err
	}
	began := time.Now()
	for _, process := range processes {
		for process.URL != "" && local.Ready(ctx, process.URL) != nil && ctx.Err() == nil {
			wait.Sleep(ctx, pollEvery)
		}
	}
	took := time.Since(began)
	s.goal(took <= coldStartGoal, "%d processes were ready %.1f s after they were killed (goal %.0f)", len(processes), took.Seconds(), coldStartGoal.Seconds())
	run := s.Play(ctx, traffic)
	ordinary, partial := load.Summarize(run.Samples, load.ClassOrdinary), countMissing(run.Samples)
	s.goal(ordinary.Bad+partial == 0, "in the next %v: p99 %s ms, %d of %d searches refused or cut short, %d missed a shard (goal none)",
		traffic.Duration, load.Number(ordinary.MS(0.99)), ordinary.Bad, ordinary.Count(), partial)
	_, err = s.awaitReplicated(ctx)
	return errors.Join(run.Err(), err)
}

// countMissing counts the answers that lacked a shard.
func countMissing(samples []load.Sample) (answers int) {
	for _, sample := range samples {
		if sample.Missing > 0 {
			answers++
		}
	}
	return answers
}

// awaitReplicated returns the status once every replica serves.
func (s *Stage) awaitReplicated(ctx context.Context) (status *api.Status, err error) {
	for wait.Sleep(ctx, pollEvery) {
		err = s.Admin(ctx, func(ctx context.Context, server *client.Client) (err error) {
			status, err = server.Status(ctx)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("reading the status: %w", err)
		}
		if status.Shards.Replicated == status.Shards.Total {
			return status, nil
		}
	}
	return nil, ctx.Err()
}

// checkpointParts returns the sizes of the checkpoints' objects in `spur up`'s own store, by path.
func (s *Stage) checkpointParts() map[string]int64 {
	sizes := map[string]int64{}
	// An object that can't be read has just been collected.
	_ = filepath.WalkDir(filepath.Join(s.Data, "objects"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && strings.Contains(entry.Name(), checkpoint.Kind) {
			if info, err := entry.Info(); err == nil {
				sizes[path] = info.Size()
			}
		}
		return nil
	})
	return sizes
}

func (s *Stage) newCheckpointBytes(before map[string]int64) (bytes int64) {
	now := s.checkpointParts()
	for path := range before {
		delete(now, path)
	}
	for _, size := range now {
		bytes += size
	}
	return bytes
}
