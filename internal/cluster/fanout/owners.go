package fanout

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/wire"
)

// leastRange is the fewest routes that are worth a call to another gateway.
const leastRange = wideRoutes / 2

// Owners implements Shards for one of several gateways, which share the calls of their wide searches.
//
// If each gateway asked every process itself, its packets would grow with both its searches and the cluster's
// width, and more gateways would only leave fewer searches to share a packet. So the routes are cut, in their order,
// into one range for each gateway, which is that range's owner. A wide search, count or lookup is cut into a part for each range.
// An owner gets the parts of all gateways' searches, and its batches carry many of them to few processes.
//
// An owner is only a shortcut. Whatever it doesn't deliver, the gateway that has the search asks for directly, and
// no verdict ever travels: a shard is missing only on that gateway's own evidence. Each process gets the very
// request that it would get directly, and the scans come back with all that the search can use of them. So an owner can cost time, but can't change an answer.
// For the same reason nobody has to agree on the ranges. Any gateway serves any shards, and an old list or map costs only packets.
//
// Narrow requests, exports, fetches and lookups of text go directly, as do all requests of a lone gateway. See relay
// for the course of one part, reputation and noise for when an owner is bypassed, and RangeServer for the owner's side.
type Owners struct {
	*Spread
	self string
	dial func(address string) wire.RangesClient
	// races bounds the parts that are run here as well because their owners are late. One request in ten may have a race
	// in vain. A race that beats its owner costs only that part's share of the request, so those add at most a tenth to the shards' calls.
	races hedge.Budget
	// roster is nil before the first List.
	roster atomic.Pointer[roster]

	// mu also guards each owner's reputation and noise.
	mu sync.Mutex
	// gateways is in order of address, with nil for this one. It is replaced, never changed.
	gateways []*owner
	noise    noise
}

// owner is another gateway.
type owner struct {
	monitor
	address    string
	client     wire.RangesClient
	reputation reputation
	// noise is what it last said of its machine, or nil.
	noise *wire.Noise
	// waited is how long work waited for its cores, as it said at the reading of clock in waitedAt.
	waited, waitedAt atomic.Int64
	// lastAnswer is the reading of clock at which a shard process last answered it, as of its last ping.
	lastAnswer atomic.Int64
	// ranAt is a reading of clock at which it surely ran, and pingedAt that of the ping that is under way, if any.
	ranAt    atomic.Int64
	pingedAt atomic.Pointer[time.Duration]
	// twinless is what it last said of its slowest machine, and leastDelay the shortest of its last part's delays, with the way there and back.
	twinless, leastDelay recent
	// bypassesThis is what it last said of this gateway.
	bypassesThis atomic.Bool
}

// NewOwners returns the Shards of the gateway at an address. It is alone until List says otherwise.
func NewOwners(spread *Spread, self string, probe *sched.Probe, dial func(address string) wire.RangesClient) *Owners {
	spread.batcher.coreWait = probe.Wait
	return &Owners{Spread: spread, self: self, dial: dial}
}

// List takes the addresses of all gateways, sorted.
func (o *Owners) List(addresses []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	gateways := make([]*owner, len(addresses))
	for i, address := range addresses {
		if address != o.self {
			gateways[i] = o.ownerAt(address)
		}
	}
	o.gateways = gateways
	o.ways.list(slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return address == o.self }))
	o.publish()
}

func (o *Owners) ownerAt(address string) *owner {
	for _, known := range o.gateways {
		if known != nil && known.address == address {
			return known
		}
	}
	added := &owner{address: address, client: o.dial(address)}
	added.askNothing = func(ctx context.Context) error {
		began := clock()
		added.pingedAt.Store(&began)
		defer added.pingedAt.Store(nil)
		state, err := added.client.Ping(ctx, &wire.Empty{})
		if err == nil {
			added.ranAt.Store(int64(began))
			added.lastAnswer.Store(int64(clock() - microseconds(state.QuietUs)))
			o.hearNoise(added, state.Noise)
		}
		return err
	}
	return added
}

// Delay returns how long a search's work waits for a core of this gateway, or of the median one if that is longer. A few slow owners are no overload.
func (o *Owners) Delay() time.Duration {
	const waitLasts = 200 * time.Millisecond
	o.mu.Lock()
	gateways := o.gateways
	o.mu.Unlock()
	own, now := o.batcher.backlog(), clock()
	waits := []time.Duration{own}
	for _, other := range gateways {
		if other != nil && now-time.Duration(other.waitedAt.Load()) < waitLasts {
			waits = append(waits, time.Duration(other.waited.Load()))
		}
	}
	slices.Sort(waits)
	return max(own, waits[(len(waits)-1)/2])
}

// Bypasses reports whether the gateway at an address has failed or been slow, and so gets no parts from this one.
func (o *Owners) Bypasses(address string) bool { return slices.Contains(o.bypassed(), address) }

func (o *Owners) bypassed() (addresses []string) {
	if r := o.roster.Load(); r != nil {
		return r.bypassed
	}
	return nil
}

// hearOpinion takes the list of those that another gateway bypasses.
func (o *Owners) hearOpinion(of *owner, bypassed []string) {
	bypassesThis := slices.Contains(bypassed, o.self)
	if of.bypassesThis.Swap(bypassesThis) == bypassesThis {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.publish()
}

// hearNoise takes what another gateway says of its machine.
func (o *Owners) hearNoise(of *owner, said *wire.Noise) {
	o.mu.Lock()
	defer o.mu.Unlock()
	stoodAside := of.noise.GetStandsAside()
	of.noise = said
	if said.GetStandsAside() != stoodAside {
		o.publish()
	}
}

// noteHop takes the time that a part spent on the way to its owner and back.
func (o *Owners) noteHop(hop time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if isDue := o.noise.note(hop, clock()); !isDue {
		return
	}
	var others []time.Duration
	for _, other := range o.gateways {
		if other != nil && other.reputation.use != bypassedAsFailed && other.noise.GetUsualHopUs() > 0 {
			others = append(others, microseconds(other.noise.UsualHopUs))
		}
	}
	wasNoisy := o.noise.isNoisy
	o.noise.compare(others)
	if o.noise.isNoisy != wasNoisy {
		standsAside.Set(0)
		if o.noise.isNoisy {
			standsAside.Set(1)
		}
		o.publish()
	}
}

func (o *Owners) ownNoise() *wire.Noise {
	o.mu.Lock()
	defer o.mu.Unlock()
	return &wire.Noise{UsualHopUs: uint64(o.noise.reported().Microseconds()), StandsAside: o.noise.isNoisy}
}

// judge changes an owner's reputation.
func (o *Owners) judge(judged *owner, event func(*reputation)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	before := judged.reputation.use
	event(&judged.reputation)
	if after := judged.reputation.use; after != before {
		slog.Info("another gateway "+useNews[after], "gateway", judged.address)
		o.publish()
	}
}

// judgeBeaten notes that this gateway has done a part sooner than its owner. The part began at a reading of clock.
func (o *Owners) judgeBeaten(beaten *owner, began time.Duration) {
	o.judge(beaten, func(s *reputation) {
		if counted := s.lose(began, clock(), o.maySpareAnother()); !counted {
			return
		}
		// So an owner's losses mount only if it has well over its share of all.
		for _, other := range o.gateways {
			if other != nil && other != beaten {
				other.reputation.forgive(1.5 / float64(len(o.gateways)))
			}
		}
	})
}

// maySpareAnother lets a third of the gateways, rounded up, be bypassed as slow. Like the three below, it needs the lock.
// Those that stand aside aren't counted, since an owner that loses races is worse than they are.
func (o *Owners) maySpareAnother() bool { return 3*o.countWith(bypassedAsSlow) < len(o.gateways) }

func (o *Owners) countWith(u use) (owners int) {
	for _, other := range o.gateways {
		if other != nil && other.reputation.use == u {
			owners++
		}
	}
	return owners
}

// isBypassedByMost reports whether several of the owners that this gateway uses, and over half, bypass it.
// It then gives up its own range too. It can't see its own stalls in a race, and the heirs' batches go there anyway.
func (o *Owners) isBypassedByMost() bool {
	against := 0
	for _, other := range o.gateways {
		if other != nil && other.reputation.use == inUse && other.bypassesThis.Load() {
			against++
		}
	}
	return against > max(1, o.countWith(inUse)/2)
}

func (o *Owners) publish() {
	r := &roster{gateways: o.gateways, inUse: make([]bool, len(o.gateways))}
	for i, other := range o.gateways {
		switch {
		case other == nil:
			r.inUse[i] = !o.noise.isNoisy && !o.isBypassedByMost()
		case other.reputation.use == inUse:
			r.inUse[i] = !other.noise.GetStandsAside()
		default:
			r.bypassed = append(r.bypassed, other.address)
		}
	}
	o.roster.Store(r)
	bypassedOwners.Set(float64(len(r.bypassed)))
}

// portion is the shards of a request that go to one owner, or with none are asked from here.
type portion struct {
	owner  *owner
	shards []uint32
}

// division is a request's shards by who is to ask for them.
type division struct {
	portions []portion
	// forgone is what the owners that are bypassed would have had. The portions have those shards too.
	forgone []portion
}

func addTo(portions []portion, to *owner, shards []uint32) []portion {
	i := slices.IndexFunc(portions, func(p portion) bool { return p.owner == to })
	if i < 0 {
		i = len(portions)
		portions = append(portions, portion{owner: to})
	}
	portions[i].shards = append(portions[i].shards, shards...)
	return portions
}

// cut divides a request's shards by range. It returns false if the request is to go directly.
func (o *Owners) cut(shards []uint32, mayShare bool) (d division, isWide bool) {
	r := o.roster.Load()
	if r == nil || len(r.gateways) < 2 || len(shards) < wideRoutes || !mayShare || !o.hasMap() {
		return d, false
	}
	routes, patience := 0, o.surroundings.patience()
	for route, run := range o.runs(shards) {
		routes++
		to, bypassed := r.ownerOf(route, patience)
		d.portions = addTo(d.portions, to, run)
		if bypassed != nil {
			d.forgone = addTo(d.forgone, bypassed, run)
		}
	}
	if routes < wideRoutes {
		return d, false
	}
	// A gateway without a range forgoes nothing, and needs trials all the same to be used again.
	for i, other := range r.gateways {
		if other != nil && !r.inUse[i] && !slices.ContainsFunc(d.forgone, func(p portion) bool { return p.owner == other }) {
			d.forgone = addTo(d.forgone, other, d.portions[0].shards)
		}
	}
	return d, true
}

// OwnRange returns those of a wide search's shards that this gateway asks itself, less any that seem lost. Its batches go to their
// processes anyway, so a round on them alone adds no packet. A gateway without a range has packets to spare, and may ask any.
func (o *Owners) OwnRange(shards []uint32) []uint32 {
	r, patience := o.roster.Load(), o.surroundings.patience()
	if r == nil || !o.hasMap() {
		return nil
	}
	var own, others []uint32
	for route, run := range o.runs(shards) {
		if route == nil || route.seemsGone(patience) {
			continue
		}
		if to, _ := r.ownerOf(route, patience); to == nil {
			own = append(own, run...)
		} else if len(own) == 0 {
			others = append(others, run...)
		}
	}
	if len(own) == 0 {
		return others
	}
	return own
}

// Search implements Shards.
func (o *Owners) Search(ctx context.Context, req *wire.SearchRequest, patience Patience) (*Found, Verdict) {
	parts, isWide := o.cut(req.Shards, !req.View.Background)
	if !isWide {
		return o.Spread.Search(ctx, req, patience)
	}
	views := newViews(req.View)
	r := &relay[*Found]{Owners: o, plan: o.searchPlan(req, patience)}
	r.direct = func(ctx context.Context, p plan, shards []uint32) (*Found, Verdict) {
		return o.search(ctx, p, req, shards, len(req.Shards))
	}
	r.askOwner = func(ctx context.Context, to *owner, shards []uint32) (*Found, error) {
		began := clock()
		scans, err := withView(views, func(view *wire.View) (*wire.PartScans, error) {
			part := narrow(req, shards, len(shards))
			part.View = view
			return to.client.Search(ctx, &wire.SearchPart{Request: part, AllShards: uint32(len(req.Shards))})
		})
		if err == nil {
			hop := clock() - began - microseconds(scans.HandlerUs)
			hopSeconds.Observe(hop.Seconds())
			addHop(scans.Loads, hop)
			to.waited.Store(int64(microseconds(scans.GatewayWaitUs)))
			to.waitedAt.Store(int64(clock()))
			o.noteHop(hop)
			o.hearNoise(to, scans.Noise)
			to.ranAt.Store(int64(clock() - hop))
			to.leastDelay.set(leastDelay(scans.Loads))
			to.twinless.set(microseconds(scans.TwinlessUs))
			o.surroundings.noteLines(scans.Loads, microseconds(scans.TwinlessUs))
			o.hearOpinion(to, scans.Bypassed)
		}
		return foundIn(scans), err
	}
	answers, verdict := r.run(ctx, parts)
	return mergeFound(answers), verdict
}

// Count implements Shards.
func (o *Owners) Count(ctx context.Context, req *wire.CountRequest, patience Patience) (*wire.CountResponse, Verdict) {
	parts, isWide := o.cut(req.Shards, !req.View.Background)
	if !isWide {
		return o.Spread.Count(ctx, req, patience)
	}
	views := newViews(req.View)
	r := &relay[*wire.CountResponse]{Owners: o, plan: o.countPlan(req, patience)}
	r.direct = func(ctx context.Context, p plan, shards []uint32) (*wire.CountResponse, Verdict) {
		return o.count(ctx, p, req, shards)
	}
	r.askOwner = func(ctx context.Context, to *owner, shards []uint32) (*wire.CountResponse, error) {
		return withView(views, func(view *wire.View) (*wire.CountResponse, error) {
			return to.client.Count(ctx, narrowCount(req, view, shards))
		})
	}
	answers, verdict := r.run(ctx, parts)
	return MergeCounts(answers), verdict
}

// Lookup implements Shards.
func (o *Owners) Lookup(ctx context.Context, req *wire.LookupRequest, patience Patience) (*wire.LookupResponse, Verdict) {
	parts, isWide := o.cut(wire.ShardsOf(req.Wants), mayShareTheWay(req))
	if !isWide {
		return o.Spread.Lookup(ctx, req, patience)
	}
	wants := byShard(req.Wants)
	r := &relay[*wire.LookupResponse]{Owners: o, plan: o.lookupPlan(req, patience)}
	r.direct = func(ctx context.Context, p plan, shards []uint32) (*wire.LookupResponse, Verdict) {
		return o.lookUp(ctx, p, req, wants, shards)
	}
	r.askOwner = func(ctx context.Context, to *owner, shards []uint32) (*wire.LookupResponse, error) {
		return to.client.Lookup(ctx, NarrowLookup(req, wants.of(shards)))
	}
	answers, verdict := r.run(ctx, parts)
	return mergeLookups(answers), verdict
}
