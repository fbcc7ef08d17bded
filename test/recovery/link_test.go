//go:build stress

package recovery_test

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestAUsedLinkStaysUsedAfterARecoveryWithALoss(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, append(small, "--snapshot-age", "2s")...)
	link := api.Token{Token: auth.LinkCode(c.AdminToken, time.Now())}
	signIn := func() error {
		_, err := c.Admin.As("").JSON(t.Context(), http.MethodPost, "/api/v1/session", link)
		return err
	}
	require.NoError(t, signIn())
	// For as long as a snapshot lasts, the log also remembers the sign-in itself.
	page, err := c.Admin.Search(t.Context(), contract.Search{Query: "needle"})
	require.NoError(t, err)
	harness.Eventually(t, "the snapshot to expire", func(ctx context.Context) error {
		_, err := c.Admin.Do(ctx, http.MethodGet, "/api/v1/count?q=needle&snapshot="+page.Snapshot, nil, nil)
		if contract.StatusOf(err) != http.StatusGone {
			return errors.New("it hasn't")
		}
		return nil
	})
	archived(t, filepath.Join(c.Dir, "objects"))
	c.Crash()
	lose(t, c.Dir, "etcd-*", "catalog-*")
	succeed(t, "recover", "--data", c.Dir, "--accept-loss")
	c.Start()
	err = signIn()
	require.Error(t, err, "the link has signed in again")
	require.Equal(t, http.StatusUnauthorized, contract.StatusOf(err), err)
}
