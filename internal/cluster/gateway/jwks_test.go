package gateway

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
)

// keyHost serves a JWKS without a network, or fails while it is down.
type keyHost struct{ down atomic.Bool }

func (h *keyHost) RoundTrip(*http.Request) (*http.Response, error) {
	if h.down.Load() {
		return nil, errors.New("down")
	}
	body := `{"keys": [{"kty": "OKP", "crv": "Ed25519", "kid": "k", "x": "` + strings.Repeat("A", 43) + `"}]}`
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func TestKeysOutlastAShortOutageOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := &keyHost{}
		keys := followKeys(t.Context(), "https://keys.example", &http.Client{Transport: host}, slog.New(slog.DiscardHandler))
		findAfter := func(pause time.Duration) error {
			time.Sleep(pause)
			_, err := keys.find(t.Context(), &jwt.Token{Header: map[string]any{"kid": "k", "alg": "EdDSA"}})
			return err
		}
		host.down.Store(true)
		require.NoError(t, findAfter(keysLife-time.Second))
		require.ErrorIs(t, findAfter(2*time.Second), errStaleKeys)
		host.down.Store(false)
		require.NoError(t, findAfter(unknownKeyEvery))
	})
}
