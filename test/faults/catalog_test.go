//go:build linux && stress

package faults

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestACatalogWithAHoleInItsHistoryIsRestored(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(t *testing.T, db string){
		"the end of its manifest is bad": func(t *testing.T, db string) {
			path := lastOf(t, db, "MANIFEST-*")
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			data[len(data)-2] ^= 1
			require.NoError(t, os.WriteFile(path, data, 0o600))
		},
		"its manifest's marker is gone": func(t *testing.T, db string) {
			require.NoError(t, os.Remove(lastOf(t, db, "marker.manifest.*")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := t.Context()
			fleet := harness.NewFleet(t, oneOfEach)
			catalog, admin := fleet.Members(harness.Catalog)[0], fleet.Members(harness.Gateway)[0].Admin
			restart := func(between func()) {
				for i := range 30 { // enough to leave Pebble's buffer
					require.NoError(t, admin.PutTeam(ctx, "filler", fmt.Sprintf("%0250d", i), fmt.Sprintf("%0250d", -i)))
				}
				catalog.Kill()
				between()
				catalog.Start()
				fleet.AwaitHealthy()
			}
			require.NoError(t, admin.PutRepo(ctx, "o/r", contract.Settings{Public: true}))
			_, err := admin.Push(ctx, contract.Push{Repo: "o/r", Commit: "1", Full: true, Wait: true, Files: []contract.File{{Path: "f", Content: "needle\n"}}})
			require.NoError(t, err)
			token, err := admin.NewToken(ctx, "leaver", 3600)
			require.NoError(t, err)
			restart(func() {}) // Each start turns what was written into a table, and notes that in the manifest.

			require.NoError(t, admin.PutRepo(ctx, "o/r", contract.Settings{}))
			_, err = admin.JSON(ctx, http.MethodDelete, "/api/v1/tokens", map[string]string{"user": "leaver"})
			require.NoError(t, err)
			restart(func() {})
			restart(func() { spoil(t, filepath.Join(catalog.Dir, "db")) })

			_, err = admin.As("").Repo(ctx, "o/r", "")
			require.Equal(t, http.StatusNotFound, contract.StatusOf(err))
			_, err = admin.As(token).Search(ctx, contract.Search{Query: "needle"})
			require.Equal(t, http.StatusUnauthorized, contract.StatusOf(err))
			page, err := admin.Search(ctx, contract.Search{Query: "needle", TimeoutMS: 10_000})
			require.NoError(t, err)
			require.Len(t, page.Results, 1)
		})
	}
}

var oneOfEach = harness.Shape{
	Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 1, harness.Shard: 1},
	Shards:  2, Replicas: 1,
}

func lastOf(t *testing.T, dir, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(dir, pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths[len(paths)-1]
}

func TestAFirstPushIsReportedAsLagAfterEverythingRestarts(t *testing.T) {
	t.Parallel()
	fleet := harness.NewFleet(t, oneOfEach)
	admin := fleet.Members(harness.Gateway)[0].Admin
	fleet.Members(harness.Shard)[0].Pause()
	_, err := admin.Push(t.Context(), contract.Push{Repo: "o/new", Commit: "1", Full: true, Files: []contract.File{{Path: "f", Content: "needle\n"}}})
	require.NoError(t, err)
	fleet.KillAll()
	time.Sleep(11 * time.Second) // A push counts as lag after 10.
	for _, m := range fleet.Members(harness.Etcd, harness.Catalog, harness.Gateway) {
		m.Start()
	}
	var page *contract.Page
	fleet.Await("a search to be answered", func(ctx context.Context) (err error) {
		page, err = admin.Search(ctx, contract.Search{Query: "needle repo:o/new"})
		return err
	})
	require.Contains(t, page.Commits, "o/new")
	require.True(t, page.Lag.Repos == 1 || page.Has(contract.ReasonMissing), "%+v", page.Coverage)
}
