package forge

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
)

const (
	// maxTries and firstPause ride out a second or two of failures. A longer outage waits for the next pass.
	maxTries   = 4
	firstPause = 300 * time.Millisecond
	// requestTimeout and maxAnswer are many times what a page of 100 repositories needs.
	requestTimeout = time.Minute
	maxAnswer      = 32 << 20
)

// Refusal is a host's answer with a status of 400 or more.
type Refusal struct {
	Status int
	Header http.Header
	// host has answered, and said is its own message, if it gave one.
	host, said string
}

func (r *Refusal) Error() string {
	text := fmt.Sprintf("%s answers %d %s", r.host, r.Status, http.StatusText(r.Status))
	if r.said != "" {
		text += fmt.Sprintf(" (%.120q)", r.said)
	}
	return text
}

var errKeepsLimiting = errors.New("its rate limit")

// transport sends requests for JSON that change nothing to one host, with a token. It keeps to the host's
// rate limit, and repeats a request that may have failed only in passing.
type transport struct {
	scheme, host string
	account      *Account
	token        func(context.Context) (string, error)
	// limit names the rate limit that its requests count against.
	limit   string
	isGraph bool
	// sent counts them, unless it is nil.
	sent *atomic.Int64
}

func (t *transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme != t.scheme || request.URL.Host != t.host {
		return nil, fmt.Errorf("%s redirects to %s://%s; if that is right, give that address", t.host, request.URL.Scheme, request.URL.Host)
	}
	ctx, limits := request.Context(), &t.account.limits
	for pauses := 0; ; pauses++ {
		response, err := t.retry(request)
		if !errors.Is(err, ErrLimited) || pauses == maxPauses || !pacerOf(ctx).outlast(ctx, limits, t.limit) {
			return response, err
		}
	}
}

func (t *transport) retry(request *http.Request) (*http.Response, error) {
	ctx, limits := request.Context(), &t.account.limits
	if err := limits.Await(ctx, t.limit); err != nil {
		return nil, err
	}
	if err := pacerOf(ctx).admit(ctx, limits, t.limit, t.isGraph); err != nil {
		return nil, err
	}
	pauses := backoff.NewExponentialBackOff()
	pauses.InitialInterval = firstPause
	return backoff.Retry(ctx, func() (*http.Response, error) { return t.try(request) },
		backoff.WithBackOff(pauses), backoff.WithMaxTries(maxTries), backoff.WithMaxElapsedTime(requestTimeout))
}

func (t *transport) try(request *http.Request) (*http.Response, error) {
	if err := t.account.limits.Await(request.Context(), t.limit); err != nil {
		return nil, backoff.Permanent(err)
	}
	token, err := t.token(request.Context())
	if err != nil {
		return nil, backoff.Permanent(err)
	}
	response, body, err := t.send(request, token)
	if err != nil {
		return nil, err
	}
	t.account.limits.noteBudget(t.limit, response.Header)
	status := response.StatusCode
	if status == http.StatusUnauthorized && t.account.app != nil {
		t.account.app.forget(token)
	}
	if t.isGraph && isGraphLimit(body) {
		status = http.StatusTooManyRequests
	}
	switch {
	case status/100 == 2 && !json.Valid(body):
		// GitHub's client would read an empty answer as a last page with nothing on it.
		return nil, fmt.Errorf("%s answered with nothing that is JSON; check the address, and the kind of host", t.host)
	case status < http.StatusBadRequest:
		return response, nil
	case t.account.limits.Note(t.limit, status, response.Header, body):
		return nil, fmt.Errorf("%s keeps answering %d for %w; give a token, or a longer --every", t.host, response.StatusCode, errKeepsLimiting)
	}
	refusal := &Refusal{Status: status, Header: response.Header, host: t.host, said: messageOf(body, token)}
	if status < http.StatusInternalServerError && status != http.StatusRequestTimeout {
		return nil, backoff.Permanent(refusal)
	}
	return nil, refusal
}

// send reads the whole answer, so that the timeout covers it.
func (t *transport) send(request *http.Request, token string) (_ *http.Response, _ []byte, err error) {
	ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
	defer cancel()
	request = request.Clone(ctx)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	// An earlier try has read the body.
	if request.GetBody != nil {
		if request.Body, err = request.GetBody(); err != nil {
			return nil, nil, err
		}
	}
	if t.sent != nil {
		t.sent.Add(1)
	}
	response, err := t.account.network.RoundTrip(request)
	if _, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err); isUntrusted {
		err = fmt.Errorf("%w; name a private authority's file in SSL_CERT_FILE, and for git in GIT_SSL_CAINFO too", err)
	}
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxAnswer))
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, body, err
}

// messageOf returns the message of a host's error, without the token, which it may quote.
func messageOf(body []byte, token string) string {
	var answer struct{ Message string }
	_ = json.Unmarshal(body, &answer) // A proxy's page has no message.
	if token == "" {
		return answer.Message
	}
	return strings.ReplaceAll(answer.Message, token, "TOKEN")
}
