package tree

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/wire"
)

// holderTimeout is all that a paused gateway adds to a push through another.
const holderTimeout = 100 * time.Millisecond

var (
	reads = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "spur_tree_reads_total", Help: "Reads of trees that missed this gateway's cache, by where they were served.",
	}, []string{"from"})
	holderReads, storeReads = reads.WithLabelValues("holder"), reads.WithLabelValues("store")
)

// Share joins s to the other gateways' caches. A repository's next push rarely
// reaches the gateway that took its last, so without this nearly every push
// would read the object store. self is the address at which the caller serves
// the result. It must come before any other use of s.
func (s *Store) Share(self string, dial func(address string) wire.TreesClient) wire.TreesServer {
	s.self, s.dial = self, dial
	return holder{store: s}
}

// askHolder returns a whole run, unchecked, or else nil.
func (s *Store) askHolder(ctx context.Context, ref *wire.Run) []byte {
	if s.dial == nil || ref.Holder == "" || ref.Holder == s.self {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, holderTimeout)
	defer cancel()
	run, err := s.dial(ref.Holder).ReadRun(ctx, ref)
	if err != nil || uint64(len(run.Data)) != ref.Length {
		return nil
	}
	holderReads.Inc()
	return run.Data
}

type holder struct {
	wire.UnimplementedTreesServer
	store *Store
}

func (h holder) ReadRun(_ context.Context, ref *wire.Run) (*wire.RunBytes, error) {
	run := new(wire.RunBytes)
	if p, ok := h.store.cache.Get(place{ref.Object, ref.Offset, theIndex}); ok {
		run.Data = p.data
	}
	return run, nil
}
