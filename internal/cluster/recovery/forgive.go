package recovery

import (
	"context"
	"errors"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/tree"
)

// forgive takes off the list of what is lacking each object whose bad parts the cluster does without. It copies what is left of those.
func (c *copier) forgive(ctx context.Context, v *state.View) error {
	bundles, err := c.needlessBundles(ctx, v)
	if err != nil {
		return err
	}
	trees, err := c.needlessTrees(ctx, v)
	if err != nil {
		return err
	}
	for _, name := range append(bundles, trees...) {
		if !c.held.has(name) || c.held.spoilt.has(name) {
			data, err := c.remains(ctx, name)
			if err == nil && data != nil {
				err = c.announcing(ctx, []string{name}, func() error { return c.put(ctx, name, data) })
			}
			if err != nil {
				return err
			}
		}
		delete(c.lacks.causes, name)
		delete(c.lacks.salvaged, name)
	}
	return nil
}

// remains reads an object that is lacking again. It is nil if the source gives nothing of it.
func (c *copier) remains(ctx context.Context, name string) ([]byte, error) {
	if first := c.lacks.causes[name]; errors.Is(first, objstore.ErrNotFound) || errors.Is(first, objstore.ErrUnread) {
		return nil, nil
	}
	data, err := objstore.ReadUnchecked(ctx, c.From, name)
	if unusable(err) {
		return nil, nil
	}
	return data, err
}

// needlessBundles returns those whose bad slices no shard would read. The cluster repairs
// a bundle by making those slices needless, and holds it for as long as any other is needed.
func (c *copier) needlessBundles(ctx context.Context, v *state.View) ([]string, error) {
	bad := map[string][]uint32{}
	for name := range c.lacks.causes {
		salt, held := v.Objects.BundleSalt(name)
		if !held || !isBundle(name) {
			continue
		}
		data, err := c.remains(ctx, name)
		if err != nil {
			return nil, err
		}
		bad[name], _ = bundle.Check(data, salt) // With no slice named, any may be bad.
	}
	return v.Checkpoints.NeedlessSlices(bad), nil
}

// needlessTrees returns the objects whose bad runs are all of damaged repositories. Nothing can rebuild those, and a full push needs none.
func (c *copier) needlessTrees(ctx context.Context, v *state.View) (needless []string, _ error) {
	pending := pendingRuns(v)
	for name := range c.lacks.causes {
		if kindOf(name) != tree.Kind {
			continue
		}
		data, err := c.remains(ctx, name)
		if err != nil {
			return nil, err
		}
		needed := false
		for repo, runs := range neededRuns(v, name, pending) {
			needed = needed || !v.Damage.Has(repo, v.Meta().Epoch) && checkRuns(runs, data) != nil
		}
		if !needed {
			needless = append(needless, name)
		}
	}
	return needless, nil
}
