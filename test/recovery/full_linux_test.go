//go:build stress

package recovery_test

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

// Raising the quota takes a restart of each host, and writes resume only after the last.
func TestProcessesThatRestartWhileEtcdIsFullServeAgain(t *testing.T) {
	t.Parallel()
	f := newMovable(t)
	etcd, catalog := f.Members(harness.Etcd)[0], f.Members(harness.Catalog)[0]
	push(t, f.admin, "o/a", "kept")
	_, err := f.admin.JSON(t.Context(), http.MethodPut, "/api/v1/teams/o/team", map[string][]string{"members": {"ada"}})
	require.NoError(t, err)
	etcd.Stop()
	f.flags[harness.Etcd] = []string{"--etcd-quota-mib", "1"}
	etcd.Start()

	// Without the store nothing is trimmed, and removals may use the reserve.
	require.NoError(t, os.Rename(f.store, f.store+".away"))
	harness.Eventually(t, "etcd to be full", func(ctx context.Context) error {
		var strangers []string
		for range 1000 {
			strangers = append(strangers, strings.Repeat(rand.Text(), 8))
		}
		_, err := f.admin.JSON(ctx, http.MethodPatch, "/api/v1/teams/o/team", map[string][]string{"remove": strangers})
		if strings.Contains(catalog.Log(), "database space exceeded") {
			return nil
		}
		return errors.Join(errors.New("it isn't"), err)
	})
	require.NoError(t, os.Rename(f.store+".away", f.store))

	others := f.Members(harness.Catalog, harness.Gateway, harness.Shard)
	each(others, (*harness.Member).Kill)
	each(others, (*harness.Member).Start)
	harness.Eventually(t, "the gateway to be ready", f.admin.Ready)
	requireSees(t, f.admin, "o/a@kept")
}
