package cli

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/terminal"
	"github.com/spur-search/spur/internal/cli/rolling"
)

// hookOutputWait bounds the wait for a hook's output once it has ended, since a server that it started may keep that open.
const hookOutputWait = time.Second

func restartCommand() *cobra.Command {
	run := &cobra.Command{
		Use:   "run [flags] -- PROGRAM [ARGUMENT...]",
		Short: "Restart or upgrade every host, a batch at a time",
		Long: `Restart or upgrade every host, a batch at a time, while answers stay complete.
PROGRAM restarts one host, whose name it gets as its last argument. It runs with no shell, for all hosts of a batch at once.
The next batch begins when each process has come back and the cluster is whole. After an error, run the same command to go on.`,
		Example: "  spur restart run -- ./restart-host\n  spur restart run --to 1.1.0 -- ./upgrade-host 1.1.0",
		Args:    cobra.MinimumNArgs(1),
	}
	run.Flags().SetInterspersed(false)
	restarting(run, func(cmd *cobra.Command, r *rolling.Restart, hook []string) error {
		if _, err := exec.LookPath(hook[0]); err != nil {
			return err
		}
		var printing sync.Mutex
		err := r.Run(cmd.Context(), func(ctx context.Context, host string) error {
			said, err := callHook(ctx, hook, host)
			printing.Lock()
			defer printing.Unlock()
			for line := range strings.Lines(said) {
				notef(cmd.ErrOrStderr(), "%s: %s", host, line)
			}
			return err
		})
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), describeEnd(r))
		return err
	})

	plan := &cobra.Command{
		Use:   "plan",
		Short: "Print the batches that are left, one to a line, once the cluster is whole",
		Long:  "Print the batches that are left, one to a line, once the cluster is whole.\nRestart the first line's hosts, and give them to `spur restart wait`.",
		Args:  cobra.NoArgs,
	}
	restarting(plan, func(cmd *cobra.Command, r *rolling.Restart, _ []string) error {
		batches, err := r.Plan(cmd.Context())
		return printBatches(cmd, r, batches, err)
	})

	await := &cobra.Command{
		Use:               "wait HOST...",
		Short:             "Wait until some hosts have restarted and the cluster is whole, and print the batches that are left",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	restarting(await, func(cmd *cobra.Command, r *rolling.Restart, hosts []string) error {
		batches, err := r.Await(cmd.Context(), hosts)
		return printBatches(cmd, r, batches, err)
	})
	return parent("restart", "Restart or upgrade the hosts in batches, while the cluster serves", run, plan, await)
}

// restarting completes a command that takes part in a restart.
func restarting(cmd *cobra.Command, run func(*cobra.Command, *rolling.Restart, []string) error) {
	var config rolling.Config
	flags := cmd.Flags()
	flags.StringVar(&config.Version, "to", "", "upgrade: restart only the hosts that don't run this `version`, as 'spur version' prints it")
	flags.IntVar(&config.AtOnce, "at-once", 0, "the most `hosts` in a batch (default a tenth of all)")
	flags.StringSliceVar(&config.Skip, "skip", nil, "`hosts` to leave alone")
	flags.StringVar(&config.StateFile, "state", "spur-restart.json", "the `file` that lets a restart go on; it is removed at the end")
	flags.DurationVar(&config.Timeout, "timeout", 15*time.Minute, "how long a hook may take, and the cluster to become whole")
	flags.DurationVar(&config.Settle, "settle", 10*time.Second, "a pause after each batch, in which a load balancer takes its gateways back")
	const noRetries = -1 // A restart asks again by itself.
	callingWithRetries(cmd, noRetries, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if config.AtOnce < 0 || config.Timeout <= 0 || config.Settle < 0 {
			return errors.New("--timeout must be above 0, and --at-once and --settle can't be negative")
		}
		config.Notef = func(format string, args ...any) { notef(cmd.ErrOrStderr(), format, args...) }
		config.Status = func(ctx context.Context) (*api.Status, error) {
			ctx, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			defer c.CloseIdleConnections() // So a load balancer gives each gateway its turn.
			return c.Status(ctx)
		}
		config.HoldMoves = func(ctx context.Context, hold time.Duration, hosts []string) error {
			ctx, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			return c.HoldMoves(ctx, api.HoldRequest{Seconds: int(hold.Seconds()), Hosts: hosts})
		}
		restart, err := rolling.Open(config)
		if err != nil {
			return err
		}
		return run(cmd, restart, args)
	})
}

// callHook returns what the hook has printed.
func callHook(ctx context.Context, hook []string, host string) (string, error) {
	if err := checkHosts(host); err != nil {
		return "", err
	}
	program := exec.CommandContext(ctx, hook[0], hook[1:]...)
	program.Args, program.WaitDelay = append(program.Args, host), hookOutputWait
	said, err := program.CombinedOutput()
	if errors.Is(err, exec.ErrWaitDelay) {
		err = nil
	}
	return string(said), err
}

// checkHosts refuses a name that a hook, or a shell behind it, could take for an option or a command.
func checkHosts(hosts ...string) error {
	for _, host := range hosts {
		if !limits.IsHost(host) {
			return fmt.Errorf("%q isn't a host's name or IP address", host)
		}
	}
	return nil
}

func printBatches(cmd *cobra.Command, r *rolling.Restart, batches [][]string, err error) error {
	if err != nil {
		return err
	}
	if len(batches) == 0 {
		notef(cmd.ErrOrStderr(), "%s", describeEnd(r))
	}
	var lines strings.Builder
	for _, batch := range batches {
		if err := checkHosts(batch...); err != nil {
			return err
		}
		fmt.Fprintln(&lines, strings.Join(batch, " "))
	}
	_, err = fmt.Fprint(cmd.OutOrStdout(), lines.String())
	return outputError(err)
}

func describeEnd(r *rolling.Restart) string {
	hosts := "Every host that is up"
	if len(r.Skip) > 0 {
		hosts += ", and wasn't skipped,"
	}
	if r.Version == "" {
		return hosts + " has been restarted."
	}
	return fmt.Sprintf("%s runs %s. `spur status` says whether an upgrade is left to finish.", hosts, terminal.Safe(r.Version))
}
