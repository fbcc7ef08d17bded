package forge

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachHostIsLeftAloneForAsLongAsItAsks(t *testing.T) {
	for _, c := range []struct {
		status           int
		retryAfter, body string
		pause            time.Duration
	}{
		{429, "7", "", 7 * time.Second},
		{503, "Sat, 01 Jan 2000 00:00:30 GMT", "", 30 * time.Second},
		{429, "-5", "", time.Second},
		{429, "", "", defaultWait},
		{403, "", `{"message": "You have exceeded a secondary rate limit."}`, defaultWait},
		{403, "", `{"message": "Resource not accessible"}`, 0},
		{503, "", "", 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var limits Limits
			began := time.Now()
			require.Equal(t, c.pause > 0, limits.Note("busy", c.status, http.Header{"Retry-After": {c.retryAfter}}, []byte(c.body)))
			require.NoError(t, limits.Await(t.Context(), "other"))
			require.Zero(t, time.Since(began))
			require.NoError(t, limits.Await(t.Context(), "busy"))
			require.Equal(t, c.pause, time.Since(began), "%+v", c)
		})
	}
}
