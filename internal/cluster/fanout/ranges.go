package fanout

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/wire"
)

const (
	// ownersWayBack is how long before a part's deadline its owner answers with what it has. Shard processes have stopped by then.
	ownersWayBack = WayBack / 2
	// mostHeldShards bounds the shards of all parts that an owner has in flight. With four shards for each process, their calls
	// and usual answers take about 100 MB. A part that is refused is asked directly, with far more packets. So this holds
	// all parts of five times the peak, even if each takes its whole time.
	mostHeldShards = 256 << 10
)

var errOwnerIsFull = status.Error(codes.ResourceExhausted, "this gateway has too many parts of other gateways' searches")

// RangeServer does the parts that other gateways send. It asks only shard processes, so a part makes one hop. It waits
// only briefly for a process that seems gone: the part's sender must see that for itself, and needs the time.
type RangeServer struct {
	wire.UnimplementedRangesServer
	owners *Owners
	// spread is that of owners, which asks directly.
	spread *Spread
	sets   setCache
	held   *semaphore.Weighted
	// pings holds those that answer other gateways' inquiries.
	pings singleflight.Group
}

// NewRangeServer returns the wire.RangesServer of the gateway that has these Owners.
func NewRangeServer(owners *Owners) *RangeServer {
	return &RangeServer{owners: owners, spread: owners.Spread, sets: newSetCache(), held: semaphore.NewWeighted(mostHeldShards)}
}

// begin makes room for a part, and gives its view the sets that came as hashes. Unless it fails, the caller must call end.
func (s *RangeServer) begin(view *wire.View, shards []uint32) (end func(), err error) {
	if err := s.sets.complete(view); err != nil {
		return nil, err
	}
	return s.hold(shards)
}

// hold is begin for a part that has no view.
func (s *RangeServer) hold(shards []uint32) (end func(), err error) {
	hasRoom := s.held.TryAcquire(int64(len(shards)))
	if !hasRoom {
		return nil, errOwnerIsFull
	}
	return func() { s.held.Release(int64(len(shards))) }, nil
}

func (p plan) forAnother() plan {
	p.isPart, p.waits = true, briefly
	return p
}

// Search implements wire.RangesServer.
func (s *RangeServer) Search(ctx context.Context, part *wire.SearchPart) (*wire.PartScans, error) {
	req, all, began := part.Request, int(part.AllShards), clock()
	end, err := s.begin(req.View, req.Shards)
	if err != nil {
		return nil, err
	}
	defer end()
	found, _ := s.spread.search(ctx, s.spread.searchPlan(req, 0).forAnother(), req, req.Shards, all)
	found.Scans = condense(found.Scans, int(req.Limit), int(Quota(req.Limit, len(req.Shards), all)))
	return &wire.PartScans{
		Answered: found.Answered, Scans: found.Scans, Loads: found.Loads, SlowestProcess: found.Slowest.Process,
		SlowestUs: uint64(found.Slowest.Took.Microseconds()), SlowestInsideUs: uint64(found.Slowest.Inside.Microseconds()),
		GatewayWaitUs: uint64(s.spread.batcher.backlog().Microseconds()), HandlerUs: uint64((clock() - began).Microseconds()),
		Bypassed: s.owners.bypassed(), Noise: s.owners.ownNoise(), TwinlessUs: uint64(found.twinless.Microseconds()),
	}, nil
}

// foundIn undoes the last step of Search. A nil part has nothing.
func foundIn(part *wire.PartScans) *Found {
	slowest := Wait{Process: part.GetSlowestProcess(), Took: microseconds(part.GetSlowestUs()), Inside: microseconds(part.GetSlowestInsideUs())}
	return &Found{Answered: part.GetAnswered(), Scans: part.GetScans(), Loads: part.GetLoads(), Slowest: slowest}
}

// Count implements wire.RangesServer.
func (s *RangeServer) Count(ctx context.Context, req *wire.CountRequest) (*wire.CountResponse, error) {
	end, err := s.begin(req.View, req.Shards)
	if err != nil {
		return nil, err
	}
	defer end()
	counted, _ := s.spread.count(ctx, s.spread.countPlan(req, 0).forAnother(), req, req.Shards)
	return counted, nil
}

// Lookup implements wire.RangesServer.
func (s *RangeServer) Lookup(ctx context.Context, req *wire.LookupRequest) (*wire.LookupResponse, error) {
	shards := wire.ShardsOf(req.Wants)
	end, err := s.hold(shards)
	if err != nil {
		return nil, err
	}
	defer end()
	found, _ := s.spread.lookUp(ctx, s.spread.lookupPlan(req, 0).forAnother(), req, byShard(req.Wants), shards)
	return found, nil
}

// Ping implements wire.RangesServer.
func (s *RangeServer) Ping(context.Context, *wire.Empty) (*wire.OwnerState, error) {
	quiet := clock() - time.Duration(s.spread.lastAnswer.Load())
	return &wire.OwnerState{QuietUs: uint64(quiet.Microseconds()), Noise: s.owners.ownNoise()}, nil
}
