package auth

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
)

const (
	clientPurpose = "client"
	// These keep a client's id, which holds its redirects, short enough for a URL.
	maxRedirects, maxRedirectBytes = 8, 256
)

// ClientRules say which programs may ask for a user's consent, besides those on the user's own machine.
type ClientRules struct {
	// Redirects are those that a program may register.
	Redirects []string
	// Documents are the URLs of clients' metadata that gateways may fetch. Such a URL is that client's id.
	Documents []string
}

// Check refuses rules under which a code could be overheard, or a script run in Spur's page.
func (rules ClientRules) Check() error {
	for _, address := range rules.Documents {
		if !private(address) {
			return fmt.Errorf("--oauth-client %q must be https, or http on loopback", address)
		}
	}
	for _, address := range rules.Redirects {
		u, err := url.Parse(address)
		if err != nil || u.Host == "" || u.Fragment != "" || u.Scheme == "" || u.Scheme == "javascript" || u.Scheme == "http" && !private(address) {
			return fmt.Errorf("--oauth-redirect %q must be a whole URL with no fragment, by https or by an application's own scheme", address)
		}
	}
	return nil
}

// forbid reports whether a program that registers may not have a redirect.
func (rules ClientRules) forbid(redirect string) bool {
	return !slices.Contains(rules.Redirects, redirect) && (onLoopback(redirect) == "" || len(redirect) > maxRedirectBytes)
}

// Client is a program that wants to read as a user. Nothing vouches for its Name.
type Client struct {
	Name      string   `json:"client_name"`
	Redirects []string `json:"redirect_uris"`
}

// onLoopback returns a redirect to the user's own machine without its port, and "" for any other.
func onLoopback(redirect string) string {
	u, err := url.Parse(redirect)
	if err != nil || u.Scheme != "http" || !private(redirect) || u.User != nil || u.Fragment != "" {
		return ""
	}
	return u.Hostname() + u.RequestURI()
}

// receivesAt allows any port on loopback, since a program takes whichever is free.
func (c Client) receivesAt(redirect string) bool {
	local := onLoopback(redirect)
	return slices.ContainsFunc(c.Redirects, func(own string) bool { return own == redirect || local != "" && onLoopback(own) == local })
}

// Register returns a client's id, which is the client itself under a seal, and what of it was accepted. So anyone may register, and nothing is stored.
func (g *Grants) Register(client Client) (id string, accepted Client, err error) {
	client.Name = cmp.Or(client.Name, "Unnamed program")
	if limits.CheckName("a name", client.Name) != nil || len(client.Redirects) > maxRedirects {
		return "", client, &OAuthError{"invalid_client_metadata", fmt.Sprintf("a client has a name of up to %d bytes, and up to %d redirects", limits.NameBytes, maxRedirects)}
	}
	// Editors list their web site beside loopback, and work with the second alone.
	client.Redirects = slices.DeleteFunc(client.Redirects, g.rules.forbid)
	if len(client.Redirects) == 0 {
		return "", client, &OAuthError{"invalid_redirect_uri", "a redirect must be http on loopback, or one that Spur's admin has given in --oauth-redirect"}
	}
	return g.provider.seal(clientPurpose, client), client, nil
}

// client fetches only what the admin has listed, so no request can aim a gateway at an address.
func (g *Grants) client(ctx context.Context, id string) (client Client, err error) {
	if g.provider.unseal(clientPurpose, id, &client) {
		// An id never expires, and the admin may have withdrawn one of its redirects since.
		client.Redirects = slices.DeleteFunc(client.Redirects, g.rules.forbid)
		return client, nil
	}
	if !slices.Contains(g.rules.Documents, id) {
		return client, api.Errorf(api.CodeInvalidRequest, "Have the program register again. If its id is a URL, Spur's admin can allow that with --oauth-client.", "the program %.200q isn't known", id)
	}
	client, err = g.fetchClient(ctx, id)
	if err != nil {
		return client, fmt.Errorf("%w: %w", api.Errorf(api.CodeUnavailable, "Try again shortly.", "the program's description at %s can't be read", id), err)
	}
	return client, nil
}

func (g *Grants) fetchClient(ctx context.Context, address string) (Client, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return Client{}, err
	}
	var document struct {
		ID string `json:"client_id"`
		Client
	}
	if err := fetchJSON(g.provider.client, req, &document); err != nil {
		return Client{}, err
	}
	if document.ID != address {
		return Client{}, fmt.Errorf("it describes %.200q", document.ID)
	}
	document.Redirects = slices.DeleteFunc(document.Redirects, func(redirect string) bool { return !private(redirect) && !slices.Contains(g.rules.Redirects, redirect) })
	return document.Client, limits.CheckName("its client_name", document.Name)
}
