package main

import (
	"encoding/json"
	"errors"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/base/headroom"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/width"
)

func widthCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "width", Short: "Start a cluster of many shard processes on this machine, and measure it under traffic"}
	cmd.AddCommand(realWidthCommand(), standInsCommand(), machinesCommand())
	return cmd
}

// onTrial gives a command the flags of a trial, and runs it in a temporary folder.
func onTrial(cmd *cobra.Command, defaults width.Trial, run func(cmd *cobra.Command, t *width.Trial, args []string) error) *cobra.Command {
	t := &defaults
	rateFlags(cmd, &t.Traffic)
	flags := cmd.Flags()
	flags.IntVar(&t.Shards, "shards", t.Shards, "how many shards")
	flags.IntVar(&t.Processes, "processes", t.Processes, "how many shard processes")
	flags.DurationVar(&t.Traffic.Duration, "duration", 15*time.Second, "the length of each phase")
	flags.Float64Var(&t.Traffic.WeakShare, "weak", 0, "add this share of weak regexes from many users, such as 0.05")
	return onCorpus(cmd, func(cmd *cobra.Command, c *corpus.Corpus, args []string) (err error) {
		if t.Traffic.Duration <= 0 {
			return errors.New("--duration must be above zero")
		}
		t.Dir, err = os.MkdirTemp("", "spur-width-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(t.Dir)
		t.Binary, t.Corpus = args[0], c
		t.Out, t.Progress = cmd.OutOrStdout(), cmd.ErrOrStderr()
		cmd.PrintErrf("until the end, the cluster's data and logs are in %s\n", t.Dir)
		return run(cmd, t, args[1:])
	})
}

func realWidthCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "real SPUR [-- FLAGS OF SPUR UP]",
		Short: "Measure a spur up of many processes: idle, with searches, and with writes too",
		Args:  cobra.MinimumNArgs(1),
	}
	overloads := cmd.Flags().Bool("overload", false, "find the capacity, and offer three times that")
	return onTrial(cmd, width.Trial{Shards: 2000, Processes: 64, Traffic: load.Peak}, func(cmd *cobra.Command, t *width.Trial, upFlags []string) error {
		return width.Real(cmd.Context(), t, *overloads, upFlags)
	})
}

func standInsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "stand-ins SPUR",
		Short: "Measure real gateways in front of stand-ins for shard processes, with a charge for each packet",
		Long: "Measure real gateways in front of stand-ins for shard processes, with a charge for each packet.\n" +
			"SPUR must be of the same release as this program. The defaults need 32 idle cores.",
		Args: cobra.ExactArgs(1),
	}
	shape := width.Standard
	flags := cmd.Flags()
	flags.IntVar(&shape.Gateways, "gateways", shape.Gateways, "how many gateways")
	flags.IntVar(&shape.GatewayCores, "gateway-cores", shape.GatewayCores, "the cores that each has to itself")
	flags.DurationVar(&shape.PacketCost, "packet-cost", shape.PacketCost, "what each packet takes of those cores")
	flags.StringVar(&shape.Fault, "fault", "", "one of "+strings.Join(width.Faults(), ", "))
	return onTrial(cmd, width.Trial{Shards: 2000, Processes: 1000, Traffic: load.Peak}, func(cmd *cobra.Command, t *width.Trial, _ []string) error {
		return width.StandIns(cmd.Context(), t, shape)
	})
}

func machinesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "machines SPUR",
		Short: "Measure real gateways and stand-ins on simulated machines: at the peak, in overload, and through the loss of a zone",
		Long: "Measure real gateways and stand-ins on simulated machines, which differ in speed, stall, and pay for each packet.\n" +
			"SPUR must be of this release or the one before. The defaults need 32 idle cores.",
		Args: cobra.ExactArgs(1),
	}
	site := width.TestSite
	flags := cmd.Flags()
	flags.IntVar(&site.Gateways, "gateways", site.Gateways, "how many gateways")
	flags.IntVar(&site.PerMachine, "per-machine", site.PerMachine, "the shard processes of a machine, which has a core for every two, and at least one")
	flags.DurationVar(&site.PacketCost, "packet-cost", site.PacketCost, "how long each packet holds up a gateway")
	flags.Float64Var(&site.Slowness, "slowness", site.Slowness, "what the time of all work on the shard machines is multiplied by")
	flags.StringSliceVar(&site.Scenes, "scenes", site.Scenes, "what to play, in this order")
	flags.Float64SliceVar(&site.Ramp, "ramp", site.Ramp, "the searches a second in each step of the ramp")
	traffic := load.Peak
	traffic.Pushes = 300
	return onTrial(cmd, width.Trial{Shards: 1200, Processes: 600, Traffic: traffic}, func(cmd *cobra.Command, t *width.Trial, _ []string) error {
		return width.Machines(cmd.Context(), t, site)
	})
}

func widthChildCommand() *cobra.Command {
	return &cobra.Command{Use: width.ChildCommand, Hidden: true, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		var child width.Child
		if err := json.NewDecoder(cmd.InOrStdin()).Decode(&child); err != nil {
			return err
		}
		headroom.Keep()
		return child.Run(cmd.Context())
	}}
}
