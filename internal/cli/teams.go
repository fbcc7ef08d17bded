package cli

import (
	"slices"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

func teamCommand() *cobra.Command {
	set := calling(&cobra.Command{Use: "set TEAM USER...", Short: "Replace a team's members", Example: "  spur team set acme/eng ann bob", Args: cobra.MinimumNArgs(2)},
		func(cmd *cobra.Command, c *client.Client, args []string) error {
			return c.PutTeam(cmd.Context(), args[0], args[1:])
		})
	add := calling(&cobra.Command{Use: "add TEAM USER...", Short: "Add members to a team", Args: cobra.MinimumNArgs(2)},
		func(cmd *cobra.Command, c *client.Client, args []string) error {
			return c.PatchTeam(cmd.Context(), args[0], api.TeamPatch{Add: args[1:]})
		})
	remove := calling(&cobra.Command{Use: "remove TEAM USER...", Short: "Remove members from a team", Args: cobra.MinimumNArgs(2)}, removeMembers)
	empty := calling(&cobra.Command{Use: "clear TEAM", Short: "Remove all of a team's members", Args: cobra.ExactArgs(1)},
		func(cmd *cobra.Command, c *client.Client, args []string) error {
			return c.PutTeam(cmd.Context(), args[0], nil)
		})
	return parent("team", "List teams, and change who is in them", teamListCommand(), teamShowCommand(), set, add, remove, empty)
}

// removeMembers refuses a name that isn't there, so that a mistyped one doesn't pass for a revocation.
func removeMembers(cmd *cobra.Command, c *client.Client, args []string) error {
	name, users := args[0], args[1:]
	team, err := c.Team(cmd.Context(), name)
	if err != nil {
		return err
	}
	for _, user := range users {
		if !slices.Contains(team.Members, user) {
			return api.Errorf(api.CodeNotFound, "Nothing has changed. 'spur team show' lists the members.", "%q is not in the team %q", user, name)
		}
	}
	return c.PatchTeam(cmd.Context(), name, api.TeamPatch{Remove: users})
}

func teamListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List every team", Args: cobra.NoArgs}
	asJSON := cmd.Flags().Bool("json", false, "print a line of JSON for each team")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		return printList(cmd.OutOrStdout(), c.Teams(cmd.Context()), *asJSON, func(name string) []any { return []any{name} })
	})
}

func teamShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show TEAM", Short: "List a team's members", Args: cobra.ExactArgs(1)}
	asJSON := cmd.Flags().Bool("json", false, "print the API's answer")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		team, err := c.Team(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), team)
		}
		table := newTable(cmd.OutOrStdout())
		for _, user := range team.Members {
			table.row(user)
		}
		return table.flush()
	})
}
