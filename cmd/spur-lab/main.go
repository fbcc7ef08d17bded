// Command spur-lab tests and measures Spur clusters from outside, through the public API.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
)

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "spur-lab",
		Short:         "Test and measure Spur clusters",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetOut(os.Stdout)
	root.AddCommand(
		corpusCommand(),
		benchCommand(),
		shardCommand(),
		rankingCommand(),
		loadCommand(),
		checkCommand(),
		recheckCommand(),
		reportCommand(),
		plotCommand(),
		stagesCommand(),
		floorCommand(),
		scenarioCommand(),
		widthCommand(),
		widthChildCommand(),
	)
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "spur-lab:", err)
		if refusal, ok := errors.AsType[*api.Error](err); ok {
			fmt.Fprintln(os.Stderr, refusal.Hint)
		}
		os.Exit(1)
	}
}
