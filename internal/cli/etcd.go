package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/client"
)

// etcdMoveCommand goes under the role's command, `spur etcd`.
func etcdMoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move",
		Short: "Move the log to another etcd, while searches and pushes go on",
		Long: "First restart the machines one at a time with --next-etcd-hosts, or the catalogs with --next-etcd.\n" +
			"A move that is cut short harms nothing, and goes on when this is run again. docs/growing.md has the steps.",
		Args: cobra.NoArgs,
	}
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		moved, err := c.MoveEtcd(cmd.Context())
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "The log is now in %s.\n"+
			"Restart the machines one at a time with that as their etcd, and no next one. The old members are no longer needed.\n", strings.Join(moved.Etcd, ", "))
		return err
	})
}
