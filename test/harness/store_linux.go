package harness

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"
)

const bucket = "spur"

// Store is an S3 server in the test's memory.
type Store struct {
	// Down makes it fail every request, and Full only those that would store something.
	Down, Full atomic.Bool

	backend *s3mem.Backend
	addr    string
}

func newStore(t testing.TB) *Store {
	s := &Store{backend: s3mem.New()}
	require.NoError(t, s.backend.CreateBucket(bucket))
	s3 := gofakes3.New(s.backend).Server()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case s.Down.Load():
			http.Error(w, "down", http.StatusServiceUnavailable)
		case s.Full.Load() && r.Method == http.MethodPut:
			http.Error(w, "full", http.StatusInsufficientStorage)
		default:
			s3.ServeHTTP(w, r)
		}
	}))
	// It would complain of every request that a killed process leaves unfinished.
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server.Start()
	t.Cleanup(server.Close)
	s.addr = server.Listener.Addr().String()
	return s
}

// Objects returns every object's bytes, by name.
func (s *Store) Objects(t testing.TB) map[string][]byte {
	list, err := s.backend.ListBucket(bucket, nil, gofakes3.ListBucketPage{})
	require.NoError(t, err)
	objects := map[string][]byte{}
	for _, entry := range list.Contents {
		if strings.HasSuffix(entry.Key, ".post") {
			continue // A delete leaves one by chance, and it holds nothing.
		}
		// It may have been deleted since the listing.
		if object, err := s.backend.GetObject(bucket, entry.Key, nil); err == nil {
			objects[entry.Key], err = io.ReadAll(object.Contents)
			require.NoError(t, err)
		}
	}
	return objects
}
