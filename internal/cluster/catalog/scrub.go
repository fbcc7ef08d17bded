package catalog

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/scrub"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// One catalog scrubs the bundles, the trees, the catalog's checkpoints and the log's archive:
// a follower if there is one. It also collects garbage. Shard processes scrub their own checkpoints.

const (
	claimEvery = time.Second
	claimLife  = 10 * claimEvery
	// heldAtOnce keeps one read of the state to a few milliseconds.
	heldAtOnce = 1000
)

// scrubClaim is the leader's note of which catalog scrubs.
type scrubClaim struct {
	mu      sync.Mutex
	holder  string
	renewed time.Time
}

// ClaimScrub implements wire.CatalogServer.
func (s *Server) ClaimScrub(_ context.Context, req *wire.Scrubber) (*wire.Scrubber, error) {
	r, err := s.replica()
	if err != nil {
		return nil, err
	}
	if !r.leads() {
		return nil, errNotLeader
	}
	return r.grantClaim(req), nil
}

func (r *replica) grantClaim(req *wire.Scrubber) *wire.Scrubber {
	claim := &r.scrubClaim
	claim.mu.Lock()
	defer claim.mu.Unlock()
	if claim.holder == req.Name || claim.holder == r.name || time.Since(claim.renewed) > claimLife {
		claim.holder, claim.renewed = req.Name, time.Now()
	}
	return &wire.Scrubber{Name: claim.holder}
}

// tendStore collects and scrubs while this replica holds the claim.
func (r *replica) tendStore() {
	for r.awaitClaim(true) {
		ctx, stop := context.WithCancel(r.ctx)
		var jobs sync.WaitGroup
		jobs.Go(func() { r.collectGarbage(ctx) })
		jobs.Go(func() { r.collectStrays(ctx) })
		jobs.Go(func() { r.watchSuspects(ctx) })
		objects := &objectScrub{replica: r}
		checkpoints := func(ctx context.Context) error { return r.scrubCheckpoints(ctx, nil, r.ScrubEvery) }
		logArchive := func(ctx context.Context) error { return r.scrubArchive(ctx, r.ScrubEvery) }
		for _, pass := range []func(context.Context) error{objects.pass, checkpoints, logArchive} {
			if r.ScrubEvery > 0 {
				jobs.Go(func() { scrub.Passes(ctx, r.ScrubEvery, func() { noteFailure(ctx, "scrub", pass(ctx)) }) })
			}
		}
		r.awaitClaim(false)
		stop()
		jobs.Wait()
	}
}

// awaitClaim claims the scrub until the leader says that this replica has it, or that it doesn't.
func (r *replica) awaitClaim(held bool) bool {
	for wait.Sleep(r.ctx, claimEvery) {
		holder, err := r.claim()
		if err == nil && (holder.Name == r.name) == held {
			return true
		}
	}
	return false
}

func (r *replica) claim() (holder *wire.Scrubber, err error) {
	own := &wire.Scrubber{Name: r.name}
	if r.leads() {
		return r.grantClaim(own), nil
	}
	return callLeader(r.ctx, r, wire.CatalogClient.ClaimScrub, own)
}

// scrubCheckpoints reads a shard's checkpoints, or with nil the catalog's, spread over some time.
func (r *replica) scrubCheckpoints(ctx context.Context, shard *uint32, over time.Duration) error {
	kept := func() (list []*wire.Checkpoint, err error) {
		err = r.read(func(v *state.View) error {
			list = v.Checkpoints(shard)
			return nil
		})
		return list, err
	}
	return checkpoint.Scrub(ctx, r.Store, r.state.Meta().Cluster.GetId(), over, kept, func(id string) error {
		why := &wire.RenewCheckpoints{BadFiles: []string{id}}
		if shard != nil {
			why.Shards = []uint32{*shard}
		}
		return r.askForCheckpoints(ctx, why)
	})
}

// scrubArchive reads the part of the log's archive that a restore from either checkpoint needs.
func (r *replica) scrubArchive(ctx context.Context, over time.Duration) error {
	listing, err := archive.List(ctx, r.Store)
	if err != nil {
		return err
	}
	needed := func(o archive.Object) (is bool) {
		_ = r.read(func(v *state.View) error { // After a failure nothing is needed of this replica.
			kept := v.Checkpoints(nil)
			is = o.Cluster == v.Meta().Cluster.GetId() && v.Owns(o) && (len(kept) == 0 || o.Last >= kept[len(kept)-1].Epoch)
			return nil
		})
		return is
	}
	listing = listing.Where(needed)
	pacer := scrub.NewPacer(uint64(len(listing)), over)
	for _, o := range listing {
		if !needed(o) {
			continue
		}
		bad, err := r.checkObject(ctx, scrub.Archive, o.Name, func() error {
			_, err := archive.Read(ctx, r.Store, o)
			return err
		})
		if bad {
			err = r.askForCheckpoints(ctx, &wire.RenewCheckpoints{Through: o.Last})
		}
		if err = cmp.Or(err, pacer.Did(ctx, 1)); err != nil {
			return err
		}
	}
	return nil
}

func (r *replica) checkObject(ctx context.Context, kind scrub.Kind, name string, read func() error) (bad bool, err error) {
	return scrub.Check(ctx, r.Store, r.state.Meta().Cluster.GetId(), kind, name, read)
}

func (r *replica) askForCheckpoints(ctx context.Context, why *wire.RenewCheckpoints) error {
	return r.submitToLeader(ctx, renewCommand(why))
}

// objectScrub reads the bundles and trees that are held.
type objectScrub struct {
	*replica
	// dealtWith holds the bad bundles, of this pass and the one before, that new checkpoints
	// make needless. They stay held for a while after that.
	dealtWith, dealtWithBefore map[string]bool
}

// pass starts at a random object, so that passes that are cut short still cover them all in the end.
func (s *objectScrub) pass(ctx context.Context) error {
	s.dealtWithBefore, s.dealtWith = s.dealtWith, map[string]bool{}
	var count uint64
	var start string
	if err := s.eachHeld("", "", func(name string) error {
		count++
		if rand.Uint64N(count) == 0 {
			start = name
		}
		return ctx.Err()
	}); err != nil || count == 0 {
		return err
	}
	pacer := scrub.NewPacer(count, s.ScrubEvery)
	check := func(name string) error {
		// One object that can't be checked must not keep the scrub from the rest.
		noteFailure(ctx, "scrub", s.check(ctx, name))
		return pacer.Did(ctx, 1)
	}
	if err := s.eachHeld(start, "", check); err != nil {
		return err
	}
	return s.eachHeld("", start, check)
}

// eachHeld visits the bundles and trees in (after, through]. An empty through is no bound.
func (s *objectScrub) eachHeld(after, through string, each func(name string) error) error {
	for {
		var names []string
		if err := s.read(func(v *state.View) error {
			names = v.HeldObjects(after, heldAtOnce)
			return nil
		}); err != nil || len(names) == 0 {
			return err
		}
		for _, name := range names {
			if through != "" && name > through {
				return nil
			}
			if _, kind, _, _ := objstore.ParseName(name); kind == checkpoint.Kind {
				continue
			}
			if err := each(name); err != nil {
				return err
			}
		}
		after = names[len(names)-1]
	}
}

func (s *objectScrub) check(ctx context.Context, name string) error {
	if _, kind, _, _ := objstore.ParseName(name); kind == tree.Kind {
		return s.checkTrees(ctx, name)
	}
	return s.checkBundle(ctx, name)
}

func (s *objectScrub) checkTrees(ctx context.Context, name string) error {
	var runs map[uint32][]*wire.Run
	if err := s.read(func(v *state.View) error {
		runs = v.RunsIn(name)
		return nil
	}); err != nil || len(runs) == 0 {
		return err
	}
	var suspects []uint32
	bad, err := s.checkObject(ctx, scrub.Tree, name, func() error {
		data, unread := objstore.ReadUnchecked(ctx, s.Store, name)
		var failure error
		suspects = nil
		for repo, own := range runs {
			for _, run := range own {
				if _, err := tree.CheckRun(run, data); err != nil {
					suspects = append(suspects, repo)
					failure = err
					break
				}
			}
		}
		if unread != nil {
			return unread
		}
		return failure
	})
	if !bad {
		return err
	}
	for _, repo := range suspects {
		_, failure := callLeader(ctx, s.replica, wire.CatalogClient.RepairTree, &wire.RepairTreeRequest{Repo: repo, InBackground: true})
		err = errors.Join(err, failure)
	}
	return err
}

// checkBundle repairs a bundle by making it needless: the shards that it was for take checkpoints past it.
func (s *objectScrub) checkBundle(ctx context.Context, name string) error {
	if s.dealtWithBefore[name] {
		s.dealtWith[name] = true
		return nil
	}
	var salt frame.Salt
	var held, givenUp bool
	if err := s.read(func(v *state.View) error {
		salt, held = v.BundleSalt(name)
		givenUp = v.IsOnlyKeptForRefill(name)
		return nil
	}); err != nil || !held || givenUp {
		return err
	}
	why := &wire.RenewCheckpoints{}
	var awaited bool
	bad, err := s.checkObject(ctx, scrub.Bundle, name, func() error {
		data, failure := objstore.ReadUnchecked(ctx, s.Store, name)
		why.Shards = nil
		if failure == nil {
			why.Shards, failure = bundle.Check(data, salt)
		}
		if failure == nil {
			return nil
		}
		if err := s.catchUp(ctx); err != nil {
			return err
		}
		return s.read(func(v *state.View) error {
			if v.Collectable(name) {
				return nil
			}
			why.Through, awaited = v.Meta().Epoch, v.Awaits(name)
			return failure
		})
	})
	// A replica that has yet to stage the push meets the damage itself.
	if !bad || awaited || why.Through == 0 {
		return err
	}
	if why.Shards == nil {
		why.Shards = s.state.Meta().Cluster.Live().List()
	}
	err = s.askForCheckpoints(ctx, why)
	s.dealtWith[name] = err == nil
	return err
}
