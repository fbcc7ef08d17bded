package mirror_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/mirror"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

func TestFetchesForAPassOfPermissionsLeaveTheReserveToRemovals(t *testing.T) {
	for name, fetch := range map[string]func(*group, *mirror.Mirror){
		"for a grant":    func(g *group, m *mirror.Mirror) { m.FetchForGrant(g.t.Context(), g.spur.Repo("o/r0")) },
		"after removals": func(_ *group, m *mirror.Mirror) { m.ReleaseHeld() },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, "")
			m := g.open()
			require.NoError(t, m.Once())
			host, repo := *g.serve.Load(), pushtest.Folder(t, g.host.Join("own"), nil)
			g.answerWith(func(rw http.ResponseWriter, r *http.Request) {
				rw.Header().Set("RateLimit-Limit", "1000")
				rw.Header().Set("RateLimit-Remaining", "50")
				rw.Header().Set("RateLimit-Reset", fmt.Sprint(time.Now().Add(time.Hour).Unix()))
				host.ServeHTTP(rw, r)
			})
			// The first fetch learns that only the reserve is left.
			var lookups []int
			for _, text := range []string{"2", "3"} {
				repo.Commit(files{"a": text})
				fetch(g, m)
				g.mu.Lock()
				lookups = append(lookups, g.lookups)
				g.mu.Unlock()
			}
			require.Equal(t, lookups[0], lookups[1])
			require.Contains(t, g.log(), "kept for removals")
		})
	}
}
