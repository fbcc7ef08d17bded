// Package searcher runs a search from its catalog read to its answer: it waits its turn,
// fans out, merges a page, and says exactly what the page leaves out.
//
// A shard leaves a gap unless it answered every round. That is worked out from the shards that were heard,
// never from the failures that happened to be seen. The gap is a missing shard, or else time that ran out.
//
// To follow a search, start at Search in page.go. A driver (driver.go) makes each round trip. The frontier
// (frontier.go) says what to ask next, rounds.go asks it, estimate.go decides whether a costly search may go on,
// and deliver.go fetches the lines and writes the page. Counts, exports and file views use the same driver.
package searcher

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/time/rate"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/search/advice"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// A call to the catalog gets the time that its request has left, within these bounds. Without the catalog there is no
	// answer at all, so even the shortest timeout leaves time for a hedge. The longest outlasts an election in etcd.
	leastCatalogTime = 500 * time.Millisecond
	mostCatalogTime  = 2 * time.Second
	lookupTimeout    = 3 * time.Second
	// anywhereTimeout lets a replica read thousands of files from a disk.
	anywhereTimeout = 30 * time.Second
	digestTimeout   = 5 * time.Minute
)

// Catalog is what a search needs of a catalogclient.Client.
type Catalog interface {
	Begin(context.Context, *wire.BeginRequest) (*wire.BeginResponse, error)
	Describe(ctx context.Context, begin *wire.BeginResponse, repos []uint32) ([]*wire.RepoName, error)
	ListReadable(context.Context, *wire.ListReadableRequest) (*wire.ListReadableResponse, error)
	HoldPin(context.Context, *wire.PinRequest) error
}

// Config connects a Searcher.
type Config struct {
	Catalog Catalog
	Shards  fanout.Shards
	// OwnRange, if set, is that of the fanout.Owners in Shards.
	OwnRange func(shards []uint32) []uint32
	// Queue is the gateway's.
	Queue *admit.Queue
	// Signer signs exports' cursors. With none, only this Searcher can resume its exports.
	Signer *rpc.Signer
}

// Searcher is safe for concurrent use.
type Searcher struct {
	Config
	slow slowQueries
	// exportsEnd is set by EndExports.
	exportsEnd atomic.Bool
	// hasLargeShards is what noteShardSize last found.
	hasLargeShards atomic.Bool
	// slowLog limits the log's lines about slow searches, since under overload all are slow.
	slowLog *rate.Limiter
	// ahead limits the calls of BeginAhead.
	ahead *rate.Limiter
	rooms []sourceRoom
	// wideRefs has a byte for each of wideRefsAtOnce.
	wideRefs *admit.Queue
}

// New returns a Searcher.
func New(config Config) *Searcher {
	if config.Signer == nil {
		config.Signer = rpc.NewSigner(rpc.NewSecret())
	}
	return &Searcher{
		Config:   config,
		slowLog:  rate.NewLimiter(slowLinesPerSecond, slowLinesPerSecond),
		ahead:    rate.NewLimiter(aheadPerSecond, aheadBurst),
		rooms:    newSourceRooms(),
		wideRefs: admit.NewRoom(wideRefsAtOnce),
	}
}

// job is what pages, counts and exports have in common: a query at its snapshot, and the gaps that its answer has so far.
type job struct {
	*Searcher
	caller *wire.Credentials
	query  *query.Query
	begin  *wire.BeginResponse
	// confirmation is nil unless begin is provisional.
	confirmation *confirmation
	// shards lists those in scope that have answered every round so far.
	shards []uint32
	gaps   gaps
	// names is nil unless the job is a part of a larger answer.
	names *fixedNames
	// rankedAt is the log's head at the first page, if this is a later one.
	rankedAt uint64
	// due is when the answer is due, or nil if it has no such time.
	due      *time.Time
	drivenBy *driver
	// arrivals is nil unless the job is a watch's. It returns the part of the View's range that is still wanted.
	arrivals func() *wire.Arrivals
}

// gaps is what an answer leaves out, besides later pages.
type gaps struct {
	missing     *roaring.Bitmap
	outOfBudget bool
	oversized   int
	obstacles   query.Obstacles
}

// start parses the query, and reads its snapshot and its caller's rights from the catalog.
func (s *Searcher) start(d *driver, req *wire.BeginRequest) (*job, error) {
	q, err := advice.Parse(req.Query)
	if err != nil {
		return nil, err
	}
	begun, err := s.beginCharged(d, req, q)
	if err != nil {
		return nil, err
	}
	d.catalogTook = begun.took
	d.catalogDelay = max(0, begun.took-refsWork(begun.BeginResponse, nil))
	j := s.newJob(d, req.Credentials, q, begun.BeginResponse)
	if begun.Provisional != nil {
		j.confirmation = s.beginConfirming(d, req, begun.BeginResponse)
	}
	return j, nil
}

// beginCharged is beginWithinRoom, and charges the request for the catalog's work.
func (s *Searcher) beginCharged(d *driver, req *wire.BeginRequest, q *query.Query) (*Begun, error) {
	begun, err := s.beginWithinRoom(d, req, q)
	if err != nil {
		d.charged += refsWork(nil, err)
		return nil, err
	}
	d.charged += refsWork(begun.BeginResponse, nil)
	return begun, nil
}

// refsWork returns what the catalog spent on a query's refs and groups, given the outcome of Begin.
func refsWork(begin *wire.BeginResponse, err error) time.Duration {
	if api.HasCode(err, api.CodeTooManyRefs) || api.HasCode(err, api.CodeTooManyRepos) || api.HasCode(err, api.CodeTooBroad) {
		return cost.MostRefsWork // A refusal doesn't say how far the catalog got.
	}
	return microseconds(begin.GetRefsUs())
}

func (s *Searcher) newJob(d *driver, who *wire.Credentials, q *query.Query, begin *wire.BeginResponse) *job {
	begin.View.User = admit.CallerOf(who).ID()
	j := &job{Searcher: s, caller: who, query: q, begin: begin, shards: begin.Shards, due: &d.deadline, drivenBy: d}
	j.gaps.missing = roaring.New()
	if !begin.Scoped {
		j.shards = begin.Cluster.Serving().List()
	}
	return j
}

// catalogContext bounds one call to the catalog, for an answer that is due at a time, if at any.
func catalogContext(ctx context.Context, due *time.Time) (context.Context, context.CancelFunc) {
	limit := mostCatalogTime
	if due != nil {
		limit = CatalogTime(time.Until(*due))
	}
	return context.WithTimeout(ctx, limit)
}

// lose counts shards as missing, and asks them no more.
func (j *job) lose(shards *roaring.Bitmap) {
	if !shards.IsEmpty() {
		j.gaps.missing.Or(shards)
		j.shards = slices.DeleteFunc(slices.Clone(j.shards), shards.Contains)
	}
}

// scan makes a round trip of a search or an export.
func (j *job) scan(d *driver, in stage, req *wire.SearchRequest) (*fanout.Found, *roaring.Bitmap, error) {
	req.View = d.stepView(j.begin.View)
	if j.arrivals != nil {
		req.View = req.View.WithArrivals(j.arrivals())
	}
	found, missing, err := roundTrip(d, in, req.Shards, j.searchShards, req)
	if !j.holds() {
		return found, nil, errUnconfirmed
	}
	d.charged += time.Duration(found.Processes())*cost.Call + cost.Lookups(len(req.View.Query), len(req.Shards))
	load := j.loadOf(found)
	load.Delays, load.IsWide = d.delaysOf(found.Loads.GetDelaysUs()), 10*len(req.Shards) >= 9*j.begin.Cluster.Serving().Len()
	j.Queue.Report(load)
	return found, missing, err
}

// loadOf returns what the shards said of their cores.
func (j *job) loadOf(found *fanout.Found) admit.Load {
	loads := found.Loads
	if loads.GetCores() == 0 || len(found.Answered) == 0 {
		return admit.Load{}
	}
	cluster := j.begin.Cluster
	highWaits, lowWaits := slices.Clone(loads.HighPriorityWaitsUs), slices.Clone(loads.LowPriorityWaitsUs)
	for i, highWait := range highWaits {
		lowWaits[i] += highWait
	}
	slices.Sort(highWaits)
	last := len(highWaits) - 1
	coresPerReplica := loads.Cores / float64(len(found.Answered))
	return admit.Load{
		Cores:            coresPerReplica * float64(cluster.Serving().Len()*int(cluster.Replicas)),
		HighPriorityWait: median(highWaits), LowPriorityWait: median(lowWaits),
		BusierWait: microseconds(highWaits[last*19/20]), LongestWait: microseconds(highWaits[last]),
	}
}

func microseconds(us uint64) time.Duration { return time.Duration(us) * time.Microsecond }

func median(waitsUs []uint64) time.Duration {
	slices.Sort(waitsUs)
	return microseconds(waitsUs[len(waitsUs)/2])
}

func (j *job) want(id []byte) *wire.Want {
	return &wire.Want{Shard: j.begin.Cluster.Serving().ShardOf(blob.ID(id)), Blob: id}
}

// Lookup returns those of the blobs that have a live location at an epoch, and
// whether every shard concerned answered.
func (s *Searcher) Lookup(ctx context.Context, at wire.Point, ids []blob.ID, text bool) (found map[blob.ID]*wire.Found, complete bool) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	return s.lookUp(ctx, at, ids, &wire.LookupRequest{Text: text})
}

// FindAnywhere returns those of the blobs that are live on any replica, or in a folder that one has set aside.
func (s *Searcher) FindAnywhere(ctx context.Context, at wire.Point, ids []blob.ID) map[blob.ID]*wire.Found {
	ctx, cancel := context.WithTimeout(ctx, anywhereTimeout)
	defer cancel()
	found, _ := s.lookUp(ctx, at, ids, &wire.LookupRequest{Anywhere: true})
	return found
}

func (s *Searcher) lookUp(ctx context.Context, at wire.Point, ids []blob.ID, req *wire.LookupRequest) (found map[blob.ID]*wire.Found, complete bool) {
	req.History, req.Epoch, req.Hash = at.Cluster.History(), at.Epoch, at.Hash
	var asked []uint32
	for _, id := range ids {
		shard := at.Cluster.Serving().ShardOf(id)
		req.Wants = append(req.Wants, &wire.Want{Shard: shard, Blob: id[:]})
		asked = append(asked, shard)
		if req.Anywhere && at.Cluster.IsSplitting(shard) {
			req.Wants = append(req.Wants, &wire.Want{Shard: at.Cluster.OtherHolder(id), Blob: id[:]})
		}
	}
	resp, _ := s.Shards.Lookup(ctx, req, 0)
	found = make(map[blob.ID]*wire.Found, len(resp.GetFound()))
	for _, f := range resp.GetFound() {
		found[blob.ID(f.Blob)] = f
	}
	return found, unheard(asked, resp.GetAnswered()).IsEmpty()
}

// Digest asks every shard what it holds of the repositories with ids in [first, last].
func (s *Searcher) Digest(ctx context.Context, at wire.Point, first, last uint32) (*wire.DigestResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, digestTimeout)
	defer cancel()
	req := &wire.DigestRequest{
		History: at.Cluster.History(), Epoch: at.Epoch, Hash: at.Hash, Shards: at.Cluster.Serving().List(), First: first, Last: last,
	}
	return s.Shards.Digest(ctx, req), nil
}

// CatalogTime returns how long a call to the catalog may take, for a request that has so much of its timeout left.
func CatalogTime(left time.Duration) time.Duration {
	return min(max(left, leastCatalogTime), mostCatalogTime)
}
