// Package catalogclient is how other processes call the catalog. It hedges across
// replicas, finds the leader, and caches the names of repositories for searches.
package catalogclient

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// readHedge is the time after which a read goes to a second replica too.
	readHedge = 60 * time.Millisecond
	// SearchHedge is the same for the reads that a search waits for, and is several times as long as a healthy one.
	// Such early hedges come out of a budget, which holds up to savedHedges.
	SearchHedge = 10 * time.Millisecond
	savedHedges = 20
	// ConfirmationHedge is about as long as the round that runs meanwhile. Another replica has to ask the witnesses
	// anew, and so may replace an answer that the first would have confirmed.
	ConfirmationHedge = 30 * time.Millisecond
	// repoOverdue is when GetRepo is hedged whatever its budget. Each push makes that call, and in an import every
	// catalog takes longer than readHedge over an entry. All three would then answer each call.
	repoOverdue = 500 * time.Millisecond
	// retryPause spaces the attempts on a replica that fails at once.
	retryPause = 50 * time.Millisecond
	// callTimeout outlasts an election in etcd followed by one among catalogs.
	callTimeout = 15 * time.Second
	// SeekEvery spaces the looks for a follower while the leader serves reads.
	SeekEvery = time.Second
	// streamSilence is four missed heartbeats of the leader.
	streamSilence = 4 * leader.Heartbeat
)

// Client calls whichever catalog replica answers, and finds the leader for calls
// that need it. Its errors are *api.Error. It is safe for concurrent use.
type Client struct {
	// known has the catalogs that it was given, and then those that it has learnt of.
	known atomic.Pointer[[]wire.CatalogClient]
	// The replicas that last served a search, and any other read. See leaveLeader.
	beginReplica, reader atomic.Int32
	leader               *leadership
	// searchHedges and repoHedges are apart, so that an import leaves searches theirs.
	searchHedges, repoHedges hedge.Budget
	seeks                    *rate.Limiter
	names                    *names
	pins                     sharedPins
	waiters                  waiters
	// unlisted is nil for a client that can dial nobody else.
	unlisted *unlisted
	cutWatch *cutWatch
	// reportFailed says that the last report didn't reach the leader.
	reportFailed atomic.Bool
	// reportsAnswered counts those that did.
	reportsAnswered atomic.Uint64
	// damaged is the last long set of damaged repositories that a Begin returned.
	damaged atomic.Pointer[wire.RepoSet]
}

// New returns a client for the catalogs at addrs, of which there must be some.
func New(pool *rpc.Pool, addrs []string) *Client {
	links := &links{dial: pool.Mux}
	return NewDialing(addrs, rand.IntN(len(addrs)), links.catalogAt)
}

// NewFromStubs returns a client for these replicas. Its reads begin at replicas[first].
func NewFromStubs(replicas []wire.CatalogClient, first int) *Client {
	c := &Client{leader: newLeadership(), seeks: rate.NewLimiter(rate.Every(SeekEvery), 1), names: newNames(), cutWatch: newCutWatch()}
	c.beginReplica.Store(int32(first))
	c.reader.Store(int32(first))
	c.known.Store(&replicas)
	return c
}

func (c *Client) replicas() []wire.CatalogClient { return *c.known.Load() }

// replica takes any number, since the list may have shrunk since one was chosen.
func (c *Client) replica(number int) wire.CatalogClient {
	replicas := c.replicas()
	return replicas[number%len(replicas)]
}

type method[Req, Resp any] func(wire.CatalogClient, context.Context, Req, ...grpc.CallOption) (Resp, error)

func read[Req, Resp any](ctx context.Context, c *Client, m method[Req, Resp], req Req) (Resp, error) {
	return call(ctx, c, &c.reader, readHedge, callTimeout, m, req)
}

// readForSearch hedges sooner than read does.
func readForSearch[Req, Resp any](ctx context.Context, c *Client, favourite *atomic.Int32, delay time.Duration, m method[Req, Resp], req Req) (Resp, error) {
	return try(ctx, c, hedge.Policy{Favourite: favourite, Delay: delay, MayHedge: budgetedUntil(&c.searchHedges, readHedge), Limit: callTimeout}, m, req)
}

// budgetedUntil counts a call that begins now, and returns its hedge.Policy.MayHedge. Its hedges come out of a budget until it is overdue.
func budgetedUntil(budget *hedge.Budget, overdue time.Duration) func() bool {
	began := time.Now()
	budget.Earn(1)
	return func() bool { return time.Since(began) >= overdue || budget.Spend(savedHedges) }
}

// call asks the favourite replica, then the next whenever one fails or is slow. Every call is idempotent.
func call[Req, Resp any](ctx context.Context, c *Client, favourite *atomic.Int32, delay, limit time.Duration, m method[Req, Resp], req Req) (Resp, error) {
	return try(ctx, c, hedge.Policy{Favourite: favourite, Delay: delay, Limit: limit}, m, req)
}

func try[Req, Resp any](ctx context.Context, c *Client, policy hedge.Policy, m method[Req, Resp], req Req) (Resp, error) {
	return tryEach(ctx, c, policy, func(ctx context.Context, i int) (Resp, error) { return m(c.replica(i), ctx, req) })
}

func tryEach[Resp any](ctx context.Context, c *Client, policy hedge.Policy, attempt func(ctx context.Context, replica int) (Resp, error)) (none Resp, _ error) {
	linked := c.cutWatch.whileLinked()
	if linked.Err() != nil {
		return none, errCutOff
	}
	policy.Final, policy.Stop = rpc.IsFinal, linked.Done()
	resp, err := tryUntilFinal(ctx, c, policy, attempt)
	if !rpc.IsFinal(err) && linked.Err() != nil {
		return none, errCutOff
	}
	return resp, err
}

func tryUntilFinal[Resp any](ctx context.Context, c *Client, policy hedge.Policy, attempt func(ctx context.Context, replica int) (Resp, error)) (Resp, error) {
	policy.Peers, policy.Pause = len(c.replicas()), retryPause
	// A follower's hedge goes to another follower. The leader would keep the reads that it won, until leaveLeader moved them.
	policy.Backwards = int(policy.Favourite.Load()+1)%policy.Peers == int(c.leader.favourite.Load())
	resp, err := hedge.Call(ctx, policy, attempt)
	if !rpc.IsFinal(err) {
		return resp, rpc.Unavailable("no catalog answered: %v", err)
	}
	return resp, err
}

// GetRepo reads one repository.
func (c *Client) GetRepo(ctx context.Context, req *wire.GetRepoRequest) (*wire.GetRepoResponse, error) {
	c.leaveLeader(ctx, false)
	policy := hedge.Policy{Favourite: &c.reader, Delay: readHedge, MayHedge: budgetedUntil(&c.repoHedges, repoOverdue), Limit: callTimeout}
	return try(ctx, c, policy, wire.CatalogClient.GetRepo, req)
}

// ListRepos reads a page of all repositories.
func (c *Client) ListRepos(ctx context.Context, req *wire.ListReposRequest) (*wire.ListReposResponse, error) {
	return read(ctx, c, wire.CatalogClient.ListRepos, req)
}

// GetTeam reads one team.
func (c *Client) GetTeam(ctx context.Context, req *wire.GetTeamRequest) (*wire.GetTeamResponse, error) {
	return read(ctx, c, wire.CatalogClient.GetTeam, req)
}

// ListSyncs reads a page of the syncs' reports.
func (c *Client) ListSyncs(ctx context.Context, req *wire.ListSyncsRequest) (*wire.ListSyncsResponse, error) {
	return read(ctx, c, wire.CatalogClient.ListSyncs, req)
}

// ListFormerNames reads a page of the names that repositories have lost.
func (c *Client) ListFormerNames(ctx context.Context, req *wire.ListFormerNamesRequest) (*wire.ListFormerNamesResponse, error) {
	return read(ctx, c, wire.CatalogClient.ListFormerNames, req)
}

// ListTeams reads a page of teams' names.
func (c *Client) ListTeams(ctx context.Context, req *wire.ListTeamsRequest) (*wire.ListTeamsResponse, error) {
	return read(ctx, c, wire.CatalogClient.ListTeams, req)
}

// ListTokens reads a page of tokens.
func (c *Client) ListTokens(ctx context.Context, req *wire.ListTokensRequest) (*wire.ListTokensResponse, error) {
	return read(ctx, c, wire.CatalogClient.ListTokens, req)
}

// ListWatches reads a caller's watches.
func (c *Client) ListWatches(ctx context.Context, req *wire.ListWatchesRequest) (*wire.ListWatchesResponse, error) {
	return read(ctx, c, wire.CatalogClient.ListWatches, req)
}

// Identify says whose some tokens are.
func (c *Client) Identify(ctx context.Context, req *wire.IdentifyRequest) (*wire.IdentifyResponse, error) {
	return readForSearch(ctx, c, &c.beginReplica, SearchHedge, wire.CatalogClient.Identify, req)
}

// GetCheckpoints lists a shard's checkpoints. It may fail with release.ErrOutdated.
func (c *Client) GetCheckpoints(ctx context.Context, req *wire.GetCheckpointsRequest) (*wire.GetCheckpointsResponse, error) {
	kept, err := read(ctx, c, wire.CatalogClient.GetCheckpoints, req)
	if err != nil {
		return nil, err
	}
	return kept, release.CheckCluster(kept.Format)
}

// GetMap returns a map newer than req.After, once there is one.
func (c *Client) GetMap(ctx context.Context, req *wire.GetMapRequest) (*wire.Map, error) {
	return read(ctx, c, wire.CatalogClient.GetMap, req)
}

// Status describes the cluster as the leader sees it.
func (c *Client) Status(ctx context.Context, req *wire.Empty) (*wire.ClusterStatus, error) {
	return askLeader(ctx, c, orRelayed(c, wire.CatalogClient.Status, wire.CatalogClient.RelayStatus), req)
}

// Report passes the progress of shard processes to the leader, and returns the feeders that it knows. It changes req.
func (c *Client) Report(ctx context.Context, req *wire.Reports) (*wire.Feeders, error) {
	// A process makes one report at a time, and writes wait for reports. So it looks for the leader however many others do.
	// It goes on while the process is cut off, which keeps the dials coming.
	report := orUnlisted(c, wire.CatalogClient.Report)
	req.Answered = c.reportsAnswered.Load()
	policy := hedge.Policy{Favourite: &c.leader.favourite, Delay: leaderHedge, Limit: callTimeout, Final: rpc.IsFinal}
	feeders, err := tryUntilFinal(ctx, c, policy, func(ctx context.Context, i int) (*wire.Feeders, error) { return report(c.replica(i), ctx, req) })
	c.reportFailed.Store(err != nil)
	if feeders.GetStandingIn() {
		c.reportToAll(context.WithoutCancel(ctx), req)
	} else if err == nil {
		c.reportsAnswered.Add(1)
	}
	return feeders, err
}

// ShowReach tells each of several catalogs that a gateway can call it. One that all can call takes over from a leader that some can't.
func (c *Client) ShowReach(ctx context.Context, gateway string) {
	if len(c.replicas()) > 1 {
		c.reportToAll(ctx, &wire.Reports{Caller: gateway, Answered: c.reportsAnswered.Load()})
	}
}

// reportToAll waits for no answer, since a catalog that is paused must not hold up the next report.
func (c *Client) reportToAll(ctx context.Context, req *wire.Reports) {
	for _, replica := range c.replicas() {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, leaderHedge)
			defer cancel()
			_, _ = replica.Report(ctx, req) // The next one says all that it did.
		}()
	}
}

// RepairTree has a repository's tree checked, and rebuilt from the shards if it is bad. It
// returns the acknowledged commit with its good tree. The repair goes on if ctx ends first.
func (c *Client) RepairTree(ctx context.Context, req *wire.RepairTreeRequest) (*wire.Commit, error) {
	return askLeader(ctx, c, orRelayed(c, wire.CatalogClient.RepairTree, wire.CatalogClient.RelayRepairTree), req)
}

// FindObject fails unless the leader's store has an object.
func (c *Client) FindObject(ctx context.Context, name string) error {
	_, err := askLeader(ctx, c, wire.CatalogClient.FindObject, &wire.ObjectName{Name: name})
	return err
}

// MoveLog has the leader move the log to the next etcd, which takes as long as copying it.
func (c *Client) MoveLog(ctx context.Context) (*wire.MoveLogResponse, error) {
	return askLeaderWithin(ctx, c, time.Hour, wire.CatalogClient.MoveLog, &wire.Empty{})
}

// Pace is a pacing.Ask.
func (c *Client) Pace(ctx context.Context, req *wire.PaceRequest) (*wire.PaceResponse, error) {
	return askLeader(ctx, c, wire.CatalogClient.Pace, req)
}

// Pin holds the horizons back for a few seconds.
func (c *Client) Pin(ctx context.Context, req *wire.PinRequest) (*wire.Empty, error) {
	return askLeader(ctx, c, orRelayed(c, wire.CatalogClient.Pin, wire.CatalogClient.RelayPin), req)
}

// Submit runs a command once, however often it is retried. After an error with
// the code unavailable it landed whole or not at all; after any other, not at all.
// It gives the command an id unless it has one. Of commands with one id only the first runs, and all get its result.
func (c *Client) Submit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	if len(cmd.Id) == 0 {
		cmd.Id = wire.NewCommandID()
	}
	submit := orRelayed(c, wire.CatalogClient.Submit, wire.CatalogClient.RelaySubmit)
	result, err := askLeader(ctx, c, submit, cmd)
	// callTimeout is for finding a leader. One that waits for its store says so, and each such answer renews it.
	for api.HasCode(err, wire.CodeStillChecking) {
		checking := err
		result, err = askLeader(ctx, c, submit, cmd)
		if !rpc.IsFinal(err) && ctx.Err() != nil {
			return nil, rpc.Unavailable("%v", checking)
		}
	}
	if err != nil {
		return nil, err
	}
	c.leader.lastWrite.Store(new(time.Now()))
	if err := result.Refusal.Err(); err != nil {
		return nil, err
	}
	return result, nil
}

// AccessTable fetches a copy of the current access table.
func (c *Client) AccessTable(ctx context.Context) (*access.Table, error) {
	// A table of 40 M repositories takes seconds, or minutes if many are fetched at once. A hedge or a
	// deadline would only add to that, so a replica is given up only when it sends nothing.
	const silence = 5 * time.Second
	var failure error
	first := rand.IntN(len(c.replicas()))
	for turn := range c.replicas() {
		table := access.NewTable()
		failure = rpc.Listen(ctx, silence, func(ctx context.Context) (grpc.ServerStreamingClient[wire.AccessPage], error) {
			return c.replica(first+turn).GetAccess(ctx, &wire.GetAccessRequest{})
		}, func(page *wire.AccessPage) error {
			table.Load(page)
			return nil
		})
		if errors.Is(failure, io.EOF) {
			return table, nil
		}
	}
	return nil, rpc.Unavailable("no catalog sent the access table: %v", failure)
}

// Follow calls each with the updates after an epoch, in order. It changes replica when one fails
// or falls silent. It returns when ctx ends, when each returns an error, or with the code
// snapshot_expired if the log no longer reaches back that far.
func (c *Client) Follow(ctx context.Context, after uint64, each func([]*wire.Update) error) error {
	for turn := int(c.reader.Load()); ; turn++ {
		var stop error
		err := rpc.Listen(ctx, streamSilence, func(ctx context.Context) (grpc.ServerStreamingClient[wire.Updates], error) {
			return c.replica(turn).Follow(ctx, &wire.FollowRequest{After: after})
		}, func(updates *wire.Updates) error {
			for _, update := range updates.List {
				after = update.Epoch
			}
			stop = each(updates.List)
			return stop
		})
		if stop != nil || rpc.IsFinal(err) {
			return err
		}
		if !wait.Sleep(ctx, retryPause) {
			return ctx.Err()
		}
	}
}
