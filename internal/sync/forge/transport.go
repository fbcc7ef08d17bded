package forge

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
)

const (
	// maxWait outlasts a limit by the minute. A longer one fails the request, so that polling with git goes on meanwhile.
	maxWait = 90 * time.Second
	// defaultWait is for a rate limit that names no time.
	defaultWait = time.Minute
	maxTries    = 4
	// requestTimeout and maxAnswer are many times what a page of 100 repositories needs.
	requestTimeout = time.Minute
	maxAnswer      = 32 << 20
)

// transport sends GET requests to one host with its token, and keeps to its rate limit.
type transport struct {
	scheme, host, token string
	// limitedUntil is the Unix time, in milliseconds, before which the host wants no request.
	limitedUntil atomic.Int64
}

func (t *transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme != t.scheme || request.URL.Host != t.host {
		return nil, fmt.Errorf("%s redirects to %s://%s; if that is right, give that address", t.host, request.URL.Scheme, request.URL.Host)
	}
	for try := 1; ; try++ {
		until := time.UnixMilli(t.limitedUntil.Load())
		if try > maxTries || time.Until(until) > maxWait {
			return nil, fmt.Errorf("the host's rate limit is used up until %s", until.Format(time.TimeOnly))
		}
		if time.Until(until) > 0 && !wait.Sleep(request.Context(), time.Until(until)) {
			return nil, request.Context().Err()
		}
		response, body, err := t.send(request)
		if err != nil {
			return nil, err
		}
		delay, limited := rateLimit(response, body)
		if !limited {
			return response, nil
		}
		_ = response.Body.Close() // It is in memory.
		t.limitedUntil.Store(time.Now().Add(delay).UnixMilli())
	}
}

// send reads the whole answer, so that the timeout covers it.
func (t *transport) send(request *http.Request) (*http.Response, []byte, error) {
	ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
	defer cancel()
	request = request.Clone(ctx)
	if t.token != "" {
		request.Header.Set("Authorization", "Bearer "+t.token)
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxAnswer))
	if err != nil {
		return nil, nil, err
	}
	if response.StatusCode/100 == 2 && len(bytes.TrimSpace(body)) == 0 {
		// GitHub's client would read this as a last page with nothing on it.
		return nil, nil, fmt.Errorf("%s answered with nothing", t.host)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, body, nil
}

// rateLimit reports whether a request was refused for a rate limit, and how long that lasts.
func rateLimit(response *http.Response, body []byte) (delay time.Duration, limited bool) {
	header, tooMany := response.Header, response.StatusCode == http.StatusTooManyRequests
	// GitHub says it with 403 too.
	if !tooMany && response.StatusCode != http.StatusForbidden {
		return 0, false
	}
	if seconds, err := strconv.Atoi(header.Get("Retry-After")); err == nil {
		return bounded(time.Duration(seconds) * time.Second), true
	}
	remaining := cmp.Or(header.Get("X-RateLimit-Remaining"), header.Get("RateLimit-Remaining"))
	reset, err := strconv.ParseInt(cmp.Or(header.Get("X-RateLimit-Reset"), header.Get("RateLimit-Reset")), 10, 64)
	if err == nil && remaining == "0" {
		return bounded(time.Until(time.Unix(reset, 0))), true
	}
	// GitHub's secondary limit may show only in the message.
	return defaultWait, tooMany || bytes.Contains(body, []byte("secondary rate limit"))
}

// bounded allows for a host whose clock is wrong.
func bounded(delay time.Duration) time.Duration { return min(max(delay, time.Second), time.Hour) }
