package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestACountThatLacksShardsIsNotExact(t *testing.T) {
	c := start(t)
	c.push("c1", `{"path": "a", "content": "needle\n"}`)
	require.True(t, as[api.CountResponse](c, c.ok(root, "GET count?q=needle&timeout_ms=10000", "")).Exact)
	c.stopNode()
	counted := as[api.CountResponse](c, c.ok(root, "GET count?q=needle&by=repo", ""))
	require.Equal(t, []string{api.ReasonShardsMissing}, counted.PartialReasons)
	require.False(t, counted.Exact)
}
