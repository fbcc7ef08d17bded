package storeguard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// identityCheckPace holds the checks of the marker to 100 a second, however many pushes there are. A lone push makes its two at once.
const (
	identityCheckPace  = 10 * time.Millisecond
	identityCheckBurst = 2
)

// findInOwnStore proves that objects are in the cluster's store, and not only in something that has taken the place of the store or of
// some of its endpoints. It makes two inquiries side by side. Each keeps to one endpoint, and has two steps, one after the other:
//
//	lookThenIdentify:  the endpoint has the objects; it is the cluster's store
//	identifyThenLook:  the endpoint is the cluster's store; it has the objects
//
// Suppose that only a wrong store has an object. The first inquiry then passes only if its endpoint turns from wrong to right between
// the steps, and the second only if its endpoint turns from right to wrong. No one swap does both, wherever it falls.
//
// A fresh snapshot passes for the cluster's store. So that one endpoint can't slip it in, a second endpoint must have the objects too.
func (f *Finder) findInOwnStore(ctx context.Context, objects []string) error {
	inquire := func(lane objstore.Lane, steps func(endpointProof, context.Context) error) (objstore.Endpoint, error) {
		inquiry := objstore.Inquiry{Lane: lane, IsFinal: endsInquiry, Ask: func(ctx context.Context, endpoint objstore.Endpoint) error {
			return steps(endpointProof{finder: f, lane: lane, endpoint: endpoint, objects: objects}, ctx)
		}}
		endpoint, err := inquiry.Run(ctx, f.guard.Store)
		return endpoint, f.guard.failIfSwapped(err)
	}
	var second objstore.Endpoint
	var secondLane errgroup.Group
	secondLane.Go(func() (err error) {
		second, err = inquire(objstore.SecondLane, endpointProof.identifyThenLook)
		return err
	})
	first, err := inquire(objstore.FirstLane, endpointProof.lookThenIdentify)
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return err
	}
	// A leader on the wrong store blames no uploader. The command waits for the next leader.
	if err := cmp.Or(secondLane.Wait(), err); err != nil || first.Name != second.Name {
		return err
	}
	return forEach(ctx, objects, first.CheckOthersHave)
}

// endsInquiry believes an endpoint that lacks an object, since an inquiry says so only of one that it has identified.
func endsInquiry(err error) bool {
	return errors.Is(err, objstore.ErrNotFound) || errors.Is(err, errSlowStore)
}

// endpointProof is one of the two inquiries of findInOwnStore, at one endpoint.
type endpointProof struct {
	finder   *Finder
	lane     objstore.Lane
	endpoint objstore.Endpoint
	objects  []string
}

func (p endpointProof) lookThenIdentify(ctx context.Context) error {
	return p.vouchFor(ctx, p.look(ctx, p.objects))
}

func (p endpointProof) identifyThenLook(ctx context.Context) error {
	if err := p.identify(ctx); err != nil {
		return err
	}
	lookup := p.look(ctx, p.objects)
	if lookup == nil {
		return nil
	}
	return p.vouchFor(ctx, lookup)
}

// vouchFor returns the result of a look that has just ended, unless the endpoint isn't the cluster's store now.
func (p endpointProof) vouchFor(ctx context.Context, lookup error) error {
	if lookup != nil && !errors.Is(lookup, objstore.ErrNotFound) {
		return lookup
	}
	return cmp.Or(p.identify(ctx), lookup)
}

// identify returns the result of a checkIdentity that began after the call. All who wait for the same turn at the same endpoint share it.
func (p endpointProof) identify(ctx context.Context) error {
	guard, question := p.finder.guard, "identity of "+p.endpoint.Name
	return guard.askStore(ctx, question, func() error {
		if err := p.finder.identityChecks.Wait(guard.Follower.Context()); err != nil {
			return err
		}
		guard.questions.Forget(question) // Whoever asks from now on needs a later one.
		return guard.checkIdentity(guard.Follower.Context(), p.endpoint.Store, cmp.Or(guard.OwnMarker(), guard.Follower.Meta().StoreMarker))
	})
}

// look makes one request for the pushes that share an object, and are in the same lane at the same endpoint.
func (p endpointProof) look(ctx context.Context, objects []string) error {
	guard := p.finder.guard
	return forEach(ctx, objects, func(ctx context.Context, object string) error {
		return guard.askStore(ctx, fmt.Sprintf("%s at %s in lane %d", object, p.endpoint.Name, p.lane), func() error {
			return archive.Find(guard.Follower.Context(), p.endpoint.Store, object)
		})
	})
}

// forEach checks FindsAtOnce objects at a time, and stops at the first failure.
func forEach(ctx context.Context, objects []string, check func(context.Context, string) error) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(FindsAtOnce)
	for _, object := range objects {
		checks.Go(func() error { return check(ctx, object) })
	}
	return checks.Wait()
}
