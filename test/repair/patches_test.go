//go:build linux && stress

package repair

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/test/harness"
)

// patched is the history of o/r, whose every commit adds a file.
type patched struct {
	*cluster
	api     *client.Client
	commits []string
	path    string
}

func (c *cluster) withPatches() *patched {
	public, err := client.New(client.Config{Server: c.admin.URL, Token: c.AdminToken, RetryFor: time.Minute})
	require.NoError(c.t, err)
	require.NoError(c.t, public.PutRepo(c.t.Context(), "o/r", api.RepoSettings{History: api.HistoryReaders}))
	return &patched{cluster: c, api: public, path: "f"}
}

// rewrite keeps so many commits, and gives the branch 20 new ones. The history is then withheld.
func (p *patched) rewrite(kept int, seed string) {
	p.commits = p.commits[:kept]
	for i := range 20 {
		p.commits = append(p.commits, fmt.Sprint(seed, i))
	}
	p.pushFull("o/r", p.commits[len(p.commits)-1], nil)
}

// pushAfter pushes the history that follows so many commits.
func (p *patched) pushAfter(kept int, wait bool) error {
	all := append([]string{""}, p.commits...)
	header := api.PushHeader{Repo: "o/r:history", Commit: all[len(all)-1], Base: &all[kept], Files: 2 * (len(p.commits) - kept)}
	_, err := p.api.Push(p.t.Context(), client.Push{Header: header, Wait: wait, Lines: func(yield func(api.PushLine, error) bool) {
		for i := kept + 1; i < len(all); i++ {
			content := "@@ -0,0 +1 @@\n+needle " + all[i] + "\n"
			if !yield(api.PushLine{Commit: all[i], Parent: all[i-1], Date: time.Unix(1e9+int64(i), 0)}, nil) || !yield(api.PushLine{Path: p.path, Content: &content}, nil) {
				return
			}
		}
	}})
	return err
}

func (p *patched) replace(kept int, seed string) {
	p.rewrite(kept, seed)
	require.NoError(p.t, p.pushAfter(kept, true))
}

// requireCommits requires every commit's patch, newest first, or none if the answer is to have a reason.
func (p *patched) requireCommits(reasons ...string) {
	p.t.Helper()
	var page *api.SearchResponse
	p.Await("every shard to answer", func(ctx context.Context) (err error) {
		page, err = p.api.Search(ctx, api.SearchRequest{Query: "needle type:diff", Limit: 1000, TimeoutMS: 10_000})
		if err == nil && page.Shards.Missing > 0 {
			err = fmt.Errorf("%d shards are missing", page.Shards.Missing)
		}
		return err
	})
	require.ElementsMatch(p.t, reasons, page.PartialReasons)
	var found []string
	for _, result := range slices.Backward(page.Results) {
		found = append(found, result.Locations[0].Commit)
	}
	if len(reasons) > 0 {
		require.Empty(p.t, found)
		return
	}
	require.Equal(p.t, p.commits, found)
}

func (p *patched) requireVerified() {
	p.AwaitHealthy()
	verified := p.spur("verify")
	require.Zero(p.t, verified.ExitCode, "%+v", verified)
}

func TestAHistoryOutlastsASplitAndARestore(t *testing.T) {
	c := start(t, 1, 1, often)
	p := c.withPatches()
	p.replace(0, "a")
	c.splitFirst()
	p.replace(10, "b")
	p.requireCommits()
	harness.AwaitGrown(t, c.admin)
	p.rewrite(15, "c")
	backup := filepath.Join(t.TempDir(), "backup")
	c.settleCheckpoints()
	c.succeed("backup", "--to", backup)
	c.restore(backup)
	p.requireCommits(api.ReasonHistory)
	require.NoError(t, p.pushAfter(15, true))
	p.requireCommits()
	p.requireVerified()
}

func TestALostShardCostsAHistoryOnlyIfItsPatchesAreGone(t *testing.T) {
	t.Parallel()
	for ending, isLost := range map[string]bool{".seg": true, ".loc": false} {
		t.Run("*"+ending, func(t *testing.T) {
			c := start(t, 1, 1, often)
			p := c.withPatches()
			p.replace(0, "a")
			c.settleCheckpoints()
			c.flip(c.copies(c.firstShardFiles(ending)...)...)
			c.wipe(c.Members(harness.Shard)...)
			if isLost {
				p.requireCommits(api.ReasonDamaged)
				repo, err := p.api.Repo(t.Context(), "o/r")
				require.NoError(t, err)
				require.Equal(t, []any{"", true}, []any{*repo.HistoryCommit, repo.HistoryWithheld})
				require.True(t, api.HasCode(p.pushAfter(20, false), api.CodeBaseMismatch))
				require.NoError(t, p.pushAfter(0, true))
			}
			p.requireCommits()
			p.replace(5, "b")
			p.requireCommits()
			p.requireVerified()
		})
	}
}

func TestARefillOfAHistoryKeepsItsEndAndItsWithholding(t *testing.T) {
	c := start(t, 1, 1)
	p := c.withPatches()
	p.replace(0, "a")
	c.kill(harness.Shard)
	// Its patches' content is stored already, at another path. So the lost push can be made again.
	p.commits, p.path = p.commits[:3], "g"
	p.pushFull("o/r", "a2", nil)
	c.remove(c.made("bundle", func() { require.NoError(t, p.pushAfter(0, false)) })...)
	p.rewrite(3, "b")
	c.restart(harness.Gateway)
	c.StartAll()
	c.awaitLog("pushed a damaged repository again", c.Members(harness.Gateway)...)
	c.Await("the history to be healed", func(context.Context) error { return none(c.search(c.admin, "needle type:diff").Damaged) })
	p.requireCommits(api.ReasonHistory)
	require.NoError(t, p.pushAfter(3, true))
	p.requireCommits()
}

func TestAHistorysBadTreeIsRebuiltFromTheShards(t *testing.T) {
	c := start(t, 1, 1)
	p := c.withPatches()
	p.rewrite(0, "a")
	c.flip(c.made("tree", func() { require.NoError(t, p.pushAfter(0, true)) })...)
	c.restart(harness.Gateway)
	c.AwaitHealthy()
	p.rewrite(7, "b")
	c.Await("the tree to be rebuilt", func(context.Context) error { return p.pushAfter(7, true) })
	p.requireCommits()
}

func TestASumOfPatchesNeedsEveryShard(t *testing.T) {
	t.Parallel()
	c := launchOn(t, 1, 2, 1)
	p := c.withPatches()
	p.replace(0, "a")
	c.Members(harness.Shard)[0].Kill()
	once, err := client.New(client.Config{Server: c.admin.URL, Token: c.AdminToken, RetryFor: -1})
	require.NoError(t, err)
	_, trendErr := once.Count(t.Context(), api.CountRequest{Query: "needle", By: api.ByMonth})
	_, pastErr := once.Search(t.Context(), api.SearchRequest{Query: "needle rev:at.time(2030-01-01)"})
	require.True(t, api.HasCode(trendErr, api.CodeUnavailable), trendErr)
	require.True(t, api.HasCode(pastErr, api.CodeUnavailable), pastErr)
}
