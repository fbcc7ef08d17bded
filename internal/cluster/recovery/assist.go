package recovery

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// An assistant is another machine that copies for a destination's runs. They talk only through notices in that destination, so an
// assistant needs no port, no secret and no catalog:
//
//   - The assistant keeps a notice with its id there.
//   - A run names a batch's objects in a note of writing, as for its own writes (see overlap.go), and posts the batch as a job for that id.
//   - The assistant checks, stores and reads back each item, and posts the result.
//
// Only the run decides what is copied, and when the backup is whole. If an assistant goes silent, its writes count as unanswered, and the run copies the batch itself.

const (
	assistantNotice archive.NoticeKind = "assistant"
	jobNotice       archive.NoticeKind = "job"
	resultNotice    archive.NoticeKind = "result"

	// An assistant renews its notice at assistantEvery. assistantLife also allows for clocks that differ.
	assistantEvery = 5 * time.Second
	assistantLife  = 30 * time.Second
	// jobLife lets a full shard's largest file pass at a few megabytes a second.
	jobLife = time.Hour
	// pollEvery spaces the listings of one who waits for a job or a result. An assistant that has had no job for busyFor looks at idlePollEvery.
	pollEvery     = 100 * time.Millisecond
	idlePollEvery = 500 * time.Millisecond
	busyFor       = 2 * time.Second
)

type jobResult struct {
	// Sizes has that of each item that was copied, by its index.
	Sizes map[int]int64 `json:"sizes"`
	// Unanswered names the objects with a write that may still be on its way.
	Unanswered []string `json:"unanswered,omitempty"`
	Failure    string   `json:"failure,omitempty"`
}

type assistant struct {
	BackupConfig
	id        string
	transfers *transfers
	// taken has when each job was first listed, by its subject. A store may hold one twice.
	taken map[string]time.Time
}

// Assist copies for the runs of Backup to config.To, until ctx ends. It returns an error if that store is, or becomes, anything but a backup.
func Assist(ctx context.Context, config BackupConfig) error {
	a := &assistant{BackupConfig: config, id: strings.ToLower(rand.Text()[:10]), transfers: newTransfers(config.From), taken: map[string]time.Time{}}
	if err := a.awaitFirstRun(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	withdraw, err := assistantNotice.Keep(ctx, a.To, a.Cluster, assistantEvery, func() string { return a.id })
	if err != nil {
		return err
	}
	defer withdraw()
	slog.Info("copying for the backups to this destination", "assistant", a.id)
	var jobs sync.WaitGroup
	defer jobs.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	complaints := rate.Sometimes{Interval: assistantLife}
	var lastJob, lastCheck time.Time
	for pause := pollEvery; wait.Sleep(ctx, pause); {
		fresh, err := a.newJobs(ctx)
		if err == nil && time.Since(lastCheck) >= assistantEvery {
			lastCheck = time.Now()
			_, err = a.listMarks(ctx, a.Cluster)
		}
		if errors.Is(err, errTaken) {
			return err
		}
		if err != nil && ctx.Err() == nil {
			complaints.Do(func() { slog.Warn("can't list the destination", "error", err) })
		}
		for _, job := range fresh {
			lastJob = time.Now()
			jobs.Go(func() { a.answer(ctx, job) })
		}
		pause = pollEvery
		if time.Since(lastJob) > busyFor {
			pause = idlePollEvery
		}
	}
	return nil
}

// awaitFirstRun picks the cluster, and waits for a run to claim the destination, which it does only if that is empty.
func (a *assistant) awaitFirstRun(ctx context.Context) (err error) {
	_, a.Cluster, err = a.listSource(ctx)
	for err == nil {
		var marks archive.Listing
		marks, err = a.listMarks(ctx, a.Cluster)
		if len(marks) > 0 || !wait.Sleep(ctx, idlePollEvery) {
			break
		}
	}
	if ctx.Err() != nil {
		return nil //nolint:nilerr // It was told to stop.
	}
	return err
}

func (a *assistant) newJobs(ctx context.Context) (fresh []archive.Notice, _ error) {
	notices, err := archive.ListNotices(ctx, a.To, a.Cluster)
	for _, notice := range notices {
		_, isTaken := a.taken[notice.Subject]
		if notice.Kind == jobNotice && strings.HasPrefix(notice.Subject, a.id+"-") && notice.IsWithin(jobLife) && !isTaken {
			a.taken[notice.Subject] = time.Now()
			fresh = append(fresh, notice)
		}
	}
	maps.DeleteFunc(a.taken, func(_ string, at time.Time) bool { return time.Since(at) > 2*jobLife })
	return fresh, err
}

// answer does a job. It keeps trying to post the result, since the run waits for as long as this process is there.
func (a *assistant) answer(ctx context.Context, job archive.Notice) {
	ctx, cancel := context.WithTimeout(ctx, jobLife)
	defer cancel()
	result, err := a.do(ctx, job)
	if err != nil && ctx.Err() == nil {
		result.Failure = err.Error()
		slog.Warn("leaving some objects to the run", "reason", err)
	}
	for ok := ctx.Err() == nil; ok; ok = wait.Sleep(ctx, assistantEvery) {
		if _, err := resultNotice.PostJSON(ctx, a.To, a.Cluster, job.Subject, result); err == nil {
			return
		}
	}
}

func (a *assistant) do(ctx context.Context, job archive.Notice) (result jobResult, err error) {
	var batch []item
	if err := archive.ReadJSON(ctx, a.To, job.Name, &batch); err != nil {
		return result, err
	}
	for _, name := range objectsIn(batch) {
		if cluster, _, _, _ := objstore.ParseName(name); cluster != a.Cluster {
			return result, fmt.Errorf("%q isn't an object of the cluster", name)
		}
	}
	var mu sync.Mutex
	var unanswered []string
	result.Sizes = map[int]int64{}
	err = a.transfers.copyAll(ctx, batch, destination{
		put: func(_ item, name string, data []byte) error {
			return putAndReadBack(ctx, a.To, name, data, func() {
				mu.Lock()
				defer mu.Unlock()
				unanswered = append(unanswered, name)
			})
		},
		copied: func(i int, size int64) error {
			mu.Lock()
			defer mu.Unlock()
			result.Sizes[i] = size
			return nil
		},
		skips: func(error) bool { return false },
	})
	mu.Lock()
	defer mu.Unlock()
	result.Unanswered = unanswered
	return result, err
}
