package gateway

import (
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneCallerCannotFillTheAuditLogsDisk(t *testing.T) {
	const disk = 1 << 20
	for _, user := range []string{"eve", ""} {
		c := startAudited(t)
		c.server.cfg.Audit.FreeBytes = func() (int64, error) {
			text, _ := os.ReadFile(c.path) // It is absent just after a rotation.
			rotated, _ := os.ReadFile(c.path + ".1")
			return int64(disk - len(text) - len(rotated)), nil
		}
		flooder, other := "", c.token("u1")
		if user != "" {
			flooder = c.token(user)
		}
		long := `{"query": "` + strings.Repeat("q", 4000) + `"}`
		for {
			answer := c.call(flooder, "POST search", long)
			if strings.Contains(string(answer.body), "their share of the audit log") {
				require.Equal(t, http.StatusTooManyRequests, answer.StatusCode)
				break
			}
			require.Less(t, len(c.text()), disk/4)
			if answer.StatusCode == http.StatusOK {
				require.Contains(t, c.text(), `"`+answer.Header.Get("X-Request-Id")+`"`)
			}
		}
		require.Equal(t, "u1", c.entryOf(c.ok(other, "GET search?q=abc", "")).User)

		require.NoError(t, os.Rename(c.path, c.path+".1"))
		require.Equal(t, http.StatusTooManyRequests, c.call(flooder, "GET search?q=abc", "").StatusCode)
		require.NoError(t, os.Remove(c.path+".1"))
		c.ok(flooder, "GET search?q=abc", "")
	}
}

// takeShare leaves the audit log's disk few free bytes, and returns a token whose user has taken their share of those.
func takeShare(c audited, free *atomic.Int64) string {
	free.Store(1 << 17)
	c.server.cfg.Audit.FreeBytes = func() (int64, error) { return free.Load(), nil }
	token := c.token("ann")
	for range 10 {
		c.call(token, "POST search", `{"query": "`+strings.Repeat("q", 4000)+`"}`)
	}
	require.Contains(c, string(c.call(token, "GET search?q=abc", "").body), "their share of the audit log")
	return token
}

func TestAFullAuditDiskIsNotBlamedOnTheCaller(t *testing.T) {
	c, free := startAudited(t), &atomic.Int64{}
	token := takeShare(c, free)
	free.Store(0)
	require.NoError(t, os.Rename(c.path, c.path+".1"))
	require.NoError(t, os.Mkdir(c.path, 0o700))
	require.Equal(t, http.StatusServiceUnavailable, c.call(token, "GET search?q=abc", "").StatusCode)
	require.True(t, c.server.cfg.Audit.Failing())
	c.ok(token, "DELETE me/tokens", jsonOf(fields{"token": token}))
}

func TestRefusalsPastACallersShareGetFewLinesAndARevocationGetsOne(t *testing.T) {
	c := startAudited(t)
	token := takeShare(c, &atomic.Int64{})
	c.server.strangers.limiter.SetBurst(0)
	before := c.text()
	require.Equal(t, http.StatusForbidden, c.call(token, "DELETE tokens", `{"user": "bob"}`).StatusCode)
	revoked := c.ok(token, "DELETE me/tokens", jsonOf(fields{"token": token}))
	require.Equal(t, "revoke_tokens", c.entryOf(revoked).Action)
	require.Equal(t, 1, strings.Count(strings.TrimPrefix(c.text(), before), "\n"))
}

func TestARequestThatPassedTheDoorBeforeItsShareWasTakenGetsNoLine(t *testing.T) {
	c, looks := startAudited(t), &atomic.Int64{}
	token := takeShare(c, &atomic.Int64{})
	c.server.cfg.Audit.FreeBytes = func() (int64, error) {
		if looks.Add(1) == 1 {
			return 1 << 30, nil
		}
		return 1 << 17, nil
	}
	before := c.text()
	require.Equal(t, http.StatusTooManyRequests, c.call(token, "GET search?q=abc", "").StatusCode)
	require.Equal(t, before, c.text())
}
