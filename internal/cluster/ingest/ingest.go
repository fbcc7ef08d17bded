// Package ingest turns a push into exact operations, stores them, and has the
// catalog accept it.
//
// A push is resolved once, against the repository as it was before the body was
// read. It lands only through one Accept, sent after every object that it names
// is stored, so a push that is refused or interrupted changes nothing: what it
// stored is garbage that the catalog collects. Memory is bounded whatever the
// size of a push and however many arrive.
package ingest

import (
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/storeproof"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// Catalog is the part of catalogclient.Client that pushes use.
type Catalog interface {
	Begin(context.Context, *wire.BeginRequest) (*wire.BeginResponse, error)
	GetRepo(context.Context, *wire.GetRepoRequest) (*wire.GetRepoResponse, error)
	Submit(context.Context, *wire.Command) (*wire.Result, error)
	AwaitPush(context.Context, *wire.AwaitPushRequest) (*wire.Empty, error)
	HoldPin(context.Context, *wire.PinRequest) error
	RepairTree(context.Context, *wire.RepairTreeRequest) (*wire.Commit, error)
}

// Blobs says which blobs are searchable at an epoch. A searcher.Searcher is one.
type Blobs interface {
	Lookup(ctx context.Context, at wire.Point, ids []blob.ID, text bool) (found map[blob.ID]*wire.Found, complete bool)
}

// Config is what an Ingester works with.
type Config struct {
	Catalog Catalog
	Blobs   Blobs
	// FindAnywhere is a searcher.Searcher's. Only refills need it.
	FindAnywhere func(ctx context.Context, at wire.Point, ids []blob.ID) map[blob.ID]*wire.Found
	Store        objstore.Store
	Trees        *tree.Store
	// Recent gets each bundle once it is stored. Holder is the address at which feeders reach it.
	Recent *bundle.Recent
	Holder string
	// PackerAt reaches another gateway. Only an Ingester that is given ListGateways needs it.
	PackerAt func(address string) wire.PackerClient
	// IsSlow, if set, reports whether searches avoid another gateway. That one has no time to pack for others.
	IsSlow func(address string) bool
	// AwaitIdle, if set, is a sched.Idler's Await, by which pushes give way to searches.
	AwaitIdle func()
	// AwaitSearches, if set, is an admit.Queue's AwaitPushTurn.
	AwaitSearches func(context.Context) error
}

// catalogTimeout outlasts the election of a new leader several times over.
const catalogTimeout = 15 * time.Second

var admin = &wire.Credentials{Admin: true}

// Ingester takes pushes. It is safe for concurrent use.
type Ingester struct {
	cfg     Config
	groups  grouper
	packers *packers
	lookups *sharedLookups
	prover  *storeproof.Prover
	budget  *budget
}

// New returns an Ingester.
func New(cfg Config) *Ingester {
	if cfg.AwaitIdle == nil {
		cfg.AwaitIdle = func() {}
	}
	if cfg.AwaitSearches == nil {
		cfg.AwaitSearches = context.Context.Err
	}
	in := &Ingester{cfg: cfg, budget: newBudget(cfg.AwaitIdle, cfg.AwaitSearches)}
	in.lookups = &sharedLookups{blobs: cfg.Blobs}
	in.packers = &packers{self: cfg.Holder, dial: cfg.PackerAt, store: cfg.Store, isSlow: cfg.IsSlow, avoided: map[string]time.Time{}}
	in.groups.leastInterval = in.packers.leastInterval
	in.groups.store = func(ctx context.Context, group []*part) error { return in.store(ctx, group, false) }
	in.prover = storeproof.New(cfg.Store)
	in.cfg.Catalog = provingCatalog{cfg.Catalog, in.prover}
	return in
}

// Push reads one push from body, whose Content-Encoding is encoding, and
// returns once it is durable; with wait, once it is searchable too, or
// limits.PushWaitTime has passed.
func (in *Ingester) Push(ctx context.Context, sender Sender, body io.Reader, encoding string, wait bool) (*api.PushResponse, error) {
	answer, landed, err := in.land(ctx, sender, body, encoding)
	if _, refused := errors.AsType[*api.Error](err); refused {
		return nil, err
	} else if err != nil {
		// The cause comes from before the Accept: the catalog's errors are refusals.
		return nil, api.Errorf(api.CodeUnavailable, "Nothing has changed. Check the object store, and send the push again.", "the push can't be stored: %v", err)
	}
	if sender.OnLanded != nil {
		sender.OnLanded()
	}
	if wait {
		waiting, cancel := context.WithTimeout(ctx, limits.PushWaitTime)
		defer cancel()
		_, err := in.cfg.Catalog.AwaitPush(waiting, landed)
		// The push is durable, so this is no error, unless the gateway stops: an early false would say that data is lost.
		if err != nil && ctx.Err() != nil {
			return nil, api.Errorf(api.CodeUnavailable, "The push has landed. Send it again, to go on waiting.", "this gateway stopped before the push was searchable")
		}
		answer.Searchable = err == nil
	}
	return answer, nil
}

func (in *Ingester) land(ctx context.Context, sender Sender, body io.Reader, encoding string) (*api.PushResponse, *wire.AwaitPushRequest, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	who := party{token: string(sender.TokenHash), client: admit.ClientOf(ctx), cancel: cancel}
	leave, err := in.budget.places.enter(who.token)
	if err != nil {
		return nil, nil, err
	}
	defer leave()
	sent := &arrival{encoding: strings.ToLower(encoding), memory: in.budget.arriving, disk: &in.budget.ahead, rest: timedBody{body, time.Now().Add(limits.PushTime)}}
	defer sent.close()
	header, err := in.peekHeader(ctx, who, sent)
	if err != nil {
		return nil, nil, err
	}
	if sender.OnHeader != nil {
		sender.OnHeader(header)
	}
	if err := sender.Owners.Check(header.Repo); err != nil {
		return nil, nil, err
	}
	who.owner = repos.OwnerOf(header.Repo)
	return in.landInTurn(ctx, who, sender, header, sent)
}

// landInTurn goes on from a push's header.
func (in *Ingester) landInTurn(ctx context.Context, who party, sender Sender, header *api.PushHeader, body *arrival) (*api.PushResponse, *wire.AwaitPushRequest, error) {
	leave, err := in.budget.places.stay(who)
	if err != nil {
		return nil, nil, err
	}
	defer leave()
	turn, err := in.budget.awaitTurn(ctx, who)
	if err != nil {
		return nil, nil, err
	}
	defer turn.end()
	before, err := in.getRepo(ctx, header.Repo)
	if err != nil {
		return nil, nil, err
	}
	in.budget.followRate(before)
	p, err := in.newPush(sender, header, before)
	if err != nil {
		return nil, nil, err
	}
	if err := p.proveStore(ctx); err != nil {
		return nil, nil, err
	}
	p.body, p.turn, p.memory = body, turn, in.budget.small.claim(who)
	landed, err := p.run(ctx)
	return &api.PushResponse{Repo: header.Repo, Commit: header.Commit, HistoryCommit: historyCommitAfter(p), HistoryChain: historyChainAfter(p)}, landed, err
}

func (in *Ingester) getRepo(ctx context.Context, name string) (*wire.GetRepoResponse, error) {
	defer observe(inRepo, time.Now())
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	return in.cfg.Catalog.GetRepo(ctx, &wire.GetRepoRequest{Credentials: admin, Name: name})
}
