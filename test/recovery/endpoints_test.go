//go:build stress

package recovery_test

import (
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

// newEndpoints returns so many URLs of one new s3://backup.
func newEndpoints(t *testing.T, count int) (urls []string) {
	backend := s3mem.New()
	require.NoError(t, backend.CreateBucket("backup"))
	bucket := gofakes3.New(backend).Server()
	for range count {
		server := httptest.NewServer(bucket)
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	return urls
}

func TestARestoreTakesTheNewestBackupThoughAnEndpointServesAnOldOne(t *testing.T) {
	t.Parallel()
	c, workshop := harness.Up(t, small...), harness.NewWorkshop(t)
	workshop.Env = []string{"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test"}
	pushAndBackUp := func(repo, endpoint string) {
		push(t, c.Admin, repo, "one")
		workshop.Spawn("backup", "backup", "--data", c.Dir, "--to", "s3://backup", "--to-s3-endpoints", endpoint).AwaitSuccess()
	}
	// A listing that asked any one endpoint would nearly always ask a stale one.
	stale, current := newEndpoints(t, 9), newEndpoints(t, 1)
	pushAndBackUp("o/a", stale[0])
	pushAndBackUp("o/b", current[0])
	c.Crash()

	recovery := workshop.Spawn("recover", "recover", "--data", t.TempDir(), "--accept-loss",
		"--from", "s3://backup", "--from-s3-endpoints", strings.Join(append(stale, current...), ","))
	recovery.AwaitSuccess()
	require.Contains(t, recovery.Output(), "Recovered 2 repositories")
	require.NotContains(t, recovery.Output(), "DAMAGED")
}
