//go:build linux && stress

package repair

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// markVendored pushes commit 2, which names files of commit 1 by their ids and changes only their attributes.
func (c *cluster) markVendored(repo string, list []contract.File) (refusal error) {
	admin, err := client.New(client.Config{Server: c.admin.URL, Token: c.AdminToken})
	require.NoError(c.t, err)
	push := client.Push{Header: api.PushHeader{Repo: repo, Commit: "2", Base: new("1"), Files: len(list)}}
	push.Lines = func(yield func(api.PushLine, error) bool) {
		for _, file := range list {
			if !yield(api.PushLine{Path: file.Path, Blob: contract.BlobID(file.Content), Attributes: api.Attributes{Vendored: new(true)}}, nil) {
				return
			}
		}
	}
	c.Await("a push to be answered", func(ctx context.Context) error {
		_, refusal = admin.Push(ctx, push)
		if api.HasCode(refusal, api.CodeMissingBlobs) {
			return nil
		}
		return refusal
	})
	return refusal
}

// requireVendored waits for all of w, and requires that exactly the files of marked are vendored.
func (c *cluster) requireVendored(w, marked world) {
	c.t.Helper()
	c.Await("the new attributes", func(context.Context) error {
		if !slices.Equal(marked.locations(), locationsIn(c.search(c.admin, "content:needle is:vendored"))) {
			return errors.New("other files are vendored")
		}
		return nil
	})
	c.awaitFiles(w)
	c.requireAll(w)
}

func TestAttributesChangeByIDWhileEveryShardIsDown(t *testing.T) {
	c := start(t, 1, 2, often)
	w := world{"o/old": files("old", 2), "o/unseen": files("unseen", 2), "o/copy": files("shared", 2)}
	c.pushFull("o/old", "1", w["o/old"])
	c.pushFull("o/upstream", "1", w["o/copy"])
	var named []contract.File
	for _, file := range w["o/copy"] {
		named = append(named, contract.File{Path: file.Path, Blob: contract.BlobID(file.Content), Date: file.Date})
	}
	c.pushFull("o/copy", "1", named)
	require.NoError(t, c.admin.DeleteRepo(t.Context(), "o/upstream"))
	c.settleCheckpoints()

	c.kill(harness.Shard)
	c.pushFull("o/unseen", "1", w["o/unseen"])
	for repo, list := range w {
		require.NoError(t, c.markVendored(repo, list))
	}
	superseded := files("superseded", 2)
	c.pushFull("o/emptied", "1", superseded)
	require.NoError(t, c.markVendored("o/emptied", superseded))
	c.pushFull("o/emptied", "3", nil)
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireVendored(w, w)

	c.wipe(c.Members(harness.Shard)...)
	c.requireVendored(w, w)
	require.Zero(t, c.spur("verify").ExitCode)
}

func TestAChangeOfAttributesAfterALostPushHealsWithIt(t *testing.T) {
	c := start(t, 1, 1)
	w := c.fill()
	w["o/lost"] = files("lost", 2)
	c.kill(harness.Shard)
	lost := c.made("bundle", func() { c.pushFull("o/lost", "1", w["o/lost"]) })[0]
	require.NoError(t, c.markVendored("o/lost", w["o/lost"]))
	away := filepath.Join(c.Dir(), "away")
	require.NoError(t, os.Rename(lost, away))
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireAll(w, "o/lost")

	require.NoError(t, os.Rename(away, lost))
	c.requireVendored(w, world{"o/lost": w["o/lost"]})
}

func TestAChangeOfAttributesThatIsLostIsMadeAgain(t *testing.T) {
	c := start(t, 1, 1)
	w := c.fill()
	c.kill(harness.Shard)
	c.remove(c.made("bundle", func() { require.NoError(t, c.markVendored("o/both", w["o/both"])) })...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireVendored(w, world{"o/both": w["o/both"]})
}

func TestADamagedRepositoryIsAskedForTheContentThatItHasLost(t *testing.T) {
	c := start(t, 1, 1)
	w := c.fill()
	w["o/lost"] = files("lost", 2)
	c.kill(harness.Shard)
	c.remove(c.made("bundle", func() { c.pushFull("o/lost", "1", w["o/lost"]) })...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireAll(w, "o/lost")

	refusal := c.markVendored("o/lost", w["o/lost"])
	require.True(t, api.HasCode(refusal, api.CodeMissingBlobs), refusal)
}
