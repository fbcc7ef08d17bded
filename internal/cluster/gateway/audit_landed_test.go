package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/audit"
	"github.com/spur-search/spur/internal/wire"
)

// leftDuringWait ends a request as it begins to wait for its push, if its context has a function for that.
type leftDuringWait struct{ Catalog }

type leaveKey struct{}

func (l leftDuringWait) AwaitPush(ctx context.Context, req *wire.AwaitPushRequest) (*wire.Empty, error) {
	if leave, leaves := ctx.Value(leaveKey{}).(context.CancelFunc); leaves {
		leave()
		return nil, context.Canceled
	}
	return l.Catalog.AwaitPush(ctx, req)
}

func TestATakeOverWhoseClientLeavesIsAuditedAsLanded(t *testing.T) {
	c := startAudited(t, func(cfg *Config) { cfg.Catalog = leftDuringWait{cfg.Catalog} })
	ctx, leave := context.WithCancel(t.Context())
	ctx = context.WithValue(ctx, leaveKey{}, leave)
	body := `{"repo": "o/r", "commit": "c2", "full": true, "files": 0, "take_over": true, "source": "another"}` + "\n"
	req := httptest.NewRequestWithContext(ctx, http.MethodPost, c.url+"/api/v1/push?wait=true", strings.NewReader(body))
	req.Header.Set("Authorization", "Bearer "+root)
	c.server.ServeHTTP(httptest.NewRecorder(), req)
	require.Regexp(t, `"action":"take_over","status":503,.*"landed":true`, c.text())
}

// leftDuringWrite ends a request once its command has landed, and before it hears so, if its context has a function for that.
type leftDuringWrite struct{ Catalog }

func (l leftDuringWrite) Submit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	result, err := l.Catalog.Submit(ctx, cmd)
	if leave, leaves := ctx.Value(leaveKey{}).(context.CancelFunc); leaves {
		leave()
		return nil, context.Canceled
	}
	return result, err
}

func TestAChangeWithNoKnownOutcomeIsAuditedAsOneThatMayHaveLanded(t *testing.T) {
	c := startAudited(t, func(cfg *Config) { cfg.Catalog = leftDuringWrite{cfg.Catalog} })
	patchAndLeave := func(body string) {
		ctx, leave := context.WithCancel(t.Context())
		ctx = context.WithValue(ctx, leaveKey{}, leave)
		req := httptest.NewRequestWithContext(ctx, http.MethodPatch, c.url+"/api/v1/repos/o/r", strings.NewReader(body))
		req.Header.Set("Authorization", "Bearer "+root)
		c.server.ServeHTTP(httptest.NewRecorder(), req)
	}
	c.refused(api.CodeNotFound, root, "PATCH repos/o/absent", `{"public": true}`)
	c.find(func(entry audit.Entry) bool { return entry.Status == http.StatusNotFound })
	require.NotContains(t, c.text(), "landed")

	patchAndLeave(`{"public": true}`)
	require.Regexp(t, `"status":503,.*"may_have_landed":true`, c.text())

	require.NoError(t, os.RemoveAll(filepath.Dir(c.path)))
	patchAndLeave(`{"public": false}`)
	require.Regexp(t, `a change is missing from the audit log.* name=o/r confirmed=false`, c.logs.String())
}
