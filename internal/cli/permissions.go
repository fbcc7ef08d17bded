package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/copied"
)

func accessCommand() *cobra.Command {
	explain := &cobra.Command{
		Use:   "explain USER OWNER/NAME",
		Short: "Say whether a user can read a repository, and through which grants",
		Long: `Say whether a user can read a repository, and through which grants. The exit status is 1 if they can't.
Someone who signs in at the code host is host:ID, by their account's number there.`,
		Example: "  spur access explain host:17 acme/api",
		Args:    cobra.ExactArgs(2),
	}
	reset := &cobra.Command{
		Use:   "reset",
		Short: "End the access of all the code host's users, with their tokens and sessions",
		Long: `End the access of all the code host's users, with their tokens and sessions.

Use it before you change to another host or provider, after the host was restored from a backup, or to
stop copying permissions. It empties the roster, ends the lease, and removes the copied teams' members and every
reader user:host:ID. If it fails, run it again. 'spur sync --permissions' copies them all
again, and users then sign in anew. Without a sync, the roster is yours to keep.

With --share, it only takes away what that one of several syncs has given. Stop that sync first.`,
		Args: cobra.NoArgs,
	}
	share := reset.Flags().String("share", "", "end only the share with this `NAME`")
	return parent("access", "Explain who can read what, or reset the permissions from the code host", calling(explain, explainAccess),
		calling(reset, func(cmd *cobra.Command, c *client.Client, _ []string) error {
			if !cmd.Flags().Changed("share") {
				return c.ResetPermissions(cmd.Context())
			}
			if err := copied.CheckShare(*share); err != nil {
				return err
			}
			return client.EndShare(cmd.Context(), c, *share)
		}))
}

func explainAccess(cmd *cobra.Command, c *client.Client, args []string) error {
	ctx, user := cmd.Context(), strings.TrimPrefix(trimName(args[0]), "user:")
	// This comes first since it needs the admin. Anyone else would be shown a repository with no readers.
	permissions, err := c.Permissions(ctx)
	if err != nil {
		return err
	}
	repo, err := c.Repo(ctx, args[1])
	if err != nil {
		return err
	}
	grants, err := grantsOf(ctx, c, user, repo)
	if err != nil {
		return err
	}
	bar, err := barOf(ctx, c, user, permissions)
	if err != nil {
		return err
	}
	if bar == "" && repo.ReadersWait {
		bar = "its readers " + whyReadersWait(repo)
	}
	canRead, table := len(grants) > 0 && bar == "", newTable(cmd.OutOrStdout())
	if canRead {
		table.row(fmt.Sprintf("%s can read %s", user, repo.Name))
	} else {
		table.row(fmt.Sprintf("%s can't read %s", user, repo.Name))
	}
	if bar != "" {
		table.row("  refused", bar)
	}
	for _, grant := range grants {
		table.row("  grant", grant)
	}
	if len(grants) == 0 {
		table.row("  no grant", "it is private, and has no reader that admits them; 'spur repo show' lists its readers")
	}
	isHostUser := strings.HasPrefix(user, api.HostUserPrefix)
	switch {
	case permissions.Copied && isHostUser:
		table.row("  lease", permissions.Lease)
	case permissions.Copied && !canRead:
		table.row("  note", "someone who signs in is host:ID, by their account's number on the code host, and not by its name")
	}
	if err := table.flush(); err != nil || canRead {
		return err
	}
	return exitNegative
}

// grantsOf describes each setting of a repository that admits a user.
func grantsOf(ctx context.Context, c *client.Client, user string, repo *api.Repo) (grants []string, _ error) {
	if repo.Public {
		grants = append(grants, "it is public")
	}
	for _, reader := range repo.Readers {
		admits := reader == "user:"+user || reader == api.SignedIn
		if team, isTeam := strings.CutPrefix(reader, "team:"); isTeam {
			var err error
			if admits, err = isMember(ctx, c, user, team); err != nil {
				return nil, err
			}
		}
		if admits {
			grants = append(grants, describeReader(reader))
		}
	}
	return grants, nil
}

// barOf says why all of a user's requests are refused, or returns "".
func barOf(ctx context.Context, c *client.Client, user string, permissions *api.Permissions) (string, error) {
	if !strings.HasPrefix(user, api.HostUserPrefix) {
		return "", nil
	}
	isOnRoster, err := isMember(ctx, c, user, api.RosterTeam)
	switch {
	case !isOnRoster && permissions.Copied:
		return "they aren't on the roster: their account is disabled, unknown, not linked, or newer than the last pass", err
	case !isOnRoster:
		return "they aren't on the roster, the team " + api.RosterTeam, err
	case len(permissions.Shares) > 0:
		return barOfShares(ctx, c, user, permissions)
	case permissions.Copied && permissions.Lease.HasEnded():
		return "the lease has ended", nil
	}
	return "", nil
}

func barOfShares(ctx context.Context, c *client.Client, user string, permissions *api.Permissions) (string, error) {
	bar := "no share that has a lease has found their account"
	for team, err := range c.Teams(ctx) {
		if err != nil {
			return "", err
		}
		share, _ := copied.SplitTeam(team)
		hasEnded := permissions.LeaseOf(string(share)).HasEnded()
		matters := hasEnded && copied.GivesRights(team) || !hasEnded && team == share.Accounts()
		if share == "" || !matters {
			continue
		}
		switch isIn, err := isMember(ctx, c, user, team); {
		case err != nil:
			return "", err
		case isIn && hasEnded:
			return fmt.Sprintf("the lease of the share %s has ended, and they are in its team %s", share, team), nil
		case isIn:
			bar = ""
		}
	}
	return bar, nil
}

func isMember(ctx context.Context, c *client.Client, user, name string) (bool, error) {
	team, err := c.Team(ctx, name)
	if api.HasCode(err, api.CodeNotFound) {
		return false, nil
	}
	return err == nil && slices.Contains(team.Members, user), err
}

// readerMeanings says what the readers that a sync gives stand for, by how their names begin.
var readerMeanings = map[string]string{
	api.SignedIn:                  "every user",
	"user:" + api.HostUserPrefix:  "its owner, a collaborator or a direct member",
	"team:" + api.RosterTeam:      "every account on the roster",
	"team:host/site/admins":       "the host's site admins",
	"team:host/site/unrestricted": "the host's accounts that aren't restricted",
	"team:host/site/internal":     "the host's accounts that aren't external",
	"team:host/site/everyone":     "every account that its share has found",
	"team:host/user/":             "its owner, a collaborator or a direct member",
	"team:host/org/":              "the members of the host's organisation with that id",
	"team:host/owners/":           "the owners of the host's organisation with that id",
	"team:host/roles/":            "those with a role on all repositories of the host's organisation with that id",
	"team:host/team/":             "the members of the host's team with that id",
	"team:host/group/":            "the direct members of the host's group with that id, from Reporter up",
}

func describeReader(reader string) string {
	plain := reader
	if share, group := copied.SplitTeam(reader); share != "" {
		plain = "team:" + copied.TeamPrefix + group
	}
	for start, meaning := range readerMeanings {
		if strings.HasPrefix(plain, start) {
			return reader + ": " + meaning
		}
	}
	return reader
}
