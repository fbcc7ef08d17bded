package objstore_test

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/objstore"
)

func TestAProxysOwnAnswerIsNeverTheStores(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusNotFound} {
		for contentType, page := range map[string]string{
			"text/html":        "<!DOCTYPE html><html><body>Sign in</body></html>",
			"application/json": `{"message": "no route"}`,
			"text/plain":       "",
		} {
			t.Run(fmt.Sprint(status, contentType), func(t *testing.T) {
				t.Parallel()
				s := newFakeS3(t, 1)
				object := put(t, s.store, "c", make([]byte, 1000))
				s.hosts[0].fault.Store(new(fault(func(w http.ResponseWriter, _ *http.Request, _ http.HandlerFunc) {
					w.Header().Set("Content-Type", contentType)
					w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
					w.WriteHeader(status)
					fmt.Fprint(w, page)
				})))
				ignore := func(string) error { return nil }
				require.ErrorContains(t, s.store.List(t.Context(), ignore), "proxy")
				require.ErrorContains(t, s.store.ListArchive(t.Context(), ignore), "proxy")
				require.ErrorContains(t, s.store.Delete(t.Context(), object), "proxy")
				for _, length := range []int64{-1, 0, 500} {
					_, err := s.store.Get(t.Context(), object, 0, length)
					require.ErrorContains(t, err, "proxy")
					require.False(t, objstore.IsDamage(err), err)
				}
			})
		}
	}
}

func TestAPutCarriesItsMD5ForObjectLock(t *testing.T) {
	t.Parallel()
	s := newFakeS3(t, 1)
	last := s.watch()
	put(t, s.store, "c", []byte("content"))
	sum := md5.Sum([]byte("content"))
	require.Equal(t, base64.StdEncoding.EncodeToString(sum[:]), last.Load().Header.Get("Content-MD5"))
}

func TestAnEncryptedBucketsThrottlingIsWaitedOut(t *testing.T) {
	// More than the attempts that any other failure gets.
	const refusals = 5
	for method, refuse := range map[string]fault{
		http.MethodPut:  refusing(http.StatusBadRequest, "KMS.ThrottlingException"),
		http.MethodHead: refusing(http.StatusServiceUnavailable, "SlowDown"),
	} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			s := newFakeS3(t, 1)
			var seen atomic.Int32
			s.hosts[0].fault.Store(new(fault(func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc) {
				if r.Method == method && seen.Add(1) <= refusals {
					refuse(w, r, healthy)
					return
				}
				recorded := httptest.NewRecorder()
				healthy(recorded, r)
				maps.Copy(w.Header(), recorded.Header())
				w.Header().Set("ETag", `"opaque"`)
				w.WriteHeader(recorded.Code)
			})))
			put(t, s.store, "c", []byte("content"))
			require.Greater(t, seen.Load(), int32(refusals))
		})
	}
}
