package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/present"
)

func watchCommand() *cobra.Command {
	remove := calling(&cobra.Command{Use: "delete ID", Short: "Delete a watch, and end its feed", Args: cobra.ExactArgs(1)},
		func(cmd *cobra.Command, c *client.Client, args []string) error {
			return c.Watches().Delete(cmd.Context(), args[0])
		})
	return parent("watch", "Hear of new commits that add or remove a match", watchAddCommand(), watchListCommand(), watchFollowCommand(), remove)
}

func watchAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add QUERY...",
		Short: "Save a query, and print its id",
		Long: `Save a query, and print its id. Its events are the matching patches that become searchable from now on,
in the histories that you may read. type:diff is implied.`,
		Example: `  spur watch add '/AKIA[0-9A-Z]{16}/ case:yes select:commit.diff.added'`,
	}
	takeQuery(cmd)
	var q queryFlags
	q.register(cmd.Flags())
	// Off, since a script mostly wants the id alone. Turn it on for the feed's URL too.
	asJSON := cmd.Flags().Bool("json", false, "print the API's answer")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		query, err := q.query(args)
		if err != nil {
			return err
		}
		watch, err := c.Watches().Add(cmd.Context(), query)
		if err != nil {
			return err
		}
		outcome{Coverage: present.Coverage{Hint: watch.Hint, Suggestion: watch.Suggestion}}.tell(cmd.ErrOrStderr())
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), watch)
		}
		table := newTable(cmd.OutOrStdout())
		table.row(watch.ID)
		return table.flush()
	})
}

func watchListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List your watches, with the secret URLs of their feeds", Args: cobra.NoArgs}
	// Off, since people read text. Turn it on for a script.
	asJSON := cmd.Flags().Bool("json", false, "print a line of JSON for each watch")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		watches, err := c.Watches().List(cmd.Context())
		if err != nil {
			return err
		}
		each := func(yield func(api.Watch, error) bool) {
			for _, watch := range watches {
				if !yield(watch, nil) {
					return
				}
			}
		}
		return printList(cmd.OutOrStdout(), each, *asJSON, func(watch api.Watch) []any {
			feed := watch.Feed
			if feed == "" {
				feed = "(the feed has ended, or is another token's)"
			}
			return []any{watch.ID, watch.Created.Format(time.DateOnly), feed, watch.Query}
		})
	})
}
