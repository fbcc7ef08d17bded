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
	"strconv"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/go-json-experiment/json"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
)

// link carries a client's requests to its server, and tries them again.
type link struct {
	server   *url.URL
	token    func() string
	http     *http.Client
	retryFor time.Duration
	// pass is set by BeginPass.
	pass string
}

func (l *link) errNotSpur(answer string) error {
	return fmt.Errorf("%s answered %s; is that a Spur server?", l.server.Redacted(), answer)
}

// open returns the body of a 200 answer, for the caller to stream.
func (l *link) open(ctx context.Context, req request, in any) (opened io.ReadCloser, err error) {
	err = l.send(ctx, req, in, func(body io.ReadCloser) error {
		opened = body
		return nil
	})
	return opened, err
}

// send gives take the body of a 200 answer. If either fails, it tries again while that is safe.
func (l *link) send(ctx context.Context, req request, in any, take func(io.ReadCloser) error) error {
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
		body, err := l.attempt(ctx, req)
		if err == nil {
			err = take(body)
		}
		if err == nil || !retryable(err, req.once) {
			return err
		}
		pause := max(api.RetryAfter(err), waits.NextBackOff())
		if giveUp.IsZero() {
			giveUp = time.Now().Add(cmp.Or(l.retryFor, req.retryFor, defaultRetryFor))
		}
		if pause > time.Until(giveUp) {
			return err
		}
		if !wait.Sleep(ctx, pause) {
			return err
		}
	}
}

func (l *link) attempt(ctx context.Context, req request) (io.ReadCloser, error) {
	target := *l.server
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
	if token := l.token(); token != "" {
		out.Header.Set("Authorization", "Bearer "+token)
	}
	if l.pass != "" {
		out.Header.Set(api.PassHeader, l.pass)
	}
	send := l.roundTrip
	if req.unbounded {
		send = l.http.Do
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
	err = l.refusal(resp)
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		seconds, _ := strconv.ParseUint(resp.Header.Get("Retry-After"), 10, 16) // Absent or odd: back off as usual.
		refusal.RetryAfter = time.Duration(seconds) * time.Second
	}
	return nil, err
}

// refusal reads the error from an answer, which may be a proxy's and not Spur's.
func (l *link) refusal(resp *http.Response) error {
	var answer api.ErrorResponse
	err := json.UnmarshalRead(io.LimitReader(resp.Body, maxErrorBody), &answer)
	isLimited := resp.StatusCode == http.StatusTooManyRequests
	switch {
	case err == nil && answer.Error != nil && (!isLimited || answer.Error.Status() == resp.StatusCode):
		return answer.Error
	case isLimited:
		return api.Errorf(api.CodeRateLimited, "Try again shortly.", "%s answered %s", l.server.Redacted(), resp.Status)
	case resp.StatusCode == http.StatusRequestEntityTooLarge:
		return api.Errorf(api.CodeTooLarge, "Raise the limit on bodies in the proxy before Spur.", "%s answered %s", l.server.Redacted(), resp.Status)
	case resp.StatusCode >= http.StatusInternalServerError:
		return api.Errorf(api.CodeUnavailable, "Try again shortly.", "%s answered %s", l.server.Redacted(), resp.Status)
	}
	return l.errNotSpur(resp.Status)
}

// onLoopback reports whether the server is on this machine, where compressing
// costs more time than sending.
func (l *link) onLoopback() bool {
	host := l.server.Hostname()
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// retryable reports whether a failed call may be sent again. A 429 changed nothing.
func retryable(err error, once bool) bool {
	return api.HasCode(err, api.CodeRateLimited) || (!once && IsUnanswered(err))
}
