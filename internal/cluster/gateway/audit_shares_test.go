package gateway

import (
	"net/http"
	"os"
	"strings"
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
