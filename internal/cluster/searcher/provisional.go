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
// the search's first round runs before the confirmation, and is held back until then. The catalog may give a later answer
// in its place. If that would have made the very same round, the round is kept. Otherwise it is dropped unseen: it isn't
// charged, and it decides no refusal, gap or hit.
type confirmation struct {
	// done is closed once the others are set.
	done chan struct{}
	resp *wire.BeginResponse
	err  error
	// keepsRound says that the first round is the one that a current answer makes.
	keepsRound bool
}

// errUnconfirmed takes a search from its first round back to gatherConfirmed.
var errUnconfirmed = errors.New("the search's snapshot wasn't confirmed")

func (s *Searcher) beginConfirming(d *driver, first *wire.BeginRequest, given *wire.BeginResponse) *confirmation {
	req := proto.CloneOf(first)
	req.TakesProvisional, req.Confirm = false, given.Provisional
	ctx, cancel := catalogContext(d.ctx, &d.deadline)
	c := &confirmation{done: make(chan struct{})}
	go func() {
		defer cancel()
		defer close(c.done)
		c.resp, c.err = s.Catalog.Begin(ctx, req)
		if c.err != nil {
			return
		}
		if c.resp.Confirms {
			c.resp, c.keepsRound = given, true
			return
		}
		c.resp.View.User = given.View.User
		c.keepsRound = proto.Equal(basisOfRound(given), basisOfRound(c.resp))
	}()
	return c
}

// basisOfRound returns an answer without the fields that any entry may change, and that a search reads only once it has its hits.
func basisOfRound(begin *wire.BeginResponse) *wire.BeginResponse {
	basis := proto.CloneOf(begin)
	basis.Provisional, basis.Head, basis.HeadHash, basis.LogTimeMs = nil, 0, 0, 0
	basis.Leader, basis.FromLeader, basis.ListsChanges, basis.Changed = "", false, false, nil
	basis.Lag, basis.Stale, basis.Named = nil, nil, nil
	return basis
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
	<-j.confirmation.done
	return j.confirmation.keepsRound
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
	begin, err := p.confirmation.await()
	if p.holds() {
		heldBegins.Inc()
		p.begin = begin
		return outcome
	}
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
