package forge

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASecondaryRateLimitIsKnownByItsMessage(t *testing.T) {
	forbidden := &http.Response{StatusCode: http.StatusForbidden, Header: http.Header{}}
	delay, limited := rateLimit(forbidden, []byte(`{"message": "You have exceeded a secondary rate limit."}`))
	require.True(t, limited)
	require.Equal(t, defaultWait, delay)

	_, limited = rateLimit(forbidden, []byte(`{"message": "Resource not accessible"}`))
	require.False(t, limited)
}
