package forge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
)

const (
	// maxWait outlasts a limit by the minute. A longer one fails the request, so that nothing else waits behind it.
	maxWait = 90 * time.Second
	// defaultWait is for a rate limit that names no time.
	defaultWait = time.Minute
	// tokenPoll is how often a long wait looks whether the token has been replaced.
	tokenPoll = 5 * time.Second
)

// ErrLimited says that a host wasn't asked, because it wants a long pause.
var ErrLimited = errors.New("its rate limit is used up")

// Limits remembers how long each host has asked to be left alone, and what is left of its rate limits.
// The zero value is ready, and it is safe for concurrent use.
type Limits struct {
	mu      sync.Mutex
	until   map[string]time.Time
	budgets map[string]*budget
	// token, if set, gives the token in use, and all that is remembered is about lastToken.
	token     func() string
	lastToken string
}

// followToken forgets the limits of a token that has been replaced. The caller holds the lock.
func (l *Limits) followToken() {
	if l.token == nil {
		return
	}
	if now := l.token(); now != l.lastToken {
		l.until, l.budgets, l.lastToken = nil, nil, now
	}
}

func (l *Limits) pausedUntil(host string) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.followToken()
	return l.until[host]
}

// Await returns once a host may be asked again, or fails at once if that is far off.
func (l *Limits) Await(ctx context.Context, host string) error {
	for {
		until := l.pausedUntil(host)
		switch left := time.Until(until); {
		case left <= 0:
			return nil
		case left > maxWait:
			return fmt.Errorf("%s: %w until %s", host, ErrLimited, until.Format(time.TimeOnly))
		case !wait.Sleep(ctx, left):
			return ctx.Err()
		}
	}
}

// Note reports whether a host's answer asks for a pause, and remembers that. The body may be nil.
func (l *Limits) Note(host string, status int, header http.Header, body []byte) bool {
	delay, limited := rateLimit(status, header, body)
	if !limited {
		return false
	}
	// The bounds allow for a host whose clock is wrong.
	until := time.Now().Add(min(max(delay, time.Second), time.Hour))
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.until == nil {
		l.until = map[string]time.Time{}
	}
	if until.After(l.until[host]) {
		l.until[host] = until
	}
	return true
}

// rateLimit reports whether a request was refused for a rate limit or a planned outage, and how long that lasts.
func rateLimit(status int, header http.Header, body []byte) (delay time.Duration, limited bool) {
	// GitHub says it with 403 too.
	if status != http.StatusTooManyRequests && status != http.StatusForbidden && status != http.StatusServiceUnavailable {
		return 0, false
	}
	if seconds, err := strconv.ParseInt(header.Get("Retry-After"), 10, 32); err == nil {
		return time.Duration(seconds) * time.Second, true
	}
	if date, err := http.ParseTime(header.Get("Retry-After")); err == nil {
		return time.Until(date), true
	}
	left, noLeft := limitHeader(header, "Remaining")
	reset, noReset := limitHeader(header, "Reset")
	if noLeft == nil && noReset == nil && left == 0 {
		return time.Until(time.Unix(reset, 0)), true
	}
	// GitHub's secondary limit may show only in the message.
	return defaultWait, status == http.StatusTooManyRequests || bytes.Contains(body, []byte("secondary rate limit"))
}
