package janitor

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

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

// heldAtOnce keeps one read of the state to a few milliseconds.
const heldAtOnce = 1000

// scrubCheckpoints reads a shard's checkpoints, or with nil the catalog's, spread over some time.
func (j *Janitor) scrubCheckpoints(ctx context.Context, shard *uint32, over time.Duration) error {
	kept := func() (list []*wire.Checkpoint, err error) {
		err = j.Read(func(v *state.View) error {
			list = v.Checkpoints.Of(shard)
			return nil
		})
		return list, err
	}
	return checkpoint.Scrub(ctx, j.Store, j.Meta().Cluster.GetId(), over, kept, func(id string) error {
		why := &wire.RenewCheckpoints{BadFiles: []string{id}}
		if shard != nil {
			why.Shards = []uint32{*shard}
		}
		return j.askForCheckpoints(ctx, why)
	})
}

// scrubArchive reads the part of the log's archive that a restore from either checkpoint needs.
func (j *Janitor) scrubArchive(ctx context.Context, over time.Duration) error {
	listing, err := archive.List(ctx, j.Store)
	if err != nil {
		return err
	}
	needed := func(o archive.Object) (is bool) {
		_ = j.Read(func(v *state.View) error { // After a failure nothing is needed of this replica.
			kept := v.Checkpoints.Of(nil)
			is = o.Cluster == v.Meta().Cluster.GetId() && v.Lineage.Owns(o) && (len(kept) == 0 || o.Last >= kept[len(kept)-1].Epoch)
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
		bad, err := j.checkObject(ctx, scrub.Archive, o.Name, func() error {
			_, err := archive.Read(ctx, j.Store, o)
			return err
		})
		if bad {
			err = j.askForCheckpoints(ctx, &wire.RenewCheckpoints{Through: o.Last})
		}
		if err = cmp.Or(err, pacer.Did(ctx, 1)); err != nil {
			return err
		}
	}
	return nil
}

func (j *Janitor) checkObject(ctx context.Context, kind scrub.Kind, name string, read func() error) (bad bool, err error) {
	return scrub.Check(ctx, j.Store, j.Meta().Cluster.GetId(), kind, name, read)
}

func (j *Janitor) askForCheckpoints(ctx context.Context, why *wire.RenewCheckpoints) error {
	return j.Submit(ctx, RenewCommand(why))
}

// objectScrub reads the bundles and trees that are held.
type objectScrub struct {
	*Janitor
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
		NoteFailure(ctx, "scrub", s.check(ctx, name))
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
		if err := s.Read(func(v *state.View) error {
			names = v.Objects.HeldObjects(after, heldAtOnce)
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
	if err := s.Read(func(v *state.View) error {
		runs = v.Objects.RunsIn(name)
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
		_, failure := s.RepairTree(ctx, &wire.RepairTreeRequest{Repo: repo, InBackground: true})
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
	if err := s.Read(func(v *state.View) error {
		salt, held = v.Objects.BundleSalt(name)
		givenUp = v.Objects.IsOnlyKeptForRefill(name)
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
		if err := s.CatchUp(ctx); err != nil {
			return err
		}
		return s.Read(func(v *state.View) error {
			if v.Objects.Collectable(name) {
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
		why.Shards = s.Meta().Cluster.Live().List()
	}
	err = s.askForCheckpoints(ctx, why)
	s.dealtWith[name] = err == nil
	return err
}
