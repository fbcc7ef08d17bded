package storeguard

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// A snapshot of the store's disk has the marker, stamps and all. Only what it lacks tells it from the store.

var errLacksNewest = errors.New("the object store lacks the cluster's newest objects, so a snapshot may have taken its place")

// newestSeen is what a leader has last seen in its store, in this term.
type newestSeen struct {
	// archived holds the archive's newest object, and pushed the lastObjects of a push that came later.
	archived, pushed atomic.Pointer[[]string]
}

func (n *newestSeen) forget() {
	n.archived.Store(nil)
	n.pushed.Store(nil)
}

// check returns errLacksNewest if a store lacks either.
func (n *newestSeen) check(ctx context.Context, store objstore.Store) error {
	var seen [][]string
	for _, objects := range []*[]string{n.archived.Load(), n.pushed.Load()} {
		if objects != nil {
			seen = append(seen, *objects)
		}
	}
	return findAnyOfEach(ctx, store, seen)
}

// findAnyOfEach returns errLacksNewest if a store has no object of one of the groups.
func findAnyOfEach(ctx context.Context, store objstore.Store, groups [][]string) error {
	var finds errgroup.Group
	for _, objects := range groups {
		finds.Go(func() error { return findAny(ctx, store, objects) })
	}
	return finds.Wait()
}

func findAny(ctx context.Context, store objstore.Store, objects []string) error {
	for _, object := range objects {
		if err := archive.Find(ctx, store, object); !errors.Is(err, objstore.ErrNotFound) {
			return err
		}
	}
	return errLacksNewest
}

// lastObjects returns the objects that stand for a push: its last bundle, and its tree's newest run. A snapshot from before
// the push has neither, and a store seldom loses both. One alone proves too little, so it returns none unless all are among the given.
func lastObjects(push *wire.Accept, among []string) []string {
	bundles := push.GetBundles()
	if len(bundles) == 0 {
		return nil // It changed no file, so its tree is an earlier push's.
	}
	objects := []string{bundles[len(bundles)-1].Object}
	if runs := push.GetCommit().GetTree(); len(runs) > 0 {
		objects = append(objects, runs[len(runs)-1].Object)
	}
	if slices.ContainsFunc(objects, func(object string) bool { return !slices.Contains(among, object) }) {
		return nil
	}
	return objects
}

// checkHasLastPushes returns errLacksNewest if the store lacks one of the last pushes in the entries in (after, through].
// Elections wait for it, so it looks for as many as take one round of requests.
func (g *Guard) checkHasLastPushes(ctx context.Context, after, through uint64) error {
	var pushes [][]string
	if err := g.eachCommand(ctx, after, through, func(v *state.View, cmd *wire.Command) {
		if objects := lastObjects(cmd.GetAccept(), v.Objects.HeldObjectsOf(cmd)); len(objects) > 0 {
			pushes = append(pushes, objects)
		}
	}); err != nil {
		return err
	}
	return findAnyOfEach(ctx, g.Store, pushes[max(0, len(pushes)-FindsAtOnce):])
}
