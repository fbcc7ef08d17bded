package gitpush

import (
	"context"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/wait"
)

const (
	// Polling for a commit to be searchable begins after firstAwait, which a small push takes, and slows to awaitEvery.
	firstAwait = 20 * time.Millisecond
	awaitEvery = 200 * time.Millisecond
)

// await returns once the commit, or one pushed after it, is searchable.
func await(ctx context.Context, c *client.Client, name, commit string) error {
	began := time.Now()
	for pause := firstAwait; ; pause = min(2*pause, awaitEvery) {
		repo, err := c.Repo(ctx, name)
		if err != nil {
			return err
		}
		branch := api.Ref{AcknowledgedCommit: repo.AcknowledgedCommit, IndexedCommit: repo.IndexedCommit, LagSeconds: repo.LagSeconds}
		if hasReached(branch, commit, began) {
			return nil
		}
		if !wait.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

// hasReached reports whether a commit that was pushed by a time, or a later one, is searchable.
// Commits alone don't show that if they went there and back, so no lag may be from before that time.
func hasReached(ref api.Ref, commit string, pushed time.Time) bool {
	isIndexed := ref.IndexedCommit == commit || ref.IndexedCommit == ref.AcknowledgedCommit
	return isIndexed && ref.LagSeconds <= time.Since(pushed).Seconds()
}

// AwaitRefs returns once each selected ref has been seen with its commit of now, or a later one, searchable.
func AwaitRefs(ctx context.Context, c *client.Client, repo string, selection Selection) error {
	began := time.Now()
	first, err := ListRefs(ctx, c, repo)
	awaited := map[string]string{}
	for _, ref := range first {
		if selection.Has(ref.Ref) && (ref.IndexedCommit != ref.AcknowledgedCommit || ref.LagSeconds > 0) {
			awaited[ref.Ref] = ref.AcknowledgedCommit
		}
	}
	isBehind := func(ref api.Ref) bool {
		commit, isAwaited := awaited[ref.Ref]
		return isAwaited && !hasReached(ref, commit, began)
	}
	refs := first
	for err == nil && slices.ContainsFunc(refs, isBehind) {
		if !wait.Sleep(ctx, awaitEvery) {
			return ctx.Err()
		}
		refs, err = ListRefs(ctx, c, repo)
	}
	return err
}

const (
	// worthAwaiting is an upload that takes about as long to send again as to become searchable.
	worthAwaiting = 1 << 20
	// longestAwait is far more than shards that are up need for a usual repository.
	longestAwait = 10 * time.Second
)

// uploadWaiter lets a large upload become searchable before the next ref is sent. Until then the server says that
// it lacks that content, and the next ref has most of it too. A push needs no shard, so after one wait in vain there are no more.
type uploadWaiter struct {
	client     *client.Client
	hasGivenUp bool
}

func (w *uploadWaiter) await(ctx context.Context, last Result) {
	if w.hasGivenUp || last.Searchable || last.Bytes < worthAwaiting {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, longestAwait)
	defer cancel()
	w.hasGivenUp = await(ctx, w.client, last.Repo, last.Commit) != nil
}
