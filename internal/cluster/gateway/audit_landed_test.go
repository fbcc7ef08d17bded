package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
