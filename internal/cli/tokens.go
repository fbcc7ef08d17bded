package cli

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

func tokenCommand() *cobra.Command {
	return parent("token", "Make, list and revoke tokens", tokenCreateCommand(), tokenListCommand(), tokenRevokeCommand())
}

func tokenCreateCommand() *cobra.Command {
	create := &cobra.Command{
		Use:     "create USER",
		Short:   "Print a new token that reads as USER, or one that can only push",
		Example: "  SPUR_TOKEN=$(spur token create ann) spur search password\n  spur token create git-hook --push acme --ttl 8760h > /etc/spur/push-token",
		Args:    cobra.ExactArgs(1),
	}
	ttl := create.Flags().Duration("ttl", 30*24*time.Hour, "how long the token lasts")
	owners := create.Flags().StringSlice("push", nil, "let it push to these owners' repositories, and read no code")
	return calling(create, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if *ttl < time.Second {
			return errors.New("--ttl must be at least 1s")
		}
		if cmd.Flags().Changed("push") && len(*owners) == 0 {
			return errors.New("--push needs an owner")
		}
		token, err := c.CreateToken(cmd.Context(), api.TokenRequest{User: trimName(args[0]), TTLSeconds: int64(ttl.Seconds()), Push: *owners})
		if err != nil {
			return err
		}
		table := newTable(cmd.OutOrStdout())
		table.row(token.Token)
		return table.flush()
	})
}

func tokenListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list [USER]", Short: "List the tokens that haven't expired", Args: cobra.MaximumNArgs(1)}
	// Off, since people read text. Turn it on for a script.
	asJSON := cmd.Flags().Bool("json", false, "print a line of JSON for each token")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		return printList(cmd.OutOrStdout(), c.Tokens(cmd.Context(), trimName(strings.Join(args, ""))), *asJSON, func(token api.TokenInfo) []any {
			rights := "reads"
			if len(token.Push) > 0 {
				rights = "pushes to " + strings.Join(token.Push, ", ")
			}
			return []any{token.ID, token.User, token.Expires.Format(time.RFC3339), rights, token.Label}
		})
	})
}

func tokenRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke USER | --id ID", Short: "End all of a user's tokens, or one token, at once", Args: cobra.MaximumNArgs(1)}
	id := cmd.Flags().String("id", "", "end only this token, as 'spur token list' names it")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if (*id == "") == (len(args) == 0) {
			return errors.New("give either a user or --id")
		}
		revoked, err := c.Revoke(cmd.Context(), api.RevokeRequest{ID: *id, User: trimName(strings.Join(args, ""))})
		if err == nil && revoked.Ended == 0 {
			return errors.New("no such token was in use, so nothing was ended; 'spur token list' shows those that are")
		}
		return err
	})
}
