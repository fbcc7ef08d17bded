package gateway

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

// signIn returns what the page would then send, in the form that call takes.
func (c *cluster) signIn(token string) []string {
	answer := c.ok("", "POST session", `{"token": "`+token+`"}`)
	cookie := answer.Cookies()[0]
	require.True(c, cookie.HttpOnly && cookie.SameSite == http.SameSiteStrictMode)
	return []string{"Cookie", cookie.Name + "=" + cookie.Value, sessionParameter, answer.Header.Get("Spur-Session")}
}

func TestEveryRouteChecksItsCaller(t *testing.T) {
	c := start(t)
	user, adminCookie := c.token("u1"), c.signIn(root)
	c.ok(root, "PUT teams/o/r", "")
	for _, route := range routes {
		line := strings.NewReplacer("{name...}", "o/r", "{name}", "m0").Replace(route.pattern)
		if route.who == readers {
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
	c.refused(api.CodeUnauthenticated, strings.TrimPrefix(admin[1], cookieName+"="), "GET session", "")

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

func TestAdminTokensRotateWithoutARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tokens := adminTokens(t, "old\n")
		go tokens.Watch(t.Context(), slog.New(slog.DiscardHandler))
		seal := adminSeal(sha256.Sum256([]byte("old")), "secret")
		require.False(t, tokens.sealed(seal, "another secret"))
		for _, step := range []struct{ file, valid string }{{"# a note\n old \r\n\nnew", "old new"}, {"", "old new"}, {"new\n", "new"}} {
			require.NoError(t, os.WriteFile(tokens.path, []byte(step.file), 0o600))
			time.Sleep(reloadEvery)
			synctest.Wait()
			var valid []string
			for _, token := range []string{"old", "new", "", "# a note"} {
				if tokens.has(sha256.Sum256([]byte(token))) {
					valid = append(valid, token)
				}
			}
			require.Equal(t, strings.Fields(step.valid), valid)
			require.Equal(t, valid[0] == "old", tokens.sealed(seal, "secret"), "a session ends with its token")
		}
	})
}

func TestTheOnlyAdminTokenEndsOnceItIsTakenOutOfItsFile(t *testing.T) {
	for _, file := range []string{"# old\n", ""} {
		synctest.Test(t, func(t *testing.T) {
			tokens := adminTokens(t, "old\n")
			go tokens.Watch(t.Context(), slog.New(slog.DiscardHandler))
			require.NoError(t, os.WriteFile(tokens.path, []byte(file), 0o600))
			time.Sleep(2 * reloadEvery)
			synctest.Wait()
			require.False(t, tokens.has(hashToken("old")))
		})
	}
}

func TestJWTs(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	_, otherKey, _ := ed25519.GenerateKey(nil)
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"keys": [{"kty": "OKP", "crv": "Ed25519", "kid": "k", "x": %q}]}`, base64.RawURLEncoding.EncodeToString(public))
	}))
	defer host.Close()
	verifier, err := NewJWTVerifier(t.Context(), JWTConfig{KeysURL: host.URL, Issuer: "host", Audience: "spur", UserClaim: "sub"}, slog.New(slog.DiscardHandler))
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
	session := c.signIn(good)
	c.ok("", "GET repos/o/r", "", session...)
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

	_, err = NewJWTVerifier(t.Context(), JWTConfig{KeysURL: host.URL, Issuer: "host"}, nil)
	require.ErrorContains(t, err, "audience")
	require.False(t, private("http://keys.example/jwks"))
	require.True(t, private("https://keys.example/jwks"))
}
