//go:build linux && stress

package damage

import (
	"context"
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// awaitAnswers waits until the load's pushes and searches go on, and the canaries are found whole.
func (c *campaign) awaitAnswers() {
	if c.load != nil {
		c.awaitProgress()
	}
	c.Await("whole answers", func(ctx context.Context) error {
		err := c.canaries.audit(ctx)
		require.NotErrorIs(c, err, errWrong)
		return err
	})
}

func (c *campaign) awaitProgress() {
	const more = 10
	pushes, searches := c.load.Progress()
	c.Await("the load to go on", func(context.Context) error {
		require.False(c, c.Failed(), "an answer was wrong")
		if p, s := c.load.Progress(); p < pushes+more || s < searches+more {
			return fmt.Errorf("only %d pushes and %d searches were answered", p-pushes, s-searches)
		}
		return nil
	})
}

// awaitWhole also waits until every replica serves, and every catalog runs.
func (c *campaign) awaitWhole() {
	c.awaitAnswers()
	c.AwaitHealthy()
}

// awaitStatus waits for a status that passes a test.
func (c *campaign) awaitStatus(what string, passes func(*contract.Status) bool) {
	c.Await(what, func(ctx context.Context) error {
		status, err := c.admin.Status(ctx)
		if err != nil {
			return err
		}
		require.Zero(c, status.DamagedRepos, "repositories are withheld, though a good copy was left")
		if !passes(status) {
			return fmt.Errorf("the status is %+v", *status)
		}
		return nil
	})
}

// awaitCollection waits until a bundle that is written now has been collected. By then every shard has
// made two more checkpoints. Unlike a sleep, this takes longer on a slow machine.
func (c *campaign) awaitCollection() {
	before := harness.Files(c.store)
	c.Await("a push", func(ctx context.Context) error {
		now := clock()
		_, err := c.admin.Push(ctx, contract.Push{Repo: "clock/r", Commit: now, Full: true, Files: []contract.File{{Path: "now", Content: now}}})
		return err
	})
	bundles := slices.DeleteFunc(readFolder(c.store).byKind()["bundle"], func(path string) bool { return before[path] > 0 })
	require.NotEmpty(c, bundles)
	c.Await("a new bundle to be collected", func(context.Context) error {
		now := harness.Files(c.store)
		if slices.ContainsFunc(bundles, func(path string) bool { return now[path] > 0 }) {
			return fmt.Errorf("some of %v are still there", bundles)
		}
		return nil
	})
}

// awaitRepair gives the scrub several passes, and waits until the cluster says that the store is whole.
// Only the wipe that follows shows that it is.
func (c *campaign) awaitRepair() {
	c.awaitCollection()
	c.awaitStatus("repairs to end", func(status *contract.Status) bool { return status.Repairing == 0 })
}
