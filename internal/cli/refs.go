package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

func repoRefsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "refs OWNER/NAME",
		Short: "List a repository's indexed branches and tags",
		Long: `List the default branch, as HEAD, and then each indexed branch and tag with its commit.
To remove one, give its long name to 'spur repo delete', as in acme/api:refs/tags/v1.`,
		Args: cobra.ExactArgs(1),
	}
	// Off, since people read text. Turn it on for a script.
	asJSON := cmd.Flags().Bool("json", false, "print the API's answer")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		list, err := c.Refs(cmd.Context(), args[0], "")
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), list)
		}
		repo, err := c.Repo(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		table := newTable(cmd.OutOrStdout())
		table.row("HEAD", short(repo.IndexedCommit), cmp.Or(list.Branch, "the default branch")+", "+indexing(*repo))
		for _, ref := range list.Refs {
			state := api.Repo{ReadersWait: ref.Lost, AcknowledgedCommit: ref.AcknowledgedCommit, IndexedCommit: ref.IndexedCommit, LagSeconds: ref.LagSeconds, Damaged: ref.Damaged}
			table.row(ref.Ref, short(ref.IndexedCommit), indexing(state))
		}
		return table.flush()
	})
}
