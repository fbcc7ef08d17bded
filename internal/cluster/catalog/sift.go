package catalog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// pausesPerSifting keeps its reading to a twentieth of the time.
	pausesPerSifting = 20
	// siftedBlobs bounds the ids that one pass holds, to about 30 MB.
	siftedBlobs = 1 << 20
	// siftingTreeCache is small, since each tree is read once.
	siftingTreeCache = 1 << 20
)

// sifter rids the bundles that are kept for refills of all that no refill can use. A repository
// may stay damaged for months, and other repositories' deleted content must not stay as long.
//
// A refill takes only what its repository's tree names. So a bundle goes once it has been read whole, and so has every damaged
// repository's tree. Any blobs that they share are first copied to a new bundle, which is read back. The fold refuses
// the command if more may have been lost since the damage was last quiet: see state.replaceKept.
type sifter struct {
	replica *replica
	// quietAt is as in wire.ReplaceKept, or zero.
	quietAt uint64
	// whollyNeeded holds the bundles that had nothing to drop while the damaged repositories had the trees that grounds describes.
	whollyNeeded map[string]bool
	grounds      string
	next         time.Time
}

func (r *replica) siftKept() {
	s := &sifter{replica: r}
	r.every(r.ObjectAge/sweepsPerAge, "repack", s.passIfDue)
}

func (s *sifter) passIfDue(ctx context.Context) error {
	began := time.Now()
	if began.Before(s.next) {
		return nil
	}
	defer func() { s.next = time.Now().Add(pausesPerSifting * time.Since(began)) }()
	var kept []*wire.BundleRef
	var trees [][]*wire.Run
	if err := s.replica.follower.Read(func(v *state.View) error {
		s.quietAt = v.Damage.DamageQuietSince(s.quietAt)
		kept, trees = v.Damage.Siftable(s.quietAt)
		return nil
	}); err != nil || len(kept) == 0 {
		return err
	}
	if grounds := fmt.Sprint(trees); grounds != s.grounds {
		s.grounds, s.whollyNeeded = grounds, map[string]bool{}
	}
	readable, needed := s.listBlobs(ctx, kept)
	if len(readable) == 0 {
		return nil
	}
	if err := s.markNeeded(ctx, trees, needed); err != nil {
		return fmt.Errorf("keeping the bundles that were given up, with any deleted content: a damaged repository's tree: %w", err)
	}
	var failures error
	for _, ref := range readable {
		failures = errors.Join(failures, s.sift(ctx, ref, needed))
	}
	return failures
}

// listBlobs returns some bundles that can be read whole, and their blobs as the keys of a map.
func (s *sifter) listBlobs(ctx context.Context, kept []*wire.BundleRef) (readable []*wire.BundleRef, blobs map[blob.ID]bool) {
	blobs = map[blob.ID]bool{}
	for _, ref := range kept {
		if s.whollyNeeded[ref.Object] || len(blobs) >= siftedBlobs {
			continue
		}
		all, err := s.readWhole(ctx, ref)
		if err != nil {
			continue // That is why it was given up.
		}
		readable = append(readable, ref)
		for _, stored := range all.Blobs {
			blobs[blob.ID(stored.Id)] = false
		}
	}
	return readable, blobs
}

// markNeeded sets those of the blobs that some tree names.
func (s *sifter) markNeeded(ctx context.Context, trees [][]*wire.Run, blobs map[blob.ID]bool) error {
	store := tree.NewStore(s.replica.Store, siftingTreeCache)
	for _, runs := range trees {
		for file, err := range store.Open(runs).Scan(ctx) {
			if err != nil {
				return err
			}
			if _, listed := blobs[file.Blob]; listed {
				blobs[file.Blob] = true
			}
		}
	}
	return nil
}

func (s *sifter) readWhole(ctx context.Context, ref *wire.BundleRef) (*wire.Slice, error) {
	data, err := objstore.ReadUnchecked(ctx, s.replica.Store, ref.Object)
	if err != nil {
		return nil, err
	}
	all := &wire.Slice{}
	for slice, err := range bundle.Slices(data, ref, func(uint32) bool { return true }) {
		if err != nil {
			return nil, err
		}
		all.Ops, all.Blobs = append(all.Ops, slice.Ops...), append(all.Blobs, slice.Blobs...)
	}
	return all, nil
}

func (s *sifter) sift(ctx context.Context, ref *wire.BundleRef, needed map[blob.ID]bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	all, err := s.readWhole(ctx, ref)
	if err != nil {
		return err
	}
	rest := bundle.NewBuilder(s.replica.state.Meta().Cluster.Slicing())
	dropsAny := len(all.Ops) > 0
	for _, stored := range all.Blobs {
		if needed[blob.ID(stored.Id)] {
			rest.AddContent(stored)
		} else {
			dropsAny = true
		}
	}
	if !dropsAny {
		s.whollyNeeded[ref.Object] = true
		return nil
	}
	replace := &wire.ReplaceKept{Bundle: ref.Object, QuietAt: s.quietAt}
	if rest.Size() > 0 {
		replace.Rest, err = s.storeRest(ctx, rest)
		if err != nil {
			return err
		}
	}
	// After a refusal the next pass begins anew.
	_, err = s.replica.command(ctx, &wire.Command{Kind: &wire.Command_ReplaceKept{ReplaceKept: replace}})
	return err
}

// storeRest keeps the new bundle from being collected until ctx ends.
func (s *sifter) storeRest(ctx context.Context, rest *bundle.Builder) (*wire.BundleRef, error) {
	meta := s.replica.state.Meta()
	s.replica.pin(ctx, &wire.PinRequest{Objects: meta.Epoch})
	if err := s.replica.guard.ProveStore(ctx); err != nil {
		return nil, err
	}
	data, ref := rest.Encode()
	name, err := s.replica.pacedStore().Put(ctx, meta.Cluster.Id, bundle.Kind, meta.Epoch, data)
	if err != nil {
		return nil, err
	}
	ref.Object = name
	stored, err := objstore.ReadUnchecked(ctx, s.replica.Store, name)
	if err != nil {
		return nil, err
	}
	_, err = bundle.Check(stored, frame.Salt(ref.Salt))
	return ref, err
}
