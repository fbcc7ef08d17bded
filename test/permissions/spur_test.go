//go:build integration

// Package permissions_test runs `spur sync --permissions` against a real Gitea, and against mocks of GitHub and GitLab.
// On Gitea, `git clone` says who may read what.
package permissions_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/test/harness"
)

// Every repository has this file, whose content is its own.
const readme, everyReadme = "README.md", "path:README.md"

// spur is a cluster that mirrors one host.
type spur struct {
	*harness.Cluster
	t     testing.TB
	admin *client.Client
	shop  harness.Workshop
	// source has the flags that name the host.
	source []string
}

var smallCluster = []string{"--shards=2", "--nodes=1", "--replicas=1"}

func startSpur(t testing.TB, kind, url, hostToken string, upFlags ...string) *spur {
	return mirrorInto(t, harness.Up(t, append(upFlags, smallCluster...)...), kind, url, hostToken)
}

func mirrorInto(t testing.TB, cluster *harness.Cluster, kind, url, hostToken string) *spur {
	s := &spur{Cluster: cluster, t: t, shop: harness.NewWorkshop(t)}
	s.admin, s.shop.Env = s.as(s.AdminToken), []string{"SPUR_TOKEN=" + s.AdminToken}
	s.source = []string{"--" + kind, url, "--host-token-file", filepath.Join(s.shop.Dir, "host-token")}
	s.useHostToken(hostToken)
	return s
}

func (s *spur) killEachCatalog() {
	for _, catalog := range s.Processes("catalog") {
		catalog.Kill(s.t)
		s.AwaitRestart(catalog)
	}
	harness.AwaitSettled(s.t, s.Admin)
}

func (s *spur) useHostToken(token string) {
	require.NoError(s.t, os.WriteFile(filepath.Join(s.shop.Dir, "host-token"), []byte(token), 0o600))
}

func (s *spur) as(token string) *client.Client {
	c, err := client.New(client.Config{Server: s.URL, Token: token})
	require.NoError(s.t, err)
	return c
}

func (s *spur) run(args ...string) harness.Output {
	return harness.Run(s.t, s.AdminToken, append(args, "--server", s.URL)...)
}

// syncArgs are those of a sync with its own folder.
func (s *spur) syncArgs(folder string, more ...string) []string {
	return slices.Concat([]string{"sync", "--permissions", "--server", s.URL, "--data", filepath.Join(s.shop.Dir, folder)}, s.source, more)
}

func (s *spur) tryOnce(more ...string) harness.Output {
	out := harness.Run(s.t, s.AdminToken, s.syncArgs("sync", append(more, "--once")...)...)
	secret, _ := os.ReadFile(filepath.Join(s.shop.Dir, "host-token"))
	require.NotContains(s.t, out.Stderr, string(secret))
	return out
}

func (s *spur) once(more ...string) string {
	s.t.Helper()
	out := s.tryOnce(more...)
	require.Zero(s.t, out.ExitCode, out.Stderr)
	return out.Stderr
}

// failsOnce requires a run that fails and renews nothing, and returns its log.
func (s *spur) failsOnce() string {
	s.t.Helper()
	before := s.lease().CopiedAt
	out := s.tryOnce()
	require.Equal(s.t, 2, out.ExitCode, out.Stderr)
	require.Equal(s.t, before, s.lease().CopiedAt, "the lease is renewed: %s", out.Stderr)
	return out.Stderr
}

func (s *spur) lease() api.Lease {
	now, err := s.admin.Permissions(s.t.Context())
	require.NoError(s.t, err)
	return now.Lease
}

func (s *spur) tokenOf(id int64) string {
	token, err := s.admin.CreateToken(s.t.Context(), api.TokenRequest{User: fmt.Sprint("host:", id)})
	require.NoError(s.t, err)
	return token.Token
}

// search returns the sorted repositories in a page, and the next page's cursor. Someone who is off the roster finds none.
func (s *spur) search(token string, request api.SearchRequest) (repos []string, cursor string) {
	s.t.Helper()
	request.Query, request.MaxLocations, request.TimeoutMS = everyReadme, 1000, 10_000
	answer, err := s.as(token).Search(s.t.Context(), request)
	if api.HasCode(err, api.CodeUnauthenticated) {
		return nil, ""
	}
	require.NoError(s.t, err)
	for _, result := range answer.Results {
		for _, location := range result.Locations {
			repos = append(repos, location.Repo)
		}
	}
	slices.Sort(repos)
	return repos, answer.Cursor
}

func (s *spur) found(token string) []string {
	s.t.Helper()
	repos, _ := s.search(token, api.SearchRequest{Limit: 1000})
	return repos
}

func (s *spur) awaitFound(token string, want ...string) {
	s.t.Helper()
	harness.Eventually(s.t, fmt.Sprint("a user who finds ", want), func(context.Context) error {
		if got := s.found(token); !slices.Equal(got, want) {
			return fmt.Errorf("they find %v", got)
		}
		return nil
	})
}

// refusal returns the error of a search, or nil.
func (s *spur) refusal(token string) error {
	_, err := s.as(token).Search(s.t.Context(), api.SearchRequest{Query: everyReadme})
	return err
}

// requireReads checks every way of reading. all and want are sorted.
func (s *spur) requireReads(token string, all, want []string, who string) {
	s.t.Helper()
	ctx, c := s.t.Context(), s.as(token)
	require.Equal(s.t, want, s.found(token), "search, by %s", who)
	isRefused := s.refusal(token) != nil
	check := func(way string, got []string, err error) {
		s.t.Helper()
		require.Equal(s.t, isRefused, err != nil, "%s, by %s: %v", way, who, err)
		slices.Sort(got)
		require.Equal(s.t, want, got, "%s, by %s", way, who)
	}
	var exported, counted, opened, listed []string
	_, err := c.Export(ctx, everyReadme, func(file *api.ExportFile) error {
		exported = append(exported, file.Repo)
		return nil
	})
	check("export", exported, err)

	count, err := c.Count(ctx, api.CountRequest{Query: everyReadme, By: "repo", TimeoutMS: 10_000})
	if err == nil {
		for _, group := range count.Groups {
			counted = append(counted, group.Name)
		}
	}
	check("count", counted, err)

	page, err := c.ReadablePage(ctx, "", "", 0)
	if err == nil {
		for _, repo := range page.Repos {
			listed = append(listed, repo.Name)
		}
	}
	check("the list", listed, err)

	for _, repo := range all {
		text, err := c.File(ctx, repo, readme, "")
		require.True(s.t, err == nil || isRefused || api.HasCode(err, api.CodeNotFound), err)
		if err == nil {
			opened = append(opened, repo)
			require.NoError(s.t, text.Close())
		}
	}
	require.Equal(s.t, want, opened, "files, by %s", who)

	byAgent, err := s.foundByAgent(token)
	check("MCP", byAgent, err)
}

type bearer string

func (token bearer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+string(token))
	return http.DefaultTransport.RoundTrip(r)
}

var repoInTool = regexp.MustCompile(`repo=(\S+)`)

func (s *spur) foundByAgent(token string) ([]string, error) {
	transport := &mcp.StreamableClientTransport{Endpoint: s.URL + "/mcp", HTTPClient: &http.Client{Transport: bearer(token)}, MaxRetries: -1}
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(s.t.Context(), transport, nil)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	result, err := session.CallTool(s.t.Context(), &mcp.CallToolParams{Name: "search", Arguments: map[string]any{"query": everyReadme, "limit": 50}})
	if err != nil {
		return nil, err
	}
	text := result.Content[0].(*mcp.TextContent).Text
	if result.IsError {
		return nil, fmt.Errorf("the tool says %s", text)
	}
	repos := map[string]bool{}
	for _, match := range repoInTool.FindAllStringSubmatch(text, -1) {
		repos[strings.TrimRight(match[1], ",")] = true
	}
	return slices.Sorted(maps.Keys(repos)), nil
}

// versions returns that of each repository's settings and of each team.
func (s *spur) versions() map[string]string {
	all := map[string]string{}
	for repo, err := range s.admin.Repos(s.t.Context()) {
		require.NoError(s.t, err)
		all[repo.Name] = repo.Version
	}
	for name, err := range s.admin.Teams(s.t.Context()) {
		require.NoError(s.t, err)
		team, err := s.admin.Team(s.t.Context(), name)
		require.NoError(s.t, err)
		all["team "+name] = team.Version
	}
	// It notes the tokens that the test makes for disabled accounts, and reads nothing.
	delete(all, "team host/site/absent")
	return all
}
