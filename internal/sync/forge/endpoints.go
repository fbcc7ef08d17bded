package forge

import (
	"context"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
)

func isGitHubCloud(root url.URL) bool {
	return root.Host == "github.com" || strings.HasSuffix(root.Host, ".ghe.com")
}

var apiPaths = map[Kind]string{GitHub: "/api/v3/", GitLab: "/api/v4/", Gitea: "/api/v1/"}

// endpoint is where the host's REST API begins. That of GitHub's cloud is on a host of its own.
func (o *Org) endpoint() url.URL {
	if o.Kind == GitHub && isGitHubCloud(o.root) {
		return url.URL{Scheme: "https", Host: "api." + o.root.Host, Path: "/"}
	}
	endpoint := o.root
	endpoint.Path += apiPaths[o.Kind]
	return endpoint
}

// token returns the account's for an owner's repositories, or "" if it has none.
func (o *Org) token(ctx context.Context, owner string) (string, error) {
	if o.account.app != nil {
		return o.tokenOfInstallation(ctx, owner)
	}
	return o.account.token(), nil
}

// transport reaches the endpoint. Each of an App's installations has rate limits of its own, so it takes that one's owner.
func (o *Org) transport(token func(context.Context) (string, error), owner string) *transport {
	endpoint := o.endpoint()
	t := &transport{scheme: endpoint.Scheme, host: endpoint.Host, account: o.account, token: token, limit: endpoint.Host}
	if o.account.app != nil {
		t.limit += "/" + strings.ToLower(owner)
	}
	return t
}

func (o *Org) transportFor(owner string, sent *atomic.Int64) *transport {
	t := o.transport(func(ctx context.Context) (string, error) { return o.token(ctx, owner) }, owner)
	t.sent = sent
	return t
}

// rest is the host's API, for asking about an owner. It counts its requests in sent, unless that is nil.
func (o *Org) rest(owner string, sent *atomic.Int64) rest {
	endpoint := o.endpoint()
	return rest{base: endpoint.String(), client: &http.Client{Transport: o.transportFor(owner, sent)}, kind: o.Kind}
}

// polling is rest for a listing that each pass repeats. While no row leaves, its pages are read only once a pass.
func (o *Org) polling(owner string) rest {
	api := o.rest(owner, nil)
	api.lastReadings = &o.lastReadings
	return api
}

// graph is rest for GitHub's GraphQL API, which has a rate limit of its own.
func (o *Org) graph(owner string, sent *atomic.Int64) rest {
	endpoint, t := o.endpoint(), o.transportFor(owner, sent)
	t.isGraph, t.limit = true, t.limit+" (GraphQL)"
	return rest{base: strings.TrimSuffix(endpoint.String(), "v3/"), client: &http.Client{Transport: t}, kind: o.Kind, querySizes: &o.querySizes}
}
