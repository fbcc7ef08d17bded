package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/base/workers"
	"github.com/spur-search/spur/internal/index/shard"
)

// life runs the tasks of one replica, until that is retired.
type life struct {
	number  uint32
	workers *workers.Pool
	// ctx ends when the replica is retired, and fail retires it.
	ctx   context.Context
	fail  context.CancelCauseFunc
	tasks sync.WaitGroup
}

func (l *life) begin(h *host) {
	l.number, l.workers = h.number, h.feed.workers
	l.ctx, l.fail = context.WithCancelCause(h.ctx)
}

// start is tasks.Go for the short tasks that every push brings. The caller is a task, or holds replica.mu and has seen that the replica isn't retired.
func (l *life) start(task func()) {
	l.tasks.Add(1)
	l.workers.Go(func() {
		defer l.tasks.Done()
		task()
	})
}

// retry repeats work that fails, say for a full disk or an unreachable store. It
// reports false if ctx ends first, or if the replica turns out to be damaged.
func (l *life) retry(ctx context.Context, what string, work func() error) bool {
	pauses := wait.Doubling(changePause, 4*retryPause)
	for attempt := 0; ctx.Err() == nil; attempt++ {
		err := work()
		if err == nil {
			return true
		}
		l.retire(err)
		if ctx.Err() == nil && attempt&(attempt-1) == 0 {
			slog.Warn("a replica is waiting to retry", "shard", l.number, "work", what, "attempt", attempt+1, "error", err)
		}
		wait.Sleep(ctx, pauses.NextBackOff())
	}
	return false
}

// retire retires the replica if err shows that it is damaged.
func (l *life) retire(err error) {
	if errors.Is(err, shard.ErrDamaged) {
		l.fail(err)
	}
}

// attempt runs a job that can wait for its next turn if it fails.
func (l *life) attempt(job string, work func() error) {
	err := work()
	l.retire(err)
	if err != nil && l.ctx.Err() == nil {
		upkeepFailures.WithLabelValues(job).Inc()
		slog.Warn("replica upkeep failed", "shard", l.number, "job", job, "error", err)
	}
}
