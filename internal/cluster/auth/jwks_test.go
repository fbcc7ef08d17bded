package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
)

// keyHost serves a JWKS without a network, or fails while it is down.
type keyHost struct {
	down atomic.Bool
	body atomic.Value
}

// keyOf returns the same key for the same letter.
func keyOf(letter string) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed([]byte(strings.Repeat(letter, ed25519.SeedSize)))
}

func jwkOf(letter, fields string) string {
	public := base64.RawURLEncoding.EncodeToString(keyOf(letter).Public().(ed25519.PublicKey))
	return `{"kty": "OKP", "crv": "Ed25519", "kid": "k", "x": "` + public + `"` + fields + `}`
}

// keyWith returns a JWKS of one key, which has these further fields.
func keyWith(fields string) string { return `{"keys": [` + jwkOf("a", fields) + `]}` }

// checkSignedBy checks a JWT that a letter's key has signed. id may be empty.
func checkSignedBy(t *testing.T, keys *keySet, letter, id string) error {
	token := jwt.New(jwt.SigningMethodEdDSA)
	if id != "" {
		token.Header["kid"] = id
	}
	signed, err := token.SignedString(keyOf(letter))
	require.NoError(t, err)
	_, err = keys.parse(t.Context(), jwt.NewParser(), signed)
	return err
}

func (h *keyHost) RoundTrip(*http.Request) (*http.Response, error) {
	if h.down.Load() {
		return nil, errors.New("down")
	}
	body, _ := h.body.Load().(string)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func TestKeysOutlastAShortOutageOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := &keyHost{}
		host.body.Store(keyWith(""))
		keys := followKeys(t.Context(), "https://keys.example", &http.Client{Transport: host}, slog.New(slog.DiscardHandler))
		findAfter := func(pause time.Duration) error {
			time.Sleep(pause)
			return checkSignedBy(t, keys, "a", "k")
		}
		host.down.Store(true)
		require.NoError(t, findAfter(keysLife-time.Second))
		require.ErrorIs(t, findAfter(2*time.Second), errStaleKeys)
		host.down.Store(false)
		require.NoError(t, findAfter(unknownKeyEvery))
	})
}

func TestWhichAnswersWithdrawAKey(t *testing.T) {
	for answer, kept := range map[string]bool{
		`{}`: true, `null`: true, `{"keys": null}`: true, `{"message": "down for maintenance"}`: true, `<html>`: true,
		keyWith(`, "use": "sig", "key_ops": ["verify"]`):                        true,
		keyWith(`, "x5t": "QUJDRA", "x5t#S256": "QUJDRA", "x5c": ["QUJDRA=="]`): true,
		`{"keys": []}`: false, keyWith(`, "use": "enc"`): false, keyWith(`, "key_ops": ["encrypt"]`): false,
	} {
		synctest.Test(t, func(t *testing.T) {
			host := &keyHost{}
			host.body.Store(keyWith(""))
			keys := followKeys(t.Context(), "https://keys.example", &http.Client{Transport: host}, slog.New(slog.DiscardHandler))
			fingerprints := slices.Collect(maps.Keys(keys.fresh().byFingerprint))
			host.body.Store(answer)
			time.Sleep(keysEvery + time.Second)
			err := checkSignedBy(t, keys, "a", "k")
			require.Equal(t, kept, err == nil, answer)
			held, err := keys.holds(t.Context(), fingerprints[0])
			require.NoError(t, err)
			require.Equal(t, kept, held, answer)
		})
	}
}

func TestKeysComeOnlyFromWhereNoOneCanChangeThem(t *testing.T) {
	require.False(t, private("http://keys.example/jwks"))
	require.True(t, private("https://keys.example/jwks"))
}

func TestANewKeyWorksAtOnceAndAWithdrawnOneStopsDespiteFailedFetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := &keyHost{}
		host.body.Store(`{"keys": []}`)
		keys := followKeys(t.Context(), "https://keys.example", &http.Client{Transport: host}, slog.New(slog.DiscardHandler))
		find := func() error {
			return checkSignedBy(t, keys, "a", "k")
		}
		require.Error(t, find())
		host.body.Store(keyWith(""))
		require.NoError(t, find())

		host.body.Store(`{"keys": []}`)
		host.down.Store(true)
		time.Sleep(3*time.Minute + time.Second)
		host.down.Store(false)
		time.Sleep(90 * time.Second)
		require.Error(t, find())
	})
}

func TestANewKeyUnderTheOldOnesIDWorksAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := &keyHost{}
		host.body.Store(keyWith(""))
		keys := followKeys(t.Context(), "https://keys.example", &http.Client{Transport: host}, slog.New(slog.DiscardHandler))
		public, private, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		host.body.Store(fmt.Sprintf(`{"keys": [{"kty": "OKP", "crv": "Ed25519", "kid": "k", "x": %q}]}`, base64.RawURLEncoding.EncodeToString(public)))
		token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"sub": "17", "exp": time.Now().Add(time.Hour).Unix()})
		token.Header["kid"] = "k"
		signed, err := token.SignedString(private)
		require.NoError(t, err)
		_, err = (&JWTVerifier{keys: keys, parser: jwt.NewParser(), userClaim: "sub"}).verify(t.Context(), signed)
		require.NoError(t, err)
	})
}

func TestNoPublishedKeysJWTIsCalledWrong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := &keyHost{}
		publish := func(keys ...string) { host.body.Store(`{"keys": [` + strings.Join(keys, ",") + `]}`) }
		publish()
		keys := followKeys(t.Context(), "https://keys.example", &http.Client{Transport: host}, slog.New(slog.DiscardHandler))
		publish(jwkOf("a", ""))
		require.NoError(t, checkSignedBy(t, keys, "a", ""), "the first key, and a JWT that names none")
		publish(jwkOf("b", `, "alg": "ES256"`), jwkOf("a", ""), jwkOf("b", ""), jwkOf("c", `, "alg": "ES256"`))
		require.NoError(t, checkSignedBy(t, keys, "b", "k"), "keys that share an id")
		require.ErrorIs(t, checkSignedBy(t, keys, "c", "k"), jwt.ErrTokenSignatureInvalid)
		require.ErrorIs(t, checkSignedBy(t, keys, "a", "other"), errUnknownKey)
		host.down.Store(true)
		require.ErrorIs(t, checkSignedBy(t, keys, "d", "k"), errStaleKeys)
	})
}
