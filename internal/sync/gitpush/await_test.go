package gitpush

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/client"
)

func TestAWaitOutlastsAPushBetweenTwoOfOneCommit(t *testing.T) {
	var polls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		lag := 0
		if polls.Add(1) < 3 {
			lag = 3600
		}
		state := fmt.Sprintf(`"name": "o/r", "acknowledged_commit": "a", "indexed_commit": "a", "lag_seconds": %d`, lag)
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{%s, "refs": [{"ref": "refs/heads/dev", %s}]}`, state, state)
	}))
	defer server.Close()
	c, err := client.New(client.Config{Server: server.URL})
	require.NoError(t, err)

	require.NoError(t, await(t.Context(), c, "o/r", "a"))
	require.EqualValues(t, 3, polls.Swap(0))
	require.NoError(t, AwaitRefs(t.Context(), c, "o/r", Selecting(t, "*", "*")))
	require.EqualValues(t, 3, polls.Load())
}
