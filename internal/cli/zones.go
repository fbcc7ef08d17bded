package cli

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

func weighCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "weigh",
		Short: "Give quicker machines more of the shards, by how they have lately searched",
		Long: `Give quicker machines more of the shards, by how they have lately searched.
Run it while the cluster has its usual load. Replicas then move in the background, and answers stay complete.
A machine that was started with --weight keeps that.`,
		Args: cobra.NoArgs,
	}
	var req api.WeighRequest
	// Both choose what the command does, so there is no gain to measure. See journal/zones-and-weights.md.
	cmd.Flags().BoolVar(&req.DryRun, "dry-run", false, "only show the weights")
	cmd.Flags().BoolVar(&req.Reset, "reset", false, "forget the measurements, so that weights are the machines' cores again")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		weights, err := c.Weigh(cmd.Context(), req)
		if err != nil {
			return err
		}
		return printWeights(cmd.OutOrStdout(), weights)
	})
}

func printWeights(w io.Writer, weights *api.Weights) error {
	table := newTable(w)
	table.row("MACHINE", "CORES", "SPEED", "WEIGHT")
	for _, m := range weights.Machines {
		speed, weight := "not measured", fmt.Sprint(m.Weight)
		if m.Speed > 0 {
			speed = fmt.Sprint(m.Speed)
		}
		if m.Given {
			weight += ", from --weight"
		}
		table.row(m.Machine, fmt.Sprint(m.Cores), speed, weight)
	}
	return table.flush()
}

// describeZone says how a zone stands, and what its operator should do about that.
func describeZone(zone api.Zone) string {
	up := zone.Name + ": " + describeUp(zone.Up, zone.Processes)
	switch {
	case zone.Name == "":
		return "no --zone was given to " + english.Plural(zone.Processes, "shard process", "shard processes") + "; each such machine counts as a zone of its own"
	case zone.Up == 0:
		return up + "; if it is gone for good, `spur drain` its machines"
	case zone.ServesAlone > 0:
		return up + "; without it, " + english.Plural(zone.ServesAlone, "shard", "") + " would be missing"
	}
	return up
}
