package gateway

import (
	"crypto/rand"
	"log/slog"
	"net/http"
	"regexp"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
)

// requestIDs names requests by a prefix that is random for each process, and a count.
type requestIDs struct {
	prefix string
	count  *atomic.Uint64
}

// plainID is what is taken from a proxy's X-Request-Id, since it goes into headers and logs.
var plainID = regexp.MustCompile(`^[\w.:=-]{1,100}$`)

func newRequestIDs() requestIDs { return requestIDs{rand.Text()[:8] + "-", new(atomic.Uint64)} }

func (ids requestIDs) of(r *http.Request) string {
	if given := r.Header["X-Request-Id"]; len(given) > 0 && plainID.MatchString(given[0]) {
		return given[0]
	}
	return ids.prefix + strconv.FormatUint(ids.count.Add(1), 10)
}

// slowRequest is the time past which a request is logged although it succeeded.
const slowRequest = time.Second

// log writes one line for a request that failed on our side, was slow, or changed
// settings, and for one 429 a second, which is enough to name whoever floods.
// The rest are at debug level, where they cost nothing unless it is on.
// It never holds a query, a token or a file's path.
func (s *Server) log(c *call, route route, outcome string, took time.Duration, err error) {
	level := slog.LevelDebug
	switch {
	case outcome == api.CodeUnavailable && route.load != probe:
		level = slog.LevelWarn
	case route.who == open:
	case outcome == api.CodeRateLimited && s.refusalLog.Allow():
		level = slog.LevelInfo
	case took > slowRequest, outcome == outcomeOK && c.changed:
		level = slog.LevelInfo
	}
	if !s.cfg.Log.Enabled(c.r.Context(), level) {
		return
	}
	attrs := []slog.Attr{slog.String("request", c.id), slog.String("method", c.r.Method), slog.String("path", c.r.URL.Path),
		slog.String("outcome", outcome), slog.Float64("ms", milliseconds(took))}
	if c.account != (admit.Caller{}) {
		attrs = append(attrs, slog.String("caller", c.account.String()))
	}
	if outcome == api.CodeUnavailable {
		attrs = append(attrs, slog.Any("error", err))
	}
	s.cfg.Log.LogAttrs(c.r.Context(), level, "request", attrs...)
}
