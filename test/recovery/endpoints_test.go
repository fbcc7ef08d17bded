//go:build stress

package recovery_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/knownbug"
)

// newEndpoints returns two URLs of a new s3://backup. Through the second, a listing of the archive is so slow that another endpoint's comes first.
func newEndpoints(t *testing.T) (quick, slow string) {
	backend := s3mem.New()
	require.NoError(t, backend.CreateBucket("backup"))
	bucket := gofakes3.New(backend).Server()
	serve := func(listingTime time.Duration) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if objstore.InArchive(r.URL.Query().Get("prefix")) {
				time.Sleep(listingTime)
			}
			bucket.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	return serve(0), serve(1500 * time.Millisecond)
}

func TestARestoreTakesTheNewestBackupThoughAnEndpointServesAnOldOne(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a restore takes the older backup of a stale endpoint")
	c, workshop := harness.Up(t, small...), harness.NewWorkshop(t)
	workshop.Env = []string{"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test"}
	pushAndBackUp := func(repo, endpoint string) {
		push(t, c.Admin, repo, "one")
		workshop.Spawn("backup", "backup", "--data", c.Dir, "--to", "s3://backup", "--to-s3-endpoints", endpoint).AwaitSuccess()
	}
	stale, _ := newEndpoints(t)
	current, currentButSlow := newEndpoints(t)
	pushAndBackUp("o/a", stale)
	pushAndBackUp("o/b", current)
	c.Crash()

	recovery := workshop.Spawn("recover", "recover", "--data", t.TempDir(), "--accept-loss",
		"--from", "s3://backup", "--from-s3-endpoints", stale+","+currentButSlow)
	recovery.AwaitSuccess()
	require.Contains(t, recovery.Output(), "Recovered 2 repositories")
	require.NotContains(t, recovery.Output(), "DAMAGED")
}
