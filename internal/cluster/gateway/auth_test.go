package gateway

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// signIn returns what the page would then send, in the form that call takes.
func (c *cluster) signIn(token string) []string { return c.signInWith(`{"token": "` + token + `"}`) }

func (c *cluster) signInWith(body string) []string {
	answer := c.ok("", "POST session", body)
	cookie := answer.Cookies()[0]
	require.True(c, cookie.HttpOnly && cookie.SameSite == http.SameSiteStrictMode)
	return []string{"Cookie", cookie.Name + "=" + cookie.Value, sessionParameter, answer.Header.Get("Spur-Session")}
}

// anotherGateway returns the same cluster behind a second gateway, whose configuration change edits.
func (c *cluster) anotherGateway(change func(*Config)) *cluster {
	other := &cluster{T: c.T, cfg: c.cfg}
	other.cfg.Metrics = prometheus.NewRegistry()
	change(&other.cfg)
	other.server = New(other.cfg)
	front := httptest.NewServer(other.server)
	c.Cleanup(front.Close)
	other.url = front.URL
	return other
}

// identityCounter counts the calls that check a token.
type identityCounter struct {
	Catalog
	calls *atomic.Int32
}

func (n identityCounter) Begin(ctx context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	if len(req.Credentials.GetTokenHash()) > 0 {
		n.calls.Add(1)
	}
	return n.Catalog.Begin(ctx, req)
}

func (n identityCounter) Identify(ctx context.Context, req *wire.IdentifyRequest) (*wire.IdentifyResponse, error) {
	n.calls.Add(1)
	return n.Catalog.Identify(ctx, req)
}

func TestOnlyATokensFirstRequestCostsACallOfItsOwnAndNotIfThatIsASearch(t *testing.T) {
	var calls atomic.Int32
	c := start(t, func(cfg *Config) { cfg.Catalog = identityCounter{cfg.Catalog, &calls} })
	for line, want := range map[string]int{"GET search?q=abc": 0, "GET count?q=abc": 2} {
		token := c.token("u1")
		session := c.signIn(token)
		calls.Store(0)
		for range 3 {
			c.ok(token, line, "")
			c.ok("", line, "", session...)
		}
		require.EqualValues(t, want, calls.Load(), line)
	}
}

// beginCounter counts a searcher's calls of Begin.
type beginCounter struct {
	searcher.Catalog
	calls atomic.Int32
}

func (n *beginCounter) Begin(_ context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	n.calls.Add(1)
	return &wire.BeginResponse{User: "ann", Cluster: &wire.Cluster{Shards: 1}, View: &wire.View{Query: req.Query}, Scoped: true}, nil
}

func TestATokensFirstSearchAsksTheCatalogOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog, queue := &beginCounter{}, admit.New()
		searches := searcher.New(searcher.Config{Catalog: catalog, Queue: queue})
		server := New(Config{Searcher: searches, Queue: queue, Admin: adminTokens(t), Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()})
		request, answer := httptest.NewRequest(http.MethodGet, "http://localhost/api/v1/search?q=word", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer new")
		server.ServeHTTP(answer, request)
		require.Equal(t, []int{http.StatusOK, 1}, []int{answer.Code, int(catalog.calls.Load())})
	})
}

func TestEveryRouteChecksItsCaller(t *testing.T) {
	c := start(t)
	user, adminCookie := c.token("u1"), c.signIn(root)
	c.ok(root, "PUT teams/o/r", "")
	for _, route := range new(Server).routes() {
		line := strings.NewReplacer("{name...}", "o/r", "{name}", "m0").Replace(route.pattern)
		if route.who == readers || route.who == visitors {
			query := map[string]string{"search": "?q=a", "export": "?q=a", "count": "?q=a", "file": "?repo=o/r&path=a", "tree": "?repo=o/r"}
			c.refused(api.CodeUnauthenticated, "wrong", line+query[line[strings.LastIndex(line, "/")+1:]], `{"query": "a"}`)
		}
		if route.who >= adminReader {
			require.NotEmpty(t, c.refused(api.CodeUnauthenticated, "", line, "").Header.Get("WWW-Authenticate"))
			c.refused(api.CodeUnauthenticated, "wrong", line, "")
			c.refused(api.CodeForbidden, user, line, "")
		}
		switch route.who {
		case adminReader:
			c.ok("", line, "", adminCookie...)
		case adminToken:
			c.refused(api.CodeForbidden, "", line, "", adminCookie...)
		}
	}
	c.refused(api.CodeUnauthenticated, "", "GET session", "", "Authorization", "Basic "+root)
	c.refused(api.CodeUnauthenticated, "", "GET session", "", "Authorization", "Bearer")
}

func TestTokensEnd(t *testing.T) {
	tier.Integration(t)
	c := start(t)
	first, second, other := c.token("u1"), c.token("u1"), c.token("u2")
	c.ok(root, "DELETE tokens", `{"token": "`+first+`"}`)
	c.refused(api.CodeUnauthenticated, first, "GET search?q=abc", "")
	c.ok(second, "GET search?q=abc", "")
	c.ok(root, "DELETE tokens", `{"user": "u1"}`)
	c.refused(api.CodeUnauthenticated, second, "GET search?q=abc", "")
	require.Equal(t, api.Session{User: "u2"}, as[api.Session](c, c.ok(other, "GET session", "")))

	brief := as[api.Token](c, c.ok(root, "POST tokens", `{"user": "u3", "ttl_seconds": 1}`)).Token
	c.eventually(func() bool { return c.call(brief, "GET session", "").StatusCode == http.StatusUnauthorized })
}

func TestSessions(t *testing.T) {
	c := start(t)
	c.refused(api.CodeUnauthenticated, "", "POST session", `{"token": "wrong"}`)
	c.refused(api.CodeUnauthenticated, "", "POST session", `{}`)
	require.Equal(t, api.Session{}, as[api.Session](c, c.ok("", "GET session", "")))

	admin := c.signIn(root)
	require.NotContains(t, admin[1], root)
	require.Equal(t, api.Session{Admin: true}, as[api.Session](c, c.ok("", "GET session", "", admin...)))
	c.refused(api.CodeUnauthenticated, "", "GET session", "", "Cookie", strings.Replace(admin[1], "=", "=9", 1), sessionParameter, admin[3])
	c.refused(api.CodeUnauthenticated, strings.TrimPrefix(admin[1], auth.CookieName+"="), "GET session", "")

	token := c.token("u1")
	user := c.signIn(token)
	c.ok("", "POST search", `{"query": "abc"}`, append(user, "Sec-Fetch-Site", "same-origin")...)
	c.refused(api.CodeForbidden, "", "POST search", `{"query": "abc"}`, append(user, "Sec-Fetch-Site", "cross-site")...)
	c.refused(api.CodeForbidden, "", "POST session", `{"token": "`+token+`"}`, "Origin", "https://elsewhere.example")
	require.True(t, c.ok("", "POST session", `{"token": "`+token+`"}`, "X-Forwarded-Proto", "https").Cookies()[0].Secure)
	require.Negative(t, c.ok("", "DELETE session", "", user...).Cookies()[0].MaxAge)

	for _, revocation := range []string{`{"token": "TOKEN"}`, `{"user": "u1"}`} {
		token := c.token("u1")
		user := c.signIn(token)
		c.ok(root, "DELETE tokens", strings.Replace(revocation, "TOKEN", token, 1))
		require.Negative(t, c.refused(api.CodeUnauthenticated, "", "GET search?q=abc", "", user...).Cookies()[0].MaxAge)
	}
}

func TestJWTs(t *testing.T) {
	tier.Integration(t)
	public, key, _ := ed25519.GenerateKey(nil)
	_, otherKey, _ := ed25519.GenerateKey(nil)
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"keys": [{"kty": "OKP", "crv": "Ed25519", "kid": "k", "x": %q}]}`, base64.RawURLEncoding.EncodeToString(public))
	}))
	defer host.Close()
	verifier, err := auth.NewJWTVerifier(t.Context(), auth.JWTConfig{KeysURL: host.URL, Issuer: "host", Audience: "spur", UserClaim: "sub"}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	c := start(t, func(cfg *Config) { cfg.JWT = verifier })
	sign := func(method jwt.SigningMethod, key any, changes jwt.MapClaims) string {
		claims := jwt.MapClaims{"iss": "host", "aud": "spur", "sub": "u1", "exp": time.Now().Add(time.Hour).Unix()}
		maps.Copy(claims, changes)
		token := jwt.NewWithClaims(method, claims)
		token.Header["kid"] = "k"
		signed, err := token.SignedString(key)
		require.NoError(t, err)
		return signed
	}

	good := sign(jwt.SigningMethodEdDSA, key, nil)
	c.ok(root, "PUT repos/o/r", `{"readers": ["user:u1"]}`)
	c.ok(good, "GET repos/o/r", "")
	watch, getFeed := c.addWatch(good)
	require.Equal(t, time.Hour, watch.FeedExpires.Sub(watch.Created).Round(time.Hour), "a feed ends with its JWT")
	c.ok("", getFeed, "")
	session := c.signIn(good)
	c.ok("", "GET repos/o/r", "", session...)
	bySession, _ := c.addWatch("", session...)
	require.Equal(t, watch.FeedExpires, bySession.FeedExpires, "so does that of its session")
	c.addWatch(as[map[string]string](c, c.ok(root, "POST tokens", `{"user": "u1", "ttl_seconds": 7200}`))["token"])
	require.Equal(t, []string{watch.Feed, bySession.Feed, ""}, c.feedsShown(good))
	require.Equal(t, []string{watch.Feed, bySession.Feed, ""}, c.feedsShown("", session...))
	c.ok("", "DELETE session", "", session...)
	c.refused(api.CodeUnauthenticated, "", "GET repos/o/r", "", session...)
	numbered := sign(jwt.SigningMethodEdDSA, key, jwt.MapClaims{"sub": 12345678})
	require.Equal(t, api.Session{User: "12345678"}, as[api.Session](c, c.ok(numbered, "GET session", "")))
	c.refused(api.CodeForbidden, good, "DELETE repos/o/r", "")

	bad := []string{"a.b.c", sign(jwt.SigningMethodEdDSA, otherKey, nil), sign(jwt.SigningMethodHS256, []byte(public), nil),
		sign(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, nil)}
	for _, changes := range []jwt.MapClaims{{"iss": "other"}, {"aud": "other"}, {"sub": ""}, {"exp": nil}, {"exp": time.Now().Add(-time.Hour).Unix()}} {
		bad = append(bad, sign(jwt.SigningMethodEdDSA, key, changes))
	}
	for _, token := range bad {
		c.refused(api.CodeUnauthenticated, token, "GET repos/o/r", "")
	}

	_, err = auth.NewJWTVerifier(t.Context(), auth.JWTConfig{KeysURL: host.URL, Issuer: "host"}, nil)
	require.ErrorContains(t, err, "audience")
}
