package objstore_test

import (
	"bytes"
	"maps"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/objstore"
)

// inChunks answers with no length, and with whatever change makes of the body.
func inChunks(change func(body []byte) []byte) fault {
	return func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc) {
		recorded := httptest.NewRecorder()
		healthy(recorded, r)
		maps.Copy(w.Header(), recorded.Header())
		w.Header().Del("Content-Length")
		w.WriteHeader(recorded.Code)
		_ = http.NewResponseController(w).Flush()
		_, _ = w.Write(change(recorded.Body.Bytes()))
	}
}

func TestABodyWithNoLengthIsReadIfWholeAndIsNeverDamage(t *testing.T) {
	t.Parallel()
	const content = "0123456789"
	s := newFakeS3(t, 1)
	name := put(t, s.store, "c", []byte(content))
	for _, part := range []struct {
		offset, length int64
		want           string
	}{{0, -1, content}, {0, 10, content}, {0, 4, "0123"}, {3, 4, "3456"}, {6, -1, "6789"}} {
		s.hosts[0].fault.Store(new(inChunks(bytes.Clone)))
		got, err := s.store.Get(t.Context(), name, part.offset, part.length)
		require.NoError(t, err, part)
		require.Equal(t, part.want, string(got))

		s.hosts[0].fault.Store(new(inChunks(func(body []byte) []byte { return body[:len(body)/2] })))
		_, err = s.store.Get(t.Context(), name, part.offset, part.length)
		require.Error(t, err, part)
		require.False(t, objstore.IsDamage(err), "%v: %v", part, err)
	}
}
