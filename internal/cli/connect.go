package cli

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/secret"
	"github.com/spur-search/spur/internal/cli/local"
	"github.com/spur-search/spur/internal/cli/login"
)

// calling completes a command that calls a server.
func calling(cmd *cobra.Command, run func(cmd *cobra.Command, c *client.Client, args []string) error) *cobra.Command {
	return callingWithRetries(cmd, 0, run)
}

// callingWithRetries is calling with the client's RetryFor.
func callingWithRetries(cmd *cobra.Command, retryFor time.Duration, run func(cmd *cobra.Command, c *client.Client, args []string) error) *cobra.Command {
	server := cmd.Flags().String("server", "", "the server's `URL` (default: $SPUR_SERVER, or the 'spur up' running here); the token is read from $SPUR_TOKEN, or the file $SPUR_TOKEN_FILE")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		config, err := locate(cmd, cmp.Or(*server, os.Getenv("SPUR_SERVER")))
		if err != nil {
			return err
		}
		config.RetryFor = retryFor
		c, err := client.New(config)
		if err != nil {
			return err
		}
		return run(cmd, c, args)
	}
	return cmd
}

// locate chooses the server and the token. The admin token of `spur up` is
// used only together with its URL, so it can't reach a server that the user names.
func locate(cmd *cobra.Command, server string) (client.Config, error) {
	token, err := givenToken()
	if err != nil {
		return client.Config{}, err
	}
	if server != "" {
		return locateRemote(server, token)
	}
	var running []local.Cluster
	dir, err := local.Dir()
	if err == nil {
		running, err = local.Running(dir)
	}
	if err != nil || len(running) == 0 {
		return locateRemote("", token)
	}
	newest := running[0]
	if newest.Address == "" {
		return client.Config{}, &api.Error{
			Message: "the 'spur up' at " + newest.URL + " is of an earlier release",
			Hint:    "Stop it, and start it again with this program.",
		}
	}
	if len(running) > 1 {
		notef(cmd.ErrOrStderr(), "%d clusters are running here; using the newest, %s", len(running), newest.URL)
	}
	transport := newest.WhileRunning(dir)
	if token != nil {
		return client.Config{Server: newest.URL, TokenSource: token, Transport: transport}, nil
	}
	_, err = newest.Token()
	return client.Config{Server: newest.URL, Transport: newest.AsAdmin(transport)}, err
}

// locateRemote uses a saved login only if no token is given. So a given token reaches no server but the one that is named.
func locateRemote(server string, token func() string) (client.Config, error) {
	if token == nil {
		saved, err := login.Load()
		if err != nil {
			return client.Config{}, err
		}
		if last, found := saved.Find(server); found {
			return client.Config{Server: last.Server, Token: last.Token}, nil
		}
	}
	if server == "" {
		return client.Config{}, &api.Error{
			Message: "no server is named, and no 'spur up' is running here",
			Hint:    "Start one with 'spur up PATH', or give --server URL or set SPUR_SERVER. 'spur login URL' remembers one.",
		}
	}
	return client.Config{Server: server, TokenSource: token}, nil
}

// givenToken returns the token that the environment names, or nil. An empty one may be given, to search as a stranger.
func givenToken() (func() string, error) {
	if _, set := os.LookupEnv("SPUR_TOKEN"); set {
		token, err := secret.TokenFromEnv("SPUR_TOKEN")
		return func() string { return token }, err
	}
	path := os.Getenv("SPUR_TOKEN_FILE")
	if path == "" {
		return nil, nil
	}
	token, err := secret.FollowToken(path)
	if err != nil {
		return nil, fmt.Errorf("%w; SPUR_TOKEN_FILE needs the admin token, or one from 'spur token create'", err)
	}
	return token, nil
}
