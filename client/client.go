// Package client calls Spur's HTTP API.
//
// A refusal by the server is returned as an *api.Error, whose hint says what
// to do next. Calls are retried after the server's Retry-After, or a short
// backoff, wherever repeating them can't have a second effect.
package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/secret"
)

const (
	// defaultRetryFor outlasts the election of a new leader or the restart of a process.
	defaultRetryFor = 15 * time.Second
	// defaultPushRetryFor outlasts a flood of pushes, in which a server may ask for a minute's patience at a time.
	defaultPushRetryFor = 5 * time.Minute
	// idleConns keeps a connection for each of a parallel caller's goroutines.
	idleConns = 64
	// maxErrorBody holds the ids of a million missing blobs.
	maxErrorBody = 64 << 20
)

// Config says which server to call, and as whom.
type Config struct {
	// Server is a URL such as http://127.0.0.1:7070.
	Server string
	// Token is a bearer token. Without one, the client reads public repositories only.
	Token string
	// TokenSource, if set, is asked in place of Token before each request, so that a token can be replaced while the client runs.
	TokenSource func() string
	// Transport replaces the default transport, for example to trust a private CA.
	Transport http.RoundTripper
	// RetryFor bounds the wait after a call first fails. Zero means 15 seconds, or 5 minutes for a push that gets 429;
	// a negative value means no retries.
	RetryFor time.Duration
}

// Client is safe for concurrent use.
type Client struct {
	link link
}

// New checks the configuration. It makes no connection.
func New(config Config) (*Client, error) {
	server, err := url.Parse(strings.TrimRight(config.Server, "/"))
	if secret.HasMalformedLogin(config.Server) {
		return nil, errors.New("the server's URL has a malformed login; " + secret.EscapeHint)
	}
	if err != nil || (server.Scheme != "http" && server.Scheme != "https") || server.Host == "" {
		return nil, fmt.Errorf("the server %q is not a URL such as http://127.0.0.1:7070", config.Server)
	}
	transport := config.Transport
	if transport == nil {
		transport = &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			MaxIdleConnsPerHost: idleConns,
			IdleConnTimeout:     time.Minute,
			TLSHandshakeTimeout: 10 * time.Second,
		}
	}
	if config.TokenSource == nil {
		config.TokenSource = func() string { return config.Token }
	}
	return &Client{link: link{
		server:   server,
		token:    config.TokenSource,
		retryFor: config.RetryFor,
		http: &http.Client{
			Transport: transport,
			// Spur never redirects, and following one would hand the token to another server.
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}}, nil
}

// Server returns the server's URL, without any password.
func (c *Client) Server() string { return c.link.server.Redacted() }

// CloseIdleConnections has the next call make a new connection.
func (c *Client) CloseIdleConnections() { c.link.http.CloseIdleConnections() }

// request is one call to the API.
type request struct {
	// retryFor, if set, takes the place of defaultRetryFor.
	retryFor     time.Duration
	method, path string
	query        url.Values
	header       http.Header
	// body, if set, starts the body afresh for each attempt.
	body func() io.Reader
	// once marks a call that must not be repeated if it may have landed. That is
	// any write without a version, since someone may have seen it and taken it back.
	once bool
	// proof names a header of Spur's own, for an answer whose body could be anyone's.
	proof string
	// unbounded marks a call on which the server may work in silence for any time.
	unbounded bool
	// watchdog, if set, ends a call whose server has fallen silent.
	watchdog *watchdog
}

// call sends in, unless it is nil, as JSON, and decodes the answer.
func call[Out any](ctx context.Context, c *Client, req request, in any) (*Out, error) {
	var answer []byte
	err := c.link.send(ctx, req, in, func(body io.ReadCloser) (err error) {
		defer body.Close()
		if answer, err = io.ReadAll(body); err != nil {
			return fmt.Errorf("reading the answer to %s %s: %w", req.method, req.path, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	out := new(Out)
	if json.Unmarshal(answer, out) != nil || !isOwnAnswer(answer, out) {
		return nil, c.link.errNotSpur("200 OK with something else than the API's answer")
	}
	return out, nil
}

// isOwnAnswer reports whether an answer has any field of what it was decoded into. A proxy's own
// JSON has none, and must not pass for a write that has landed, or for a search that found nothing.
func isOwnAnswer[Out any](answer []byte, out *Out) bool {
	// A page of health or maintenance often has a version or a name, so those must be of Spur's form.
	switch got := any(out).(type) {
	case *api.Change:
		return isVersion(got.Version)
	case *api.TeamState:
		return isVersion(got.Version) && got.Name != ""
	case *api.Repo:
		return strings.Contains(got.Name, "/")
	case *api.Status:
		return got.Shards != api.ShardStatus{} || got.Catalogs != nil
	}
	if !reflect.ValueOf(*out).IsZero() {
		return true
	}
	var got, empty map[string]any
	encoded, err := json.Marshal(out)
	if errors.Join(err, json.Unmarshal(encoded, &empty), json.Unmarshal(answer, &got)) != nil {
		return false
	}
	for field := range empty {
		if got[field] != nil {
			return true
		}
	}
	return false
}

func isVersion(text string) bool {
	_, err := strconv.ParseUint(text, 10, 64)
	return err == nil
}

// do is call for an answer that only has to be the right kind.
func do[Out any](ctx context.Context, c *Client, req request, in any) error {
	_, err := call[Out](ctx, c, req, in)
	return err
}

// IsUnanswered reports a 503 or a broken connection, after which a write may have landed. Read again, and decide
// anew what to write. A server that can't be dialled isn't such a case: it heard nothing, and mostly it isn't running.
func IsUnanswered(err error) bool {
	if _, local := errors.AsType[sourceError](err); local {
		return false
	}
	if network, ok := errors.AsType[*net.OpError](err); ok {
		return network.Op != "dial"
	}
	// net/http doesn't export its error for a connection that was closed before the request was written.
	if failed, ok := errors.AsType[*url.Error](err); ok && failed.Err.Error() == "http: server closed idle connection" {
		return true
	}
	return api.HasCode(err, api.CodeUnavailable) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}
