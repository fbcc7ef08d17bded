package gateway

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/auth/authtest"
	"github.com/spur-search/spur/test/tier"
)

// program is a registered OAuth client, whose user has signed in.
type program struct {
	*cluster
	session []string
	// params are those of both of its requests.
	params url.Values
}

func startProgram(t *testing.T, rules auth.ClientRules) program {
	c, _ := startWithProvider(t, auth.GitHub, func(cfg *Config) { cfg.Clients = rules })
	registered := c.call("", "POST /oauth/register", `{"client_name": "Agent", "logo_uri": "x", "redirect_uris": ["http://127.0.0.1/back", "https://agent.example/back"]}`)
	require.Equal(t, http.StatusCreated, registered.StatusCode)
	verifier := oauth2.GenerateVerifier()
	return program{c, c.signInAtProvider(), url.Values{
		"client_id": {as[fields](c, registered)["client_id"].(string)}, "redirect_uri": {"http://127.0.0.1:4321/back"}, "state": {"s&t"},
		"response_type": {"code"}, "code_challenge_method": {"S256"}, "code_challenge": {oauth2.S256ChallengeFromVerifier(verifier)},
		"grant_type": {"authorization_code"}, "code_verifier": {verifier}, "resource": {publicURL + "/mcp"},
	}}
}

// with returns the program with one parameter changed.
func (p program) with(name, value string) program {
	p.params = maps.Clone(p.params)
	p.params.Set(name, value)
	return p
}

func (p program) consentBody(allow bool) string {
	return jsonOf(api.ConsentRequest{Query: p.params.Encode(), Allow: allow})
}

// answer returns the parameters with which the user comes back.
func (p program) answer(allow bool) url.Values {
	back, err := url.Parse(as[api.Consent](p.cluster, p.ok("", "POST consent", p.consentBody(allow), p.session...)).URL)
	require.NoError(p, err)
	return back.Query()
}

func (p program) allowed() program { return p.with("code", p.answer(true).Get("code")) }

// redeem returns a token, or the name of an error.
func (p program) redeem() string {
	r := p.call("", "POST /oauth/token", p.params.Encode())
	if r.StatusCode == http.StatusBadRequest {
		return as[auth.OAuthError](p.cluster, r).Code
	}
	require.Equal(p, http.StatusOK, r.StatusCode, "%s", r.body)
	return as[fields](p.cluster, r)["access_token"].(string)
}

func TestAGrantedTokenWorksOnlyForItsResource(t *testing.T) {
	p := startProgram(t, auth.ClientRules{})
	p.ok(root, "PUT repos/o/r", `{"readers": ["user:host:17"]}`)
	p.push("c1", `{"path": "a", "content": "abc classified"}`)
	search := toolCallOf(1, `{"query": "abc"}`)
	for _, token := range []string{p.allowed().redeem(), p.with("resource", "").allowed().redeem()} {
		require.Contains(t, string(p.ok(token, "POST /mcp", search, mcpHeaders...).body), "classified")
		p.refused(api.CodeUnauthenticated, token, "GET search?q=abc", "")
		p.refused(api.CodeUnauthenticated, tokenPrefix+token[len(auth.MCPTokenPrefix):], "GET search?q=abc", "")
		p.refusedSignIn(api.CodeUnauthenticated, api.SignInRequest{Token: token})
		p.ok(token, "POST /mcp", search, mcpHeaders...)
		p.ok("", "DELETE me/tokens", `{"token": "`+token+`"}`, p.session...)
		for _, refused := range []string{token, ""} {
			challenge := p.refused(api.CodeUnauthenticated, refused, "POST /mcp", search, mcpHeaders...).Header.Get("WWW-Authenticate")
			require.Contains(t, challenge, `resource_metadata="`+publicURL+resourceMetadataPath+`"`)
		}
	}
	p.ok(p.with("resource", publicURL+"/").allowed().redeem(), "GET repos/o/r", "")
}

func TestAnAgentsTokenCanEndItselfAndNoOther(t *testing.T) {
	p := startProgram(t, auth.ClientRules{})
	own, other := p.allowed().redeem(), p.allowed().redeem()
	p.refused(api.CodeForbidden, own, "DELETE me/tokens", `{"token": "`+other+`"}`)
	p.ok(own, "DELETE me/tokens", `{"token": "`+own+`"}`)
	p.refused(api.CodeUnauthenticated, own, "POST /mcp", toolCallOf(1, `{"query": "abc"}`), mcpHeaders...)
}

func TestACodeGivesOneTokenAndOnlyToTheProgramThatAsked(t *testing.T) {
	p := startProgram(t, auth.ClientRules{})
	require.Equal(t, url.Values{"error": {"access_denied"}, "iss": {publicURL}, "state": {"s&t"}}, p.answer(false))
	given := p.allowed()
	for _, name := range []string{"code", "client_id", "redirect_uri", "code_verifier"} {
		require.Equal(t, "invalid_grant", given.with(name, "x"+given.params.Get(name)).redeem(), name)
		require.Equal(t, "invalid_grant", given.with(name, "").redeem(), name)
	}
	require.Equal(t, "invalid_grant", given.with("code", given.params.Get("client_id")).redeem())
	require.Equal(t, "invalid_target", given.with("resource", publicURL).redeem())
	require.Equal(t, "unsupported_grant_type", given.with("grant_type", "refresh_token").redeem())
	elsewhere := given
	elsewhere.cluster = p.anotherGateway(func(*Config) {})
	require.Contains(t, elsewhere.redeem(), auth.MCPTokenPrefix)
	require.Equal(t, "invalid_grant", given.redeem())

	given = p.allowed()
	p.ok(root, "DELETE tokens", `{"user": "host:17"}`)
	require.Equal(t, "invalid_grant", given.redeem())
}

func TestConsentNeedsTheUserAndASafeRedirect(t *testing.T) {
	p := startProgram(t, auth.ClientRules{})
	token := p.token("host:17")
	p.refused(api.CodeUnauthenticated, "", "POST consent", p.consentBody(true))
	p.refused(api.CodeForbidden, token, "POST consent", p.consentBody(true))
	p.refused(api.CodeForbidden, "", "POST consent", p.consentBody(true), p.signIn(token)...)
	p.refused(api.CodeForbidden, "", "POST consent", p.consentBody(true), append(p.session, "Sec-Fetch-Site", "cross-site")...)
	wrong := []program{p.with("code_challenge_method", "plain"), p.with("code_challenge", ""), p.with("response_type", "token"),
		p.with("resource", "https://wiki.example"), p.with("client_id", "made up"), p.with("redirect_uri", "http://127.0.0.1/other")}
	for _, foreign := range []string{"https://agent.example/back", "http://127.0.0.1.evil.example/back", "http://127.0.0.1@evil.example/back",
		`http://evil.example\@127.0.0.1/back`, "javascript://127.0.0.1/back", ""} {
		wrong = append(wrong, p.with("redirect_uri", foreign))
		require.Contains(t, string(p.call("", "POST /oauth/register", fmt.Sprintf(`{"redirect_uris": [%q]}`, foreign)).body), "invalid_redirect_uri")
	}
	for _, asks := range wrong {
		p.refused(api.CodeInvalidRequest, "", "POST consent", asks.consentBody(true), p.session...)
	}
}

func TestTheAdminListsOtherRedirectsAndTheOnlyDocumentsThatAreFetched(t *testing.T) {
	site := authtest.NewHost(t, auth.GitHub, "")
	site.Instead = func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"client_id": "%s/listed", "client_name": "Listed", "redirect_uris": ["https://listed.example/back", "javascript:alert(1)"]}`, site.URL)
	}
	p := startProgram(t, auth.ClientRules{Redirects: []string{"https://agent.example/back"}, Documents: []string{site.URL + "/listed", site.URL + "/copy"}})
	require.Contains(t, p.with("redirect_uri", "https://agent.example/back").allowed().redeem(), auth.MCPTokenPrefix)

	p = p.with("redirect_uri", "https://listed.example/back")
	p.refused(api.CodeInvalidRequest, "", "POST consent", p.with("client_id", site.URL+"/other").consentBody(true), p.session...)
	require.Zero(t, site.Requests.Load())
	p.refused(api.CodeUnavailable, "", "POST consent", p.with("client_id", site.URL+"/copy").consentBody(true), p.session...)
	p = p.with("client_id", site.URL+"/listed")
	require.Contains(t, p.allowed().redeem(), auth.MCPTokenPrefix)
	p.refused(api.CodeInvalidRequest, "", "POST consent", p.with("redirect_uri", "javascript:alert(1)").consentBody(true), p.session...)
}

func TestARedirectThatTheAdminWithdrewGetsNoMoreCodes(t *testing.T) {
	const hosted = "https://agent.example/back"
	p := startProgram(t, auth.ClientRules{Redirects: []string{hosted}})
	p.cluster = p.anotherGateway(func(cfg *Config) { cfg.Clients = auth.ClientRules{} })
	p.refused(api.CodeInvalidRequest, "", "POST consent", p.with("redirect_uri", hosted).consentBody(true), p.session...)
	require.Contains(t, p.allowed().redeem(), auth.MCPTokenPrefix)
}

func TestAProgramNeedNotRepeatItsRedirect(t *testing.T) {
	p := startProgram(t, auth.ClientRules{}).allowed()
	p.params.Del("redirect_uri")
	require.Contains(t, p.redeem(), auth.MCPTokenPrefix)
}

func TestAUsersUsedCodesLeaveOnlySoManyRows(t *testing.T) {
	tier.Integration(t)
	p := startProgram(t, auth.ClientRules{})
	var marks []auth.TokenHash
	for range limits.Sessions + 1 {
		given := p.allowed()
		_, code, err := p.server.grants.Redeem(given.params)
		require.NoError(t, err)
		marks = append(marks, code.Mark)
		p.ok("", "DELETE me/tokens", `{"token": "`+given.redeem()+`"}`, p.session...)
	}
	for i, mark := range marks {
		kept, err := p.server.auth.Works(t.Context(), mark)
		require.NoError(t, err)
		require.Equal(t, i > 0, kept, "mark %d", i)
	}
}
