// Package authtest has mocks of the providers at which users sign in. They follow the documents of GitHub Enterprise Server,
// GitLab and OpenID Connect, and refuse what those refuse.
package authtest

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"

	"github.com/spur-search/spur/internal/cluster/auth"
)

// The one client that a Host knows.
const (
	ClientID     = "spur-client"
	ClientSecret = "the-client-secret"
)

// AccessPrefix begins every access token, so that a test can look for one in a log.
const AccessPrefix = "host-access-"

var signingKey = sync.OnceValues(func() (*rsa.PrivateKey, error) { return rsa.GenerateKey(rand.Reader, 2048) })

// Host is a provider at which one user is signed in and agrees to everything. A test may change its fields between requests.
type Host struct {
	URL string
	// ID and Login are the user's.
	ID, Login string
	// Claims replace those of identity tokens, and Settings those of the discovery document.
	Claims, Settings map[string]any
	// Key signs identity tokens. The published key stays the first.
	Key *rsa.PrivateKey
	// OtherKeys are published beside it.
	OtherKeys []map[string]any
	// Instead, if set, answers every request.
	Instead http.HandlerFunc
	// Requests counts all that it has had.
	Requests atomic.Int32

	kind, redirect string
	mu             sync.Mutex
	// grants holds the request that each unused code was given for.
	grants map[string]url.Values
}

// NewHost starts a provider of a kind, for a Spur at publicURL.
func NewHost(t testing.TB, kind, publicURL string) *Host {
	key, err := signingKey()
	require.NoError(t, err)
	h := &Host{ID: "17", Login: "ada", Key: key, kind: kind, redirect: publicURL + auth.CallbackPath, grants: map[string]url.Values{}}
	mux := http.NewServeMux()
	if kind == auth.GitHub {
		mux.HandleFunc("GET /login/oauth/authorize", h.authorize)
		mux.HandleFunc("POST /login/oauth/access_token", h.gitHubToken)
		mux.HandleFunc("GET /api/v3/user", h.user)
	} else {
		mux.HandleFunc("GET /.well-known/openid-configuration", h.discovery)
		mux.HandleFunc("GET /oauth/authorize", h.authorize)
		mux.HandleFunc("POST /oauth/token", h.token)
		mux.HandleFunc("GET /oauth/userinfo", h.user)
		mux.HandleFunc("GET /oauth/discovery/keys", func(w http.ResponseWriter, _ *http.Request) {
			modulus := base64.RawURLEncoding.EncodeToString(key.N.Bytes())
			send(w, http.StatusOK, object{"keys": append([]object{{"kty": "RSA", "kid": "k", "use": "sig", "alg": "RS256", "e": "AQAB", "n": modulus}}, h.OtherKeys...)})
		})
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h.Requests.Add(1)
		if h.Instead != nil {
			h.Instead(w, r)
			return
		}
		mux.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	h.URL = server.URL
	return h
}

type object = map[string]any

func send(w http.ResponseWriter, status int, body object) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body)
}

func (h *Host) discovery(w http.ResponseWriter, _ *http.Request) {
	settings := object{
		"issuer": h.URL, "authorization_endpoint": h.URL + "/oauth/authorize", "token_endpoint": h.URL + "/oauth/token",
		"userinfo_endpoint": h.URL + "/oauth/userinfo", "jwks_uri": h.URL + "/oauth/discovery/keys",
		"id_token_signing_alg_values_supported": []string{"RS256"},
		"token_endpoint_auth_methods_supported": []string{"client_secret_basic", "client_secret_post"},
	}
	maps.Copy(settings, h.Settings)
	send(w, http.StatusOK, settings)
}

func (h *Host) authorize(w http.ResponseWriter, r *http.Request) {
	asked := r.URL.Query()
	if asked.Get("client_id") != ClientID || asked.Get("redirect_uri") != h.redirect || asked.Get("code_challenge_method") != "S256" {
		http.Error(w, "the client, the redirect or the challenge is wrong", http.StatusBadRequest)
		return
	}
	code := rand.Text()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.grants[code] = asked
	http.Redirect(w, r, h.redirect+"?"+url.Values{"code": {code}, "state": asked["state"]}.Encode(), http.StatusFound)
}

func isClient(r *http.Request) bool {
	id, secret, inHeader := r.BasicAuth()
	if !inHeader {
		id, secret = r.PostFormValue("client_id"), r.PostFormValue("client_secret")
	}
	return id == ClientID && secret == ClientSecret
}

// redeem uses a code up. It returns the request that the code was given for, or nil if this one doesn't fit that.
func (h *Host) redeem(r *http.Request) url.Values {
	h.mu.Lock()
	defer h.mu.Unlock()
	asked := h.grants[r.PostFormValue("code")]
	delete(h.grants, r.PostFormValue("code"))
	if r.PostFormValue("redirect_uri") != h.redirect || asked.Get("code_challenge") != oauth2.S256ChallengeFromVerifier(r.PostFormValue("code_verifier")) {
		return nil
	}
	return asked
}

// gitHubToken answers with a form, and with status 200 even if it refuses.
func (h *Host) gitHubToken(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/x-www-form-urlencoded")
	asked := h.redeem(r)
	switch {
	case !isClient(r):
		fmt.Fprint(w, "error=incorrect_client_credentials")
	case asked == nil:
		fmt.Fprint(w, "error=bad_verification_code")
	default:
		fmt.Fprint(w, "scope=&token_type=bearer&access_token="+AccessPrefix+rand.Text())
	}
}

func (h *Host) token(w http.ResponseWriter, r *http.Request) {
	asked := h.redeem(r)
	switch {
	case !isClient(r):
		send(w, http.StatusUnauthorized, object{"error": "invalid_client"})
	case asked == nil:
		send(w, http.StatusBadRequest, object{"error": "invalid_grant"})
	default:
		send(w, http.StatusOK, object{"access_token": AccessPrefix + rand.Text(), "token_type": "Bearer", "id_token": h.IdentityToken(asked.Get("nonce"))})
	}
}

// IdentityToken returns a JWT for the user. It has no name, as GitLab's has none for the scope openid.
func (h *Host) IdentityToken(nonce string) string {
	claims := jwt.MapClaims{"iss": h.URL, "aud": ClientID, "sub": h.ID, "nonce": nonce, "iat": time.Now().Unix(), "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(claims, h.Claims)
	token := jwt.NewWithClaims(jwt.SigningMethodRS256, claims)
	token.Header["kid"] = "k"
	signed, _ := token.SignedString(h.Key) // An empty token fails the test.
	return signed
}

func (h *Host) user(w http.ResponseWriter, r *http.Request) {
	switch {
	case !strings.HasPrefix(r.Header.Get("Authorization"), "Bearer "+AccessPrefix):
		send(w, http.StatusUnauthorized, object{"message": "Bad credentials"})
	case h.kind == auth.GitHub:
		send(w, http.StatusOK, object{"id": json.Number(h.ID), "login": h.Login})
	default:
		send(w, http.StatusOK, object{"sub": h.ID, "nickname": h.Login, "email": "boss@example.com"})
	}
}
