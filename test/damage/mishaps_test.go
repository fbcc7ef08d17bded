//go:build linux && stress

package damage

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/test/harness"
)

// These mishaps damage no byte. They come on top of damage, when the fewest copies are left.

// misplaceGateway runs the gateway on a fresh copy of the store, under the load, and leaves it to go back at its next start.
// The wipe that follows would lose any push that it had acknowledged.
func (c *campaign) misplaceGateway() {
	c.note("the gateway gets a copy of the store")
	gateway, usual := c.Members(harness.Gateway)[0], c.flags[harness.Gateway]
	gateway.Kill()
	c.flags[harness.Gateway] = slices.Concat(usual, []string{"--store", harness.CopyOfStore(c, c.store)})
	gateway.Start()
	c.flags[harness.Gateway] = usual
	c.Await("the gateway to refuse its store", func(ctx context.Context) error {
		now := clock()
		_, err := c.admin.Push(ctx, contract.Push{Repo: "misplaced/r", Commit: now, Full: true, Files: []contract.File{{Path: "now", Content: now}}})
		require.Error(c, err, "a push was acknowledged into the copy")
		if contract.StatusOf(err) == http.StatusServiceUnavailable && strings.Contains(err.Error(), "isn't the cluster's") {
			return nil
		}
		return err
	})
}

// requireRefusesOldLog puts back an old copy of etcd, with no word to anyone and no catalog's disk to show it.
func (c *campaign) requireRefusesOldLog(old string) {
	c.note("an old copy of etcd")
	c.KillAll()
	c.wipe(harness.Catalog)
	etcd, catalog := c.Members(harness.Etcd)[0], c.Members(harness.Catalog)[0]
	harness.ReplaceDir(c, etcd.Dir, old)
	said := len(catalog.Log())
	etcd.Start()
	catalog.Start()
	harness.Eventually(c, "the catalog to refuse", func(context.Context) error {
		if catalog.Running() || !strings.Contains(catalog.Log()[said:], "spur recover") {
			return errors.New("it hasn't")
		}
		return nil
	})
	catalog.Kill()
}

func (c *campaign) wipe(roles ...string) {
	for _, m := range c.Members(roles...) {
		require.NoError(c, os.RemoveAll(m.Dir))
	}
}

// holdBackNewestArchived takes the archive's last object out of the store until land is called, as if its write were still on its way.
func (c *campaign) holdBackNewestArchived() (land func()) {
	var newest string
	var last uint64
	for path := range harness.Files(c.store) {
		o, ok := archive.Parse(filepath.Base(path))
		if ok && o.Last > last {
			newest, last = path, o.Last
		}
	}
	held := filepath.Join(c.TempDir(), "held")
	require.NoError(c, os.Rename(newest, held))
	return func() { require.NoError(c, os.Rename(held, newest)) }
}
