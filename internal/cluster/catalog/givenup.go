package catalog

import (
	"context"
	"errors"
	"sync"

	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/wire"
)

// A host that a recovery has given up may run on with the old etcd. While it can't reach the store, all that it sees is an outage, in which it must
// go on answering. So the new leader keeps telling it. Only the store can prove the recovery, since the caller may be a drill's, on a copy of
// the store. So a catalog that is told stops answering, unless its store shows that there was none.

// tellGivenUpEvery is well within the time for which a catalog that wakes holds its answers.
const tellGivenUpEvery = follower.LookWait / 6

var errToldOfRecovery = errors.New("another catalog says that the cluster was recovered without this one, and the object store doesn't show otherwise")

func (r *replica) tellGivenUp() {
	r.every(tellGivenUpEvery, "archive", func(ctx context.Context) error {
		meta := r.state.Meta()
		ctx, cancel := context.WithTimeout(ctx, tellGivenUpEvery)
		defer cancel()
		var calls sync.WaitGroup
		for _, address := range meta.GivenUp {
			calls.Go(func() {
				// The host is usually gone.
				_, _ = r.dialLeader(address).TellOfRecovery(ctx, &wire.RecoveryNews{Cluster: meta.Cluster.Id, GenerationStart: meta.GenerationStart})
			})
		}
		calls.Wait()
		return nil
	})
}

// TellOfRecovery implements wire.CatalogServer. A replica that it ends starts again, and then waits for the store as any does.
func (s *Server) TellOfRecovery(_ context.Context, news *wire.RecoveryNews) (*wire.Empty, error) {
	r, err := s.replica()
	if err != nil {
		return nil, err
	}
	if meta := r.state.Meta(); news.Cluster != meta.Cluster.GetId() || news.GenerationStart < meta.Epoch+wire.GenerationGap {
		return &wire.Empty{}, nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, follower.LookWait/2)
	defer cancel()
	defer context.AfterFunc(ctx, func() { r.follower.Fail(errToldOfRecovery) })() // A mount may hang.
	// A recovery deletes the markers of the generation before.
	if archive.CheckMarker(ctx, r.Store, r.state.Meta().StoreMarker) != nil {
		r.follower.Fail(errToldOfRecovery)
	}
	return &wire.Empty{}, nil
}
