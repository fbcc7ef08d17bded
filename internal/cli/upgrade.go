package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/client"
)

func upgradeCommand() *cobra.Command {
	finish := &cobra.Command{
		Use:   "finish",
		Short: "Turn on the new release's formats, once no process runs the old one",
		Long: "Until this is run, machines may be restarted in either release, as `spur restart run --to VERSION` does.\n" +
			"Afterwards there is no way back, and a process of the old release ends as it starts.\n" +
			"`spur status` says which processes are still old.",
		Args: cobra.NoArgs,
	}
	calling(finish, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		finished, err := c.FinishUpgrade(cmd.Context())
		switch {
		case err != nil:
			return err
		case finished.Raised:
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "The upgrade is finished, and the cluster has format %d.\n", finished.Format)
		default:
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "There is nothing to finish: the cluster has format %d, and no process knows a later one.\n", finished.Format)
		}
		return err
	})
	return parent("upgrade", "Finish an upgrade that was made while the cluster served", finish)
}
