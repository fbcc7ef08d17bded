package auth

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/url"
	"strings"
	"time"

	"golang.org/x/oauth2"

	"github.com/spur-search/spur/api"
)

const (
	// MCPTokenPrefix begins a token that works only at /mcp. The catalog has the hash of the whole text, so it can't be taken off.
	MCPTokenPrefix = "spurmcp_"

	codePurpose = "code"
	codeLife    = time.Minute
	// challengeLength is that of a SHA-256 in base64.
	challengeLength = 43
)

// Grants is Spur as an OAuth authorization server: it lets a user give a program a token without copying one.
//
// A program registers, and sends the user to Spur's page, where they sign in and consent. The page takes them to the program's
// redirect with a code, which the program trades for an ordinary token. The client's id and the code are sealed texts, so
// gateways store nothing, and any of them can take any step.
//
// A client's name proves nothing, and a user may consent to whatever a link puts before them. What keeps a code from a stranger
// is where it can go: only to the user's own machine, or to an address that the admin has listed. PKCE keeps it from other programs there.
type Grants struct {
	provider *Provider
	rules    ClientRules
}

// NewGrants returns the server for a provider's users. The rules must have passed their Check.
func NewGrants(provider *Provider, rules ClientRules) *Grants { return &Grants{provider, rules} }

// OAuthError is a refusal in the form that OAuth's clients read.
type OAuthError struct {
	Code        string `json:"error"`
	Description string `json:"error_description"`
}

func (e *OAuthError) Error() string { return e.Description }

// Unwrap returns the refusal as the rest of a gateway knows it.
func (e *OAuthError) Unwrap() error {
	return api.Errorf(api.CodeInvalidRequest, "", "%s", e.Description)
}

// Issuer is the server's name. It is also the resource of a token for the whole API.
func (g *Grants) Issuer() string { return g.provider.PublicURL() }

// MCPResource is that of a token that works only at /mcp.
func (g *Grants) MCPResource() string { return g.Issuer() + "/mcp" }

// Grant is what a program asks for. Sealed, with its user, it is a code.
type Grant struct {
	ClientName                    string
	Redirect, Challenge, Resource string
	// Client is the hash of the client's id.
	Client []byte

	// The rest is set on consent. Session is the hash of the cookie that gave it.
	User    string
	Session []byte
	Nonce   string
	Expires time.Time

	state string
}

// Ask checks the parameters with which a program has sent a user to /oauth/authorize.
func (g *Grants) Ask(ctx context.Context, params url.Values) (*Grant, error) {
	client, err := g.client(ctx, params.Get("client_id"))
	if err != nil {
		return nil, err
	}
	clientHash := HashToken(params.Get("client_id"))
	grant := &Grant{
		ClientName: client.Name, Client: clientHash[:], Redirect: params.Get("redirect_uri"), Challenge: params.Get("code_challenge"),
		Resource: cmp.Or(resourceOf(params), g.MCPResource()), state: params.Get("state"),
	}
	const hint = "Begin again from the program. If that fails too, check the URL that it has for Spur."
	switch {
	case !client.receivesAt(grant.Redirect):
		return nil, api.Errorf(api.CodeInvalidRequest, "Spur's admin can allow it with --oauth-redirect.", "the program may not send you to %.200q", grant.Redirect)
	case params.Get("response_type") != "code" || params.Get("code_challenge_method") != "S256" || len(grant.Challenge) != challengeLength:
		return nil, api.Errorf(api.CodeInvalidRequest, hint, "the program must ask for a code, with a PKCE challenge by S256")
	case grant.Resource != g.MCPResource() && grant.Resource != g.Issuer():
		return nil, api.Errorf(api.CodeInvalidRequest, hint, "the program asks for %.200q, but this is %s", grant.Resource, g.Issuer())
	}
	return grant, nil
}

func resourceOf(params url.Values) string { return strings.TrimSuffix(params.Get("resource"), "/") }

// Allow returns where to send a user who has consented, in a session of theirs.
func (g *Grants) Allow(grant Grant, who Principal) string {
	grant.User, grant.Session, grant.Nonce, grant.Expires = who.User, who.Token[:], rand.Text(), time.Now().Add(codeLife)
	return g.answerURL(grant, "code", g.provider.seal(codePurpose, grant))
}

// Deny returns where to send a user who hasn't.
func (g *Grants) Deny(grant Grant) string { return g.answerURL(grant, "error", "access_denied") }

func (g *Grants) answerURL(grant Grant, name, value string) string {
	address, _ := url.Parse(grant.Redirect) // Every redirect that a client can have has been parsed.
	params := address.Query()
	params.Set(name, value)
	params.Set("iss", g.Issuer())
	if grant.state != "" {
		params.Set("state", grant.state)
	}
	address.RawQuery = params.Encode()
	return address.String()
}

// Redeem checks a request to /oauth/token. It returns the grant of its code, and what keeps that to one use.
func (g *Grants) Redeem(params url.Values) (*Grant, *SingleUse, error) {
	if params.Get("grant_type") != "authorization_code" {
		return nil, nil, &OAuthError{"unsupported_grant_type", "the only grant is authorization_code"}
	}
	refusal := &OAuthError{"invalid_grant", "the code has been used, has expired, or was given for another client, redirect or verifier"}
	var grant Grant
	if !g.provider.unseal(codePurpose, params.Get("code"), &grant) || time.Now().After(grant.Expires) {
		return nil, nil, refusal
	}
	sameClient := TokenHash(grant.Client) == HashToken(params.Get("client_id"))
	// A client of OAuth 2.1 doesn't repeat its redirect, since PKCE does that job.
	sameRedirect := !params.Has("redirect_uri") || grant.Redirect == params.Get("redirect_uri")
	if !sameClient || !sameRedirect || grant.Challenge != oauth2.S256ChallengeFromVerifier(params.Get("code_verifier")) {
		return nil, nil, refusal
	}
	if cmp.Or(resourceOf(params), grant.Resource) != grant.Resource {
		return nil, nil, &OAuthError{"invalid_target", "the code was given for " + grant.Resource}
	}
	// The mark outlasts the code by far, so that a gateway whose clock is behind can't take the code again.
	const markLife = time.Hour
	return &grant, newSingleUse(codePurpose+" "+grant.Nonce, time.Now().Add(markLife), markLife, refusal), nil
}

// Giver returns the session in which the user consented. The code is good only while that is.
func (grant *Grant) Giver(address string) Principal {
	return Principal{Role: Reader, User: grant.User, Address: address, Proof: ByToken, Token: TokenHash(grant.Session)}
}
