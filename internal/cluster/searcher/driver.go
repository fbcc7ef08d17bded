package searcher

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/bits-and-blooms/bitset"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// leastRound is the time that a round trip gets however short the timeout is. So a healthy
	// shard isn't called missing, and the clock doesn't stop a search that is within its allowance.
	leastRound = 3 * fanout.WayBack
	// wrapUp is kept for the answers' way back, for fetching lines and for naming repositories.
	// A short timeout keeps a third of itself.
	wrapUp = 2 * fanout.WayBack
)

// driver takes a request through its round trips to the shards. It waits for each step's turn in the
// queue, gives each round its time, charges the caller, and tells a missing shard from a busy one.
// Pages, counts, exports and file views differ only in what they ask. It belongs to one goroutine.
type driver struct {
	ctx    context.Context
	queue  *admit.Queue
	ticket *admit.Ticket
	// The deadline is timeout after the request began, or after the last call of renew.
	deadline time.Time
	timeout  time.Duration
	// catalogTook is the time of the request's first call, which shows how slow this gateway's way to others is.
	catalogTook time.Duration
	// catalogDelay is that without the work on the query's refs.
	catalogDelay time.Duration

	// charged is what the request has cost its caller, and settled the part that the queue knows of.
	charged, settled time.Duration
	work             wire.Work
	stages           stages
	hasLeft          bool
}

// newDriver starts a request's clock. Its caller must call leave.
func (s *Searcher) newDriver(ctx context.Context, timeout time.Duration) *driver {
	d := &driver{ctx: ctx, queue: s.Queue}
	d.renew(timeout)
	return d
}

// enter waits for the request's first step, for up to half of the time that is left.
func (d *driver) enter(who *wire.Credentials, need admit.Need) (err error) {
	defer d.stages.time(inQueue)()
	ctx, cancel := d.queueContext()
	defer cancel()
	d.ticket, err = d.queue.Enter(ctx, admit.CallerOf(who), need)
	return err
}

// enterAndStart waits for the request's first step, and reads its snapshot. It waits first, so that a request which is refused has cost nothing.
func (s *Searcher) enterAndStart(d *driver, req *wire.BeginRequest, need admit.Need) (*job, error) {
	if parsing := cost.Parse(req.Query); parsing > cost.Allowance {
		return s.parseAndEnter(d, req, need, parsing)
	}
	need.Begins = true
	if err := d.enter(req.Credentials, need); err != nil {
		return nil, err
	}
	d.charged = cost.Request
	defer d.stages.time(inBegin)()
	return s.start(d, req)
}

// parseAndEnter is enterAndStart for a query that is costly to parse. That is a step of its own.
func (s *Searcher) parseAndEnter(d *driver, req *wire.BeginRequest, need admit.Need, parsing time.Duration) (*job, error) {
	// The gateway and the catalog parse it, and then each shard process.
	const parses = 4
	if err := d.enter(req.Credentials, admit.Need{Work: parses * parsing, Local: true, Begins: true}); err != nil {
		return nil, err
	}
	d.charged = cost.Request + parses*parsing
	stop := d.stages.time(inBegin)
	j, err := s.start(d, req)
	stop()
	if err != nil {
		return nil, err
	}
	return j, d.reserve(need)
}

// stepView returns the view to send in the step in progress, which says whether the step has low priority.
func (d *driver) stepView(view *wire.View) *wire.View {
	return view.WithLowPriority(d.ticket.IsLowPriority())
}

// delaysOf returns how long the request has waited for the catalog, and for the calls of a round.
//
// A round waits for its slowest call, and slow machines fill first, so the median call may meet no queue in an overload.
// But a few sick machines are no overload. So the slowest call is told apart, and one in 32 in a wide round.
func (d *driver) delaysOf(delaysUs []uint64) admit.Delays {
	if len(delaysUs) == 0 {
		return admit.Delays{}
	}
	slices.Sort(delaysUs)
	last := len(delaysUs) - 1
	return admit.Delays{
		InFlight: d.ticket.InFlight(), Catalog: d.catalogDelay, Shards: microseconds(delaysUs[last*31/32]), Slowest: microseconds(delaysUs[last]),
	}
}

// renew gives the request a new deadline, for a step that isn't bound by the first.
func (d *driver) renew(timeout time.Duration) {
	d.deadline, d.timeout = time.Now().Add(timeout), timeout
}

// queueContext bounds a wait in the queue, so that the work has at least as long.
// The bound varies, or a flood that began together would be refused, and come back, in waves.
func (d *driver) queueContext() (context.Context, context.CancelFunc) {
	patience := time.Until(d.deadline) / 2
	return context.WithTimeout(d.ctx, patience-rand.N(max(1, patience/10)))
}

// reserve ends the step in progress, and waits for the next.
func (d *driver) reserve(need admit.Need) error {
	d.settle()
	defer d.stages.time(inQueue)()
	ctx, cancel := d.queueContext()
	defer cancel()
	return d.ticket.Reserve(ctx, need)
}

// settle ends the step in progress, so that it holds no place while the client reads.
func (d *driver) settle() {
	d.ticket.Settle(d.charged - d.settled)
	d.settled = d.charged
}

func (d *driver) leave() {
	if d.ticket == nil || d.hasLeft {
		return
	}
	d.hasLeft = true
	d.settle()
	d.ticket.Leave()
}

// timeToWork returns how long shards may go on with long work. It is negative once that time is up.
func (d *driver) timeToWork() time.Duration {
	return time.Until(d.deadline) - min(wrapUp, d.timeout/3)
}

// budgetMS converts a time for a request's budget_ms. It is never zero, which would mean no limit.
func budgetMS(d time.Duration) uint32 { return uint32(max(1, d.Milliseconds()+1)) }

// answer is what the shards' answers have in common.
type answer interface {
	GetAnswered() []uint32
	GetWork() *wire.Work
}

// errLate says that a round ended before some shards had answered, though nothing shows that they are missing.
var errLate = api.Errorf(api.CodeUnavailable, "Try again, through another gateway or with a longer timeout.", "this gateway didn't hear from the shards in time")

// roundTrip sends a request to some shards, charges for their work, and returns those that are missing.
// If others are late, the error is errLate, and the answer still holds for the rest. If the cluster
// is so busy that they are likely to have waited for other work, it is admit.ErrOverloaded.
func roundTrip[Req any, A answer](d *driver, in stage, asked []uint32, send func(context.Context, Req, fanout.Patience) (A, fanout.Verdict), req Req) (A, *roaring.Bitmap, error) {
	defer d.stages.time(in)()
	ctx, cancel := context.WithTimeout(d.ctx, max(d.timeToWork()+fanout.WayBack, leastRound))
	defer cancel()
	resp, verdict := send(ctx, req, fanout.PatienceAfter(d.catalogTook))
	d.work.Add(resp.GetWork())
	d.charged += cost.Call + cost.Charged(resp.GetWork())
	if err := d.ctx.Err(); err != nil {
		return resp, nil, err
	}
	missing := unheard(asked, resp.GetAnswered())
	timedOut := !missing.IsEmpty() && ctx.Err() != nil
	someLate := len(verdict.Late) > 0
	// A heavy caller's step gets only spare cores. If no shard had any, none has reported the wait either.
	hadNoTurn := d.ticket.IsLowPriority() && len(resp.GetAnswered()) == 0
	switch {
	case timedOut && d.queue.IsOverloaded(), someLate && (d.ticket.MayWait() || hadNoTurn):
		return resp, nil, admit.ErrOverloaded
	case someLate:
		missing.AndNot(roaring.BitmapOf(verdict.Late...))
		return resp, missing, errLate
	}
	return resp, missing, nil
}

// unheard returns the shards that were asked and did not answer.
func unheard(asked, answered []uint32) *roaring.Bitmap {
	var heard bitset.BitSet // Answers come in no order, and a roaring bitmap would sort them in one by one.
	for _, shard := range answered {
		heard.Set(uint(shard))
	}
	silent := roaring.New()
	for _, shard := range asked {
		if !heard.Test(uint(shard)) {
			silent.Add(shard)
		}
	}
	return silent
}
