package harness

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"
)

const bucket = "spur"

// Store is an S3 server in the test's memory.
type Store struct {
	// Down makes it fail every request, and Full only those that would store something.
	Down, Full atomic.Bool

	// Rate, unless it is 0, is the bytes a second that it reads and writes in all. Requests then wait in one line, as at a busy disk.
	Rate atomic.Int64
	// Sent counts the bytes of its answers.
	Sent atomic.Int64

	line    sync.Mutex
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
			s.transfer(max(0, r.ContentLength))
			s3.ServeHTTP(&meteredWriter{ResponseWriter: w, store: s}, r)
		}
	}))
	// It would complain of every request that a killed process leaves unfinished.
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server.Start()
	t.Cleanup(server.Close)
	s.addr = server.Listener.Addr().String()
	return s
}

func (s *Store) transfer(bytes int64) {
	if rate := s.Rate.Load(); rate > 0 && bytes > 0 {
		s.line.Lock()
		defer s.line.Unlock()
		time.Sleep(time.Duration(bytes) * time.Second / time.Duration(rate))
	}
}

// meteredWriter takes the time for a whole answer before it begins.
type meteredWriter struct {
	http.ResponseWriter
	store *Store
	begun bool
}

func (w *meteredWriter) Write(data []byte) (int, error) {
	if length, err := strconv.ParseInt(w.Header().Get("Content-Length"), 10, 64); err == nil && !w.begun {
		w.store.Sent.Add(length)
		w.store.transfer(length)
	}
	w.begun = true
	return w.ResponseWriter.Write(data)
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
