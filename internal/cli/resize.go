package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/wait"
)

func resizeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resize --replicas N",
		Short: "Change how many replicas each shard has, while answers stay complete",
		Args:  cobra.NoArgs,
	}
	replicas := cmd.Flags().Int("replicas", 0, "the new `number` of replicas of each shard")
	cobra.CheckErr(cmd.MarkFlagRequired("replicas"))
	// It is off because building replicas can take hours. Turn it on in a script whose next step needs them.
	await := cmd.Flags().Bool("wait", false, "return once every shard has just that many, and all serve")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		err := c.Resize(cmd.Context(), api.Shape{Replicas: *replicas})
		if err != nil || !*await {
			return err
		}
		return awaitStatus(cmd.Context(), c, hasShape)
	})
}

// hasShape reports whether every shard has just the replicas that it should.
func hasShape(status *api.Status) bool {
	placed := 0
	for _, m := range status.Machines {
		placed += m.Shards
	}
	return status.Shards.Replicated == status.Shards.Total && placed == status.Shards.Total*status.Replicas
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
