// Package client calls Spur's HTTP API.
//
// A refusal by the server is returned as an *api.Error, whose hint says what
// to do next. Calls are retried after the server's Retry-After, or a short
// backoff, wherever repeating them can't have a second effect.
package client

import (
	"bytes"
	"cmp"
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

	"github.com/cenkalti/backoff/v5"
	"github.com/go-json-experiment/json"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/secret"
	"github.com/spur-search/spur/internal/base/wait"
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
	server   *url.URL
	token    func() string
	http     *http.Client
	retryFor time.Duration
	// pass is set by BeginPass.
	pass string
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
	return &Client{
		server:   server,
		token:    config.TokenSource,
		retryFor: config.RetryFor,
		http: &http.Client{
			Transport: transport,
			// Spur never redirects, and following one would hand the token to another server.
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}, nil
}

// Server returns the server's URL, without any password.
func (c *Client) Server() string { return c.server.Redacted() }

// CloseIdleConnections has the next call make a new connection.
func (c *Client) CloseIdleConnections() { c.http.CloseIdleConnections() }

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
	err := c.send(ctx, req, in, func(body io.ReadCloser) (err error) {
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
		return nil, c.errNotSpur("200 OK with something else than the API's answer")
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

func (c *Client) errNotSpur(answer string) error {
	return fmt.Errorf("%s answered %s; is that a Spur server?", c.Server(), answer)
}

// open returns the body of a 200 answer, for the caller to stream.
func (c *Client) open(ctx context.Context, req request, in any) (opened io.ReadCloser, err error) {
	err = c.send(ctx, req, in, func(body io.ReadCloser) error {
		opened = body
		return nil
	})
	return opened, err
}

// send gives take the body of a 200 answer. If either fails, it tries again while that is safe.
func (c *Client) send(ctx context.Context, req request, in any, take func(io.ReadCloser) error) error {
	if in != nil {
		encoded, err := json.Marshal(in)
		if err != nil {
			return err
		}
		if req.header == nil {
			req.header = http.Header{}
		}
		req.header.Set("Content-Type", "application/json")
		req.body = func() io.Reader { return bytes.NewReader(encoded) }
	}
	waits := backoff.NewExponentialBackOff()
	waits.InitialInterval = 50 * time.Millisecond
	var giveUp time.Time
	for {
		body, err := c.attempt(ctx, req)
		if err == nil {
			err = take(body)
		}
		if err == nil || !retryable(err, req.once) {
			return err
		}
		pause := max(api.RetryAfter(err), waits.NextBackOff())
		if giveUp.IsZero() {
			giveUp = time.Now().Add(cmp.Or(c.retryFor, req.retryFor, defaultRetryFor))
		}
		if pause > time.Until(giveUp) {
			return err
		}
		if !wait.Sleep(ctx, pause) {
			return err
		}
	}
}

func (c *Client) attempt(ctx context.Context, req request) (io.ReadCloser, error) {
	target := *c.server
	target.Path += "/api/v1/" + req.path
	target.RawQuery = req.query.Encode()
	var content io.Reader
	if req.body != nil {
		content = req.body()
	}
	out, err := http.NewRequestWithContext(ctx, req.method, target.String(), content)
	if err != nil {
		return nil, err
	}
	if req.header != nil {
		out.Header = req.header.Clone()
	}
	if token := c.token(); token != "" {
		out.Header.Set("Authorization", "Bearer "+token)
	}
	if c.pass != "" {
		out.Header.Set(api.PassHeader, c.pass)
	}
	send := c.roundTrip
	if req.unbounded {
		send = c.http.Do
	}
	req.watchdog.awaitStart()
	resp, err := send(out)
	req.watchdog.awaitEnd()
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK && (req.proof == "" || resp.Header.Get(req.proof) != "") {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	err = c.refusal(resp)
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		seconds, _ := strconv.ParseUint(resp.Header.Get("Retry-After"), 10, 16) // Absent or odd: back off as usual.
		refusal.RetryAfter = time.Duration(seconds) * time.Second
	}
	return nil, err
}

// refusal reads the error from an answer, which may be a proxy's and not Spur's.
func (c *Client) refusal(resp *http.Response) error {
	var answer api.ErrorResponse
	err := json.UnmarshalRead(io.LimitReader(resp.Body, maxErrorBody), &answer)
	isLimited := resp.StatusCode == http.StatusTooManyRequests
	switch {
	case err == nil && answer.Error != nil && (!isLimited || answer.Error.Status() == resp.StatusCode):
		return answer.Error
	case isLimited:
		return api.Errorf(api.CodeRateLimited, "Try again shortly.", "%s answered %s", c.Server(), resp.Status)
	case resp.StatusCode == http.StatusRequestEntityTooLarge:
		return api.Errorf(api.CodeTooLarge, "Raise the limit on bodies in the proxy before Spur.", "%s answered %s", c.Server(), resp.Status)
	case resp.StatusCode >= http.StatusInternalServerError:
		return api.Errorf(api.CodeUnavailable, "Try again shortly.", "%s answered %s", c.Server(), resp.Status)
	}
	return c.errNotSpur(resp.Status)
}

// retryable reports whether a failed call may be sent again. A 429 changed nothing.
func retryable(err error, once bool) bool {
	return api.HasCode(err, api.CodeRateLimited) || (!once && IsUnanswered(err))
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
