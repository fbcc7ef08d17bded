package main

import (
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/lab/floor"
)

func floorCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "floor", Short: "Measure a fan-out of calls that do no work, which no search on the same machines can beat"}
	cmd.AddCommand(floorEchoCommand(), floorCallCommand())
	return cmd
}

func floorEchoCommand() *cobra.Command {
	return &cobra.Command{
		Use: "echo ADDRESS", Short: "Answer calls, on a shard's machine", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			listener, err := new(net.ListenConfig).Listen(cmd.Context(), "tcp", args[0])
			if err != nil {
				return err
			}
			return floor.Echo(cmd.Context(), listener)
		},
	}
}

func floorCallCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "call ADDRESS...",
		Short:   "Call one of each pair of twins again and again, from a gateway's machine",
		Long:    "Call one of each pair of twins again and again, from a gateway's machine.\nThe second half of the addresses are the twins of the first.",
		Example: "  spur-lab floor call shard{1..126}:7200",
	}
	var f floor.Fanout
	cmd.Flags().Float64Var(&f.Rate, "rate", 23, "rounds a second")
	cmd.Flags().DurationVar(&f.Duration, "duration", 10*time.Second, "how long to call")
	cmd.Flags().DurationVar(&f.Hedge, "hedge", 10*time.Millisecond, "when to call the twins of those that haven't answered; never if negative")
	// It lets several machines' rounds be merged. It is off because the summary is enough for one.
	each := cmd.Flags().Bool("each", false, "also print each round's wait")
	cmd.RunE = func(cmd *cobra.Command, addresses []string) error {
		f.Addresses = addresses
		times, err := f.Run(cmd.Context())
		if err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		if *each {
			for _, took := range times.Rounds {
				fmt.Fprintf(out, "%.2f\n", inMilliseconds(took))
			}
		}
		printPercentiles(out, "calls", times.Calls)
		printPercentiles(out, "rounds", times.Rounds)
		fmt.Fprintln(out, times.Hedges, "hedges")
		return nil
	}
	return cmd
}

func inMilliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

func printPercentiles(out io.Writer, what string, times []time.Duration) {
	if len(times) == 0 {
		fmt.Fprintln(out, "no", what)
		return
	}
	slices.Sort(times)
	at := func(percent int) float64 { return inMilliseconds(times[(len(times)-1)*percent/100]) }
	fmt.Fprintf(out, "%d %s: p50 %.1f ms, p90 %.1f, p99 %.1f\n", len(times), what, at(50), at(90), at(99))
}
