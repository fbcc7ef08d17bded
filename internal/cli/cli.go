// Package cli holds the commands of spur that call the HTTP API.
//
// Results go to stdout, and all else to stderr. Text that came from a repository
// or a server is made safe before it is written. The exit status is grep's: 0
// for success, 1 for a search without a match or a check that failed, 2 for an error.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/secret"
	"github.com/spur-search/spur/internal/base/terminal"
)

// exitStatus ends a command that has already said all there is to say.
type exitStatus int

const (
	exitNegative exitStatus = 1
	exitError    exitStatus = 2
	// exitInterrupted is what a shell reports for a program that Ctrl-C ended.
	exitInterrupted exitStatus = 130
)

func (e exitStatus) Error() string { return fmt.Sprint("exit status ", int(e)) }

// New returns the spur command, with the given commands for running a cluster beside its own.
func New(version string, roles ...*cobra.Command) *cobra.Command {
	root := &cobra.Command{
		Use:   "spur",
		Short: "Regex code search across all of your repositories",
		Example: `  spur up ~/src
  spur search '/func \w+Error\(/ lang:go'`,
		Version:       version,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return &api.Error{Message: err.Error(), Hint: fmt.Sprintf("See '%s --help'.", cmd.CommandPath())}
	})
	for _, group := range []struct {
		title    string
		commands []*cobra.Command
	}{
		{"Searching:", []*cobra.Command{searchCommand(), countCommand(), exportCommand(), watchCommand(), catCommand(), outlineCommand(), definitionsCommand(), explainCommand(), mcpCommand(), loginCommand(), logoutCommand()}},
		{"Indexing:", []*cobra.Command{pushCommand(), syncCommand(), mirrorCommand(), hookCommand()}},
		{"Administering:", []*cobra.Command{repoCommand(), teamCommand(), accessCommand(), tokenCommand(), statusCommand(), verifyCommand(), drainCommand(), resizeCommand(), weighCommand(), restartCommand(), upgradeCommand()}},
		{"Running a cluster:", roles},
	} {
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
		for _, cmd := range group.commands {
			cmd.GroupID = group.title
			root.AddCommand(cmd)
			if cmd.Name() == "etcd" {
				cmd.AddCommand(etcdMoveCommand())
			}
		}
	}
	root.AddCommand(versionCommand())
	return root
}

// versionCommand prints what --version does, since go, git and many other tools take this form.
func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintln(cmd.OutOrStdout(), "spur version", cmd.Root().Version)
		},
	}
}

// Run runs the command, reports its error, and returns the exit status.
func Run(ctx context.Context, root *cobra.Command) int {
	cmd, err := root.ExecuteContextC(ctx)
	status, ok := errors.AsType[exitStatus](err)
	if ok {
		return int(status)
	}
	switch {
	case err == nil:
		return 0
	case ctx.Err() != nil && errors.Is(err, context.Canceled), errors.Is(err, context.Cause(ctx)):
		return int(exitInterrupted)
	case !errors.Is(err, errClosedPipe):
		report(cmd, err)
	}
	return int(exitError)
}

// errClosedPipe means that the reader of stdout, such as head, has had enough.
var errClosedPipe = errors.New("stdout is closed")

// outputError tells a closed stdout from a closed connection, which has the same errno.
func outputError(err error) error {
	if errors.Is(err, syscall.EPIPE) {
		return errClosedPipe
	}
	return err
}

func report(cmd *cobra.Command, err error) {
	stderr := cmd.ErrOrStderr()
	// Any argument or variable may be a URL with a password, and any error may repeat it.
	notef(stderr, "%s", secret.HideLogins(err.Error(), slices.Concat(os.Args, os.Environ())))
	refusal, ok := errors.AsType[*api.Error](err)
	if ok && refusal.Hint != "" {
		notef(stderr, "%s", refusal.Hint)
		if refusal.Suggestion != "" {
			notef(stderr, "%s", suggest(refusal.Suggestion))
		}
	} else if errors.Is(err, syscall.ECONNREFUSED) && cmd.Flags().Lookup("server") != nil {
		notef(stderr, "Is the server running? Start one with 'spur up', or name another with --server.")
	}
}

// notef writes a message for the user.
func notef(stderr io.Writer, format string, args ...any) {
	prefix := "spur: "
	for line := range strings.Lines(fmt.Sprintf(format, args...)) {
		fmt.Fprintln(stderr, prefix+terminal.Safe(strings.TrimSuffix(line, "\n")))
		prefix = "      "
	}
}

// printJSON writes v as one line.
func printJSON(w io.Writer, v any) error {
	var line strings.Builder
	if err := api.Encode(&line, v); err != nil {
		return err
	}
	_, err := fmt.Fprintln(w, terminal.Safe(strings.TrimSuffix(line.String(), "\n")))
	return outputError(err)
}
