//go:build integration

package upgrade_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/test/harness"
)

// pickyBucket is an S3 server that takes none of the log's entries until it is told to.
type pickyBucket struct {
	url                      string
	takesEntries, hasRefused atomic.Bool
}

// newPickyBucket moves a folder's objects into the bucket "spur".
func newPickyBucket(t *testing.T, folder string) *pickyBucket {
	backend := s3mem.New()
	require.NoError(t, backend.CreateBucket("spur"))
	bucket, s3 := &pickyBucket{}, gofakes3.New(backend).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, holdsEntries := archive.Parse(path.Base(r.URL.Path))
		if holdsEntries && r.Method == http.MethodPut && !bucket.takesEntries.Load() {
			bucket.hasRefused.Store(true)
			http.Error(w, "full", http.StatusInsufficientStorage)
			return
		}
		s3.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	bucket.url = server.URL

	store, err := objstore.OpenS3(objstore.S3Config{Bucket: "spur", Endpoints: []string{server.URL}, AccessKey: "test", SecretKey: "test"})
	require.NoError(t, err)
	for file := range harness.Files(folder) {
		data, err := os.ReadFile(file)
		require.NoError(t, err)
		require.NoError(t, store.PutAs(t.Context(), filepath.Base(file), data))
	}
	require.NoError(t, os.RemoveAll(folder))
	return bucket
}

func setStore(t *testing.T, c *harness.Cluster, store string) {
	file := filepath.Join(c.Dir, "up.json")
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	text = bytes.Replace(text, []byte(`"store":""`), fmt.Appendf(nil, `"store":%q`, store), 1)
	require.NoError(t, os.WriteFile(file, text, 0o600))
}

// The first release kept no archive, so its store has none when it is first marked.
func TestAnUpgradeThatIsKilledBeforeAnythingIsArchivedGoesOn(t *testing.T) {
	t.Parallel()
	c := unpack(t, released[0], nil)
	bucket := newPickyBucket(t, filepath.Join(c.Dir, "objects"))
	c.Env = []string{"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test"}
	setStore(t, c, "s3://spur")
	c.Start("--s3-endpoints", bucket.url)
	harness.Eventually(t, "the leader to begin the archive", func(context.Context) error {
		if !bucket.hasRefused.Load() {
			return errors.New("it hasn't")
		}
		return nil
	})
	require.NoError(t, c.Admin.PutTeam(t.Context(), "later", "ada")) // By this entry, the log names the marker.
	c.Crash()

	bucket.takesEntries.Store(true)
	c.Start()
	push(t, c, "acme/next", "", "n1")
	awaitUpgrade(t, c)
	check(t, c)
}
