package forge

import (
	"errors"
	"net/http"
	"time"
)

// GitHub ends a query that costs too much, by limits that it doesn't publish. It would do so in every pass, so such a query is made smaller.

var errTooCostly = errors.New("the query costs too much")

const (
	// leastPage is the smallest page that is asked for.
	leastPage = 25
	// sizeLasts lets a size grow again that only an outage had cut.
	sizeLasts = 6 * time.Hour
)

// querySize is how many nodes a query asks about, and how many elements of each.
type querySize struct {
	batch, page int
	// cutAt is when it was last made smaller, or zero.
	cutAt time.Time
}

func lastSize(api rest, c connection) querySize {
	stored, _ := api.querySizes.Load(c)
	if size, _ := stored.(querySize); time.Since(size.cutAt) < sizeLasts && c.batch > 1 {
		return size
	}
	return querySize{batch: c.batch, page: pageSize}
}

func (s querySize) remember(api rest, c connection) {
	if !s.cutAt.IsZero() && c.batch > 1 {
		api.querySizes.Store(c, s)
	}
}

// shrinksAfter takes the outcome of a query about so many nodes, and reports whether a smaller one should be tried.
func (s *querySize) shrinksAfter(err error, asked int) bool {
	factor := 2
	switch {
	case hasStatus(err, http.StatusBadGateway), hasStatus(err, http.StatusGatewayTimeout):
		factor = 4 // That is how GitHub ends a slow query. But each has been tried several times, and the host may be down.
	case !errors.Is(err, errTooCostly):
		return false
	}
	switch {
	case asked > 1:
		s.batch = max(1, asked/factor)
	case s.page > leastPage:
		s.page = max(leastPage, s.page/factor)
	default:
		return false
	}
	s.cutAt = time.Now()
	return true
}
