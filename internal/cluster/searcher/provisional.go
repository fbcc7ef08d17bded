package searcher

import (
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

var (
	provisionalBegins = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "spur_search_provisional_total", Help: "Searches that asked the shards before their snapshot was confirmed: it held, or they started again.",
	}, []string{"end"})
	heldBegins, replacedBegins = provisionalBegins.WithLabelValues("held"), provisionalBegins.WithLabelValues("replaced")
)

// confirmation is a call that asks the catalog whether its provisional answer to Begin holds.
//
// A provisional answer may lack a change that was answered before the search came, such as the loss of a right. So only
// the search's first round runs before the confirmation, and is held back until then. If the answer is replaced,
// that round is dropped unseen: it isn't charged, and it decides no refusal, gap or hit.
type confirmation struct {
	// done is closed once the others are set.
	done chan struct{}
	resp *wire.BeginResponse
	err  error
}

// errUnconfirmed takes a search from its first round back to gatherConfirmed.
var errUnconfirmed = errors.New("the search's snapshot wasn't confirmed")

func (s *Searcher) beginConfirming(d *driver, first *wire.BeginRequest, given *wire.Provisional) *confirmation {
	req := proto.CloneOf(first)
	req.TakesProvisional, req.Confirm = false, given
	ctx, cancel := catalogContext(d.ctx, &d.deadline)
	c := &confirmation{done: make(chan struct{})}
	go func() {
		defer cancel()
		defer close(c.done)
		c.resp, c.err = s.Catalog.Begin(ctx, req)
	}()
	return c
}

func (c *confirmation) await() (*wire.BeginResponse, error) {
	<-c.done
	return c.resp, c.err
}

// holds reports whether the job's snapshot and rights may be used. It waits until that is known.
func (j *job) holds() bool {
	if j.confirmation == nil {
		return true
	}
	resp, err := j.confirmation.await()
	return err == nil && resp.Confirms
}

// searchShards is Shards.Search, but finds nothing unless the job holds.
func (j *job) searchShards(ctx context.Context, req *wire.SearchRequest, patience fanout.Patience) (*fanout.Found, fanout.Verdict) {
	if j.confirmation == nil {
		return j.Shards.Search(ctx, req, patience)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		if !j.holds() {
			cancel()
		}
	}()
	found, verdict := j.Shards.Search(ctx, req, patience)
	if !j.holds() {
		return &fanout.Found{}, fanout.Verdict{}
	}
	return found, verdict
}

// gatherConfirmed is gather, and starts again if the catalog replaces its provisional answer. Only a first page has one.
func (p *page) gatherConfirmed() error {
	outcome := p.gather()
	if p.confirmation == nil {
		return outcome
	}
	if p.holds() {
		heldBegins.Inc()
		return outcome
	}
	begin, err := p.confirmation.await()
	p.charged += refsWork(begin, err) - refsWork(p.begin, nil)
	if err != nil {
		return err
	}
	replacedBegins.Inc()
	p.job = p.newJob(p.driver, p.caller, p.query, begin)
	p.frontier = newFrontier(p.limit, p.shards, nil)
	p.spreadHits = newSpreadHits(begin, nil)
	return p.gather()
}
