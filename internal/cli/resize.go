package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/wait"
)

// progressEvery is how often a wait for a split says how that stands, if nothing but the time left has changed.
const progressEvery = time.Minute

func resizeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resize [--shards N] [--replicas R]",
		Short: "Split the shards, or change how many replicas each has, while searches and pushes go on",
		Long: `Split the shards, or change how many replicas each has, while searches and pushes go on.
Shards are halved one after another, so they end up equal if N is the cluster's first count times a power of two.
They are never joined. A later call replaces the target, and 'spur status' shows the progress.`,
		Args: cobra.NoArgs,
	}
	shards := cmd.Flags().Int("shards", 0, "the new `number` of shards")
	replicas := cmd.Flags().Int("replicas", 0, "the new `number` of replicas of each shard")
	cmd.MarkFlagsOneRequired("shards", "replicas")
	// It is off because the work can take hours. Turn it on to watch it, or in a script whose next step needs it done.
	await := cmd.Flags().Bool("wait", false, "show the progress, and return once every shard of the new shape has just its replicas")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		var shape api.Shape
		if cmd.Flags().Changed("shards") {
			shape.Shards = shards
		}
		if cmd.Flags().Changed("replicas") {
			shape.Replicas = replicas
		}
		err := c.Resize(cmd.Context(), shape)
		if err != nil || !*await {
			return err
		}
		var progress splitProgress
		return awaitStatus(cmd.Context(), c, func(status *api.Status) bool {
			if progress.isNews(status.Shards, time.Now()) {
				cmd.PrintErrln("spur:", describeSplit(status.Shards))
			}
			return hasShape(status)
		})
	})
}

// splitProgress is what was last shown of a split.
type splitProgress struct {
	percent  int
	waitsFor string
	at       time.Time
}

// isNews reports whether a split's state is worth a line, and if so remembers it.
func (p *splitProgress) isNews(shards api.ShardStatus, now time.Time) bool {
	if shards.Split == nil {
		return false
	}
	next := splitProgress{percent: int(100 * shards.Split.Done), waitsFor: shards.Split.WaitsFor, at: now}
	if next.percent == p.percent && next.waitsFor == p.waitsFor && now.Sub(p.at) < progressEvery {
		return false
	}
	*p = next
	return true
}

var splitAdvice = map[string]string{
	api.SplitAwaitsRepair:     "it waits until no repository is damaged or has been for --snapshot-age, and no checkpoint is being repaired",
	api.SplitAwaitsReplicas:   "it waits for a replica that is down or is being moved",
	api.SplitAwaitsRoom:       "it waits for free space; add machines or disk",
	api.SplitAwaitsRequests:   "it waits for an export or another long request to end",
	api.SplitAwaitsUpgrade:    "it waits for `spur upgrade finish`",
	api.SplitAwaitsCheckpoint: "it waits for a checkpoint that can't be stored; check the machines' disks, and that they reach the store",
}

// describeSplit is for shards that have a Split.
func describeSplit(shards api.ShardStatus) string {
	split := shards.Split
	text := fmt.Sprintf("%d of %d shards, with %d splitting; %d%% done", shards.Total, shards.Target, split.Shards, int(100*split.Done))
	switch {
	case splitAdvice[split.WaitsFor] != "":
		return text + "; " + splitAdvice[split.WaitsFor]
	case split.SecondsLeft > 0:
		return fmt.Sprintf("%s, about %s left", text, roughly(time.Duration(split.SecondsLeft)*time.Second))
	}
	return text
}

// roughly writes a time as "3 minutes".
func roughly(d time.Duration) string {
	var start time.Time
	return strings.TrimSpace(humanize.RelTime(start, start.Add(d), "", ""))
}

// printGrowth adds the rows of a status that tell of a split, or advise one.
func printGrowth(table *table, shards api.ShardStatus) {
	if shards.Split != nil {
		table.row("resize", describeSplit(shards))
	}
	if shards.Advised > 0 {
		table.row("resize", fmt.Sprintf("the largest shard has %s, and searches slow down past 10 GB; run `spur resize --shards %d`",
			humanize.Bytes(uint64(shards.LargestBytes)), shards.Advised))
	}
}

// hasShape reports whether the cluster has its shards, and each of those just the replicas that it should.
func hasShape(status *api.Status) bool {
	placed := 0
	for _, m := range status.Machines {
		placed += m.Shards
	}
	return status.Shards.Split == nil && status.Shards.Replicated == status.Shards.Total && placed == status.Shards.Total*status.Replicas
}

func awaitStatus(ctx context.Context, c *client.Client, isDone func(*api.Status) bool) error {
	for {
		status, err := c.Status(ctx)
		if err != nil || isDone(status) {
			return err
		}
		if !wait.Sleep(ctx, movePoll) {
			return ctx.Err()
		}
	}
}
