package gateway

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/ingest"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/wire"
)

// interrupted is a catalog that lets a test act in the middle of one write, after its token was first checked.
type interrupted struct {
	Catalog
	act chan func()
}

func (i interrupted) interrupt() {
	select {
	case act := <-i.act:
		act()
	default:
	}
}

// GetRepo is a push's last call before it reads its files.
func (i interrupted) GetRepo(ctx context.Context, req *wire.GetRepoRequest) (*wire.GetRepoResponse, error) {
	defer i.interrupt()
	return i.Catalog.GetRepo(ctx, req)
}

func (i interrupted) Submit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	i.interrupt()
	return i.Catalog.Submit(ctx, cmd)
}

func TestAWriteIsJudgedByItsTokenWhenItLands(t *testing.T) {
	adminFile := filepath.Join(t.TempDir(), "admin-token")
	followFile := func(cfg *Config) { cfg.Admin = adminTokensIn(t, adminFile) }
	const push = `{"repo": "o/r", "commit": "late", "full": true, "files": 1}` + "\n" + `{"path": "a", "content": "a"}`
	act := make(chan func(), 1)
	c := startWithoutShards(t, followFile, func(cfg *Config) {
		cfg.Catalog = interrupted{cfg.Catalog, act}
		cfg.Ingester = ingest.New(ingest.Config{
			Catalog: cfg.Catalog, Blobs: cfg.Searcher, Store: cfg.Store, Trees: cfg.Trees, Recent: bundle.NewRecent(1 << 20),
		})
	})
	c.startNode()
	pusher := func() string {
		return as[api.Token](c, c.ok(root, "POST tokens", `{"user": "ci", "push": ["o"]}`)).Token
	}
	revoke := func() { c.ok(root, "DELETE tokens", `{"user": "ci"}`) }
	c.ok(root, "PUT repos/o/r", "")

	token := pusher()
	act <- revoke
	c.refused(api.CodeUnauthenticated, token, "POST push", push)

	token = pusher()
	act <- revoke
	c.refused(api.CodeUnauthenticated, token, "PATCH repos/o/r", `{"source": "late"}`)

	token = pusher()
	act <- func() { c.ok(root, "PATCH repos/o/r", `{"name": "other/r"}`) }
	c.refused(api.CodeForbidden, token, "POST push", push)
	c.ok(root, "PATCH repos/other/r", `{"name": "o/r"}`)

	act <- func() {
		require.NoError(t, os.WriteFile(adminFile, []byte("rotated"), 0o600))
		require.NoError(t, c.cfg.Admin.Reload())
	}
	c.refused(api.CodeUnauthenticated, root, "POST push", push)

	repo := as[api.Repo](c, c.ok("rotated", "GET repos/o/r", ""))
	require.Equal(t, []string{"", ""}, []string{repo.AcknowledgedCommit, repo.Source})
	require.Equal(t, http.StatusOK, c.call(token, "POST push", push).StatusCode)
}
