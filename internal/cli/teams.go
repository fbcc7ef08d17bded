package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

func teamCommand() *cobra.Command {
	set := membersCommand("set", "Replace a team's members", func(cmd *cobra.Command, c *client.Client, team string, users []string) error {
		change, err := c.ReplaceTeam(cmd.Context(), team, users)
		tellIfPending(cmd, team, change)
		return err
	})
	add := membersCommand("add", "Add members to a team", func(cmd *cobra.Command, c *client.Client, team string, users []string) error {
		change, err := c.ChangeTeam(cmd.Context(), team, api.TeamPatch{Add: users})
		tellIfPending(cmd, team, change)
		return err
	})
	remove := membersCommand("remove", "Remove members from a team", removeMembers)
	empty := calling(&cobra.Command{Use: "clear TEAM", Short: "Remove all of a team's members", Args: cobra.ExactArgs(1)},
		func(cmd *cobra.Command, c *client.Client, args []string) error {
			return c.PutTeam(cmd.Context(), args[0], nil)
		})
	return parent("team", "List teams, and change who is in them", teamListCommand(), teamShowCommand(), set, add, remove, empty)
}

// membersCommand returns a command that takes a team and a list of users.
func membersCommand(verb, short string, change func(cmd *cobra.Command, c *client.Client, team string, users []string) error) *cobra.Command {
	cmd := &cobra.Command{
		Use:     verb + " TEAM USER...",
		Short:   short,
		Example: fmt.Sprintf("  spur team %s acme/eng ann bob\n  spur team %[1]s acme/eng ann,bob\n  spur team %[1]s acme/eng --file members.txt", verb),
		Args:    cobra.MinimumNArgs(1),
	}
	file := cmd.Flags().String("file", "", "read users from this `FILE`, one on each line")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		users, err := members(args[1:], *file)
		if err != nil {
			return err
		}
		return change(cmd, c, args[0], users)
	})
}

// removeMembers refuses a name that isn't there, so that a mistyped one doesn't pass for a revocation.
func removeMembers(cmd *cobra.Command, c *client.Client, name string, users []string) error {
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
	// Off, since people read text. Turn it on for a script.
	asJSON := cmd.Flags().Bool("json", false, "print a line of JSON for each team")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		return printList(cmd.OutOrStdout(), c.Teams(cmd.Context()), *asJSON, func(name string) []any { return []any{name} })
	})
}

func teamShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show TEAM", Short: "List a team's members", Args: cobra.ExactArgs(1)}
	// Off, since people read text. Turn it on for a script.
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
