//go:build integration

package upgrade_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

var bySymbol = contract.Search{Query: "symbol:NeedleShared", TimeoutMS: 10_000}

func TestEarlierReleasesFilesGainDefinitions(t *testing.T) {
	for name, lost := range map[string][]string{"whole": nil, "only etcd and objects": caches} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := open(t, "testdata/v1.zip", lost)
			awaitUpgrade(t, c)
			check(t, c)
		})
	}
}

// Meanwhile symbol: isn't refused, and either has all files or says that shards are missing.
func TestTheLastReleasesFilesAreIndexedAgain(t *testing.T) {
	for path, hasGlobal := range map[string]bool{"testdata/v2.zip": false, "testdata/v2-waiting.zip": true} {
		for name, lost := range map[string][]string{"whole": nil, "only etcd and objects": caches} {
			t.Run(filepath.Base(path)+"/"+name, func(t *testing.T) {
				t.Parallel()
				c := open(t, path, lost)
				harness.Eventually(t, "the upgrade to end", func(ctx context.Context) error {
					page, err := c.Admin.Search(ctx, contract.Search{Query: "symbol:settings", TimeoutMS: 10_000})
					require.NoError(t, err)
					require.True(t, !hasGlobal || len(page.Results) == 1 || page.Has(contract.ReasonMissing), "a whole answer lacks a definition")
					return upgraded(t, c)
				})
				awaitUpgrade(t, c)
				if hasGlobal {
					requireGlobal(t, c)
				}
			})
		}
	}
}

// This fails if the slots of definitions change and the segments' version doesn't.
func TestStoredDefinitionsOfVersion3AreFound(t *testing.T) {
	t.Parallel()
	c := open(t, "testdata/v3.zip", nil)
	awaitUpgrade(t, c)
	requireGlobal(t, c)
}

// requireGlobal looks for a kind of definition that no release before segments of version 3 found.
func requireGlobal(t *testing.T, c *harness.Cluster) {
	require.Equal(t, []string{"acme/closed@b1 app.py:1:settings = load()"}, find(t, c.Admin, "symbol:settings"))
}

// awaitDefinition searches until symbol: works. Till then it must say that shards are missing.
func awaitDefinition(t *testing.T, c *harness.Cluster) {
	harness.Eventually(t, "symbol: to work", func(ctx context.Context) error {
		page, err := c.Admin.Search(ctx, bySymbol)
		require.NoError(t, err)
		if page.Has(contract.ReasonMissing) {
			return errors.New("shards are missing")
		}
		require.Len(t, page.Results, 1)
		require.Equal(t, "lib/shared.go", page.Results[0].Locations[0].Path)
		require.True(t, page.Results[0].Lines[0].Definition)
		return nil
	})
}

// awaitUpgrade waits for symbol:, and checks today's ranking.
func awaitUpgrade(t *testing.T, c *harness.Cluster) {
	awaitDefinition(t, c)
	harness.Eventually(t, "the upgrade to end", func(context.Context) error { return upgraded(t, c) })
	page, err := c.Admin.Search(t.Context(), contract.Search{Query: "needle shared", TimeoutMS: 10_000})
	require.NoError(t, err)
	require.NotEmpty(t, page.Results)
	require.True(t, page.Results[0].Lines[0].Definition, "the joined name")
}

func upgraded(t *testing.T, c *harness.Cluster) error {
	status, err := c.Admin.Status(t.Context())
	require.NoError(t, err)
	if status.Reindexing {
		return errors.New("replicas are still indexing")
	}
	return nil
}
