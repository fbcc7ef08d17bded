package searcher

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// aheadPerSecond is more searches than one gateway gets at five times the peak, and about 3% of a catalog's core.
	aheadPerSecond, aheadBurst = 100, 20
	// aheadLasts is how long after its answer a Begun is of use. A search that has waited longer for its turn gets a newer snapshot.
	aheadLasts = 100 * time.Millisecond
)

// Begun is the catalog's answer to the call that begins a search.
type Begun struct {
	*wire.BeginResponse
	req   *wire.BeginRequest
	asked time.Time
	took  time.Duration
}

// answers reports whether it is a recent answer to the very same request. The user's name may have been learnt from it since.
func (b *Begun) answers(req *wire.BeginRequest) bool {
	named := proto.CloneOf(b.req)
	if named.Credentials != nil {
		named.Credentials.User = b.User
		named.Credentials.NowMs = req.Credentials.GetNowMs() // It is the same caller, a moment later.
	}
	return proto.Equal(named, req) && time.Since(b.asked) < b.took+aheadLasts
}

// BeginAhead makes a search's call to the catalog before its turn. Search then takes the answer, by WithBegun.
//
// A search waits for its turn in its user's line, and only the catalog knows whose a token is. Among millions of users,
// many searches come with a token that is new to their gateway. This call names the user, and so saves them a round trip.
//
// Nobody is charged for a call that fails, so only a few cheap ones are made. For any other search the answer is nil.
func (s *Searcher) BeginAhead(ctx context.Context, who *wire.Credentials, req *api.SearchRequest) (*Begun, error) {
	if req.Cursor != "" || req.Snapshot != "" || !s.ahead.Allow() || !isCheapToBegin(req.Query) {
		return nil, nil
	}
	return s.askCatalog(ctx, &wire.BeginRequest{Credentials: who, Query: req.Query, TakesProvisional: true})
}

func isCheapToBegin(source string) bool {
	if len(source) > shortQuery || cost.Parse(source) > cost.Request {
		return false
	}
	q, err := query.Parse(source)
	return err == nil && !q.HasRefs() && !q.HasGroups() && !q.History
}

type begunKey struct{}

// WithBegun returns the context for the search that BeginAhead has begun.
func WithBegun(ctx context.Context, begun *Begun) context.Context {
	return context.WithValue(ctx, begunKey{}, begun)
}

func begunIn(ctx context.Context) *Begun {
	begun, _ := ctx.Value(begunKey{}).(*Begun)
	return begun
}

func (s *Searcher) askCatalog(ctx context.Context, req *wire.BeginRequest) (*Begun, error) {
	asked := time.Now()
	resp, err := s.Catalog.Begin(ctx, req)
	if err != nil {
		return nil, err
	}
	return &Begun{BeginResponse: resp, req: req, asked: asked, took: time.Since(asked)}, nil
}

// beginInTurn asks the catalog, unless that has just been done ahead.
func (s *Searcher) beginInTurn(d *driver, req *wire.BeginRequest) (*Begun, error) {
	if ahead := begunIn(d.ctx); ahead != nil && ahead.answers(req) {
		d.stages[inBegin] += ahead.took
		return ahead, nil
	}
	ctx, cancel := catalogContext(d.ctx, &d.deadline)
	defer cancel()
	return s.askCatalog(ctx, req)
}
