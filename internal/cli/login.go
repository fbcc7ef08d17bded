package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/cli/login"
)

func loginCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "login URL", Short: "Sign in to a server through your browser", Args: cobra.ExactArgs(1),
		Long: "The token can only read, and is sent only to that server. Other commands use that server if none is named and no 'spur up' is running.",
	}
	paste := cmd.Flags().Bool("paste", false, "read a token from standard input, for a machine with no browser")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		getToken := tokenFromBrowser
		if *paste {
			getToken = pastedToken
		}
		server := strings.TrimRight(args[0], "/")
		token, err := getToken(cmd, server)
		if err != nil {
			return err
		}
		return saveLogin(cmd, login.Login{Server: server, Token: token})
	}
	return cmd
}

func sessionOf(ctx context.Context, at login.Login) (*api.Session, error) {
	c, err := client.New(client.Config{Server: at.Server, Token: at.Token})
	if err != nil {
		return nil, err
	}
	return c.Session(ctx)
}

func tokenFromBrowser(cmd *cobra.Command, server string) (string, error) {
	session, err := sessionOf(cmd.Context(), login.Login{Server: server})
	switch {
	case err != nil:
		return "", err
	case session.SignIn == nil:
		return "", &api.Error{Message: "that server has no provider to sign in at", Hint: "Ask its admin for a token, and give that to 'spur login --paste'."}
	case session.SignIn.PublicURL != server:
		return "", &api.Error{Message: fmt.Sprintf("that server signs users in at %q", session.SignIn.PublicURL), Hint: "Give that URL."}
	}
	machine, _ := os.Hostname()
	return login.ThroughBrowser(cmd.Context(), server, "spur on "+cmp.Or(machine, "a computer"), func(page string) {
		fmt.Fprintf(cmd.ErrOrStderr(), "Open this page in a browser on this machine. If it has none, use --paste.\n\n%s\n\n", page)
		opener := "xdg-open"
		if runtime.GOOS == "darwin" {
			opener = "open"
		}
		go func() { _ = exec.Command(opener, page).Run() }() // If it fails, the user has the address.
	})
}

func pastedToken(cmd *cobra.Command, server string) (string, error) {
	if file, ok := cmd.InOrStdin().(*os.File); ok && term.IsTerminal(int(file.Fd())) {
		fmt.Fprintf(cmd.ErrOrStderr(), "Paste a token from %s/tokens: ", server)
		defer fmt.Fprintln(cmd.ErrOrStderr())
		token, err := term.ReadPassword(int(file.Fd()))
		return strings.TrimSpace(string(token)), err
	}
	lines := bufio.NewScanner(cmd.InOrStdin())
	lines.Scan()
	return strings.TrimSpace(lines.Text()), lines.Err()
}

// saveLogin takes only a token that reads, so that no push goes to a server that wasn't named. It ends the token that it replaces.
func saveLogin(cmd *cobra.Command, next login.Login) error {
	session, err := sessionOf(cmd.Context(), next)
	if err != nil {
		return err
	}
	if session.User == "" || len(session.Push) > 0 {
		return &api.Error{Message: "that is no token of a user who reads", Hint: "Give the admin token, or one that pushes, in SPUR_TOKEN_FILE."}
	}
	saved, err := login.Load()
	if err != nil {
		return err
	}
	if err := login.Save(next); err != nil {
		return err
	}
	if last, had := saved.Find(next.Server); had && last != next {
		if err := revokeLogin(cmd, last); err != nil {
			notef(cmd.ErrOrStderr(), "the last login's token couldn't be revoked: %v", err)
		}
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Logged in to %s as %q.\n", next.Server, session.User)
	return nil
}

// revokeLogin succeeds too if the server refuses the token already, or didn't make it.
func revokeLogin(cmd *cobra.Command, ended login.Login) error {
	isJWT := strings.Count(ended.Token, ".") == 2
	if isJWT {
		notef(cmd.ErrOrStderr(), "a JWT can't be revoked, so other copies of that login's work until it expires")
		return nil
	}
	c, err := client.New(client.Config{Server: ended.Server, Token: ended.Token})
	if err != nil {
		return err
	}
	err = c.RevokeOwnToken(cmd.Context())
	if api.HasCode(err, api.CodeUnauthenticated) {
		return nil
	}
	return err
}

func logoutCommand() *cobra.Command {
	return &cobra.Command{
		Use: "logout [URL]", Short: "Revoke and forget the token of the last login, or of one server's", Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			saved, err := login.Load()
			if err != nil {
				return err
			}
			ended, found := saved.Find(cmp.Or(append(args, os.Getenv("SPUR_SERVER"))...))
			if !found {
				return &api.Error{Message: "there is no such login", Hint: "Give the URL that you gave to 'spur login'."}
			}
			if err := revokeLogin(cmd, ended); err != nil {
				return err
			}
			if err := login.Save(login.Login{Server: ended.Server}); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Logged out of %s.\n", ended.Server)
			return nil
		},
	}
}
