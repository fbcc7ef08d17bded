package searcher

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

// swamped is a world in which other searches take all of a search's time.
type swamped struct {
	*world
	queue *admit.Queue
}

func (s swamped) Search(ctx context.Context, req *wire.SearchRequest, patience fanout.Patience) (*fanout.Found, fanout.Verdict) {
	found, verdict := s.world.Search(ctx, req, patience)
	for _, scan := range found.Scans {
		scan.OutOfBudget = true
	}
	others, cancel := context.WithTimeout(ctx, 800*time.Millisecond)
	defer cancel()
	var searches sync.WaitGroup
	defer searches.Wait()
	for i := 0; others.Err() == nil; i++ {
		searches.Go(func() {
			ticket, err := s.queue.Enter(others, admit.Caller{Name: fmt.Sprint(i)}, admit.Need{Work: time.Microsecond, Begins: true})
			if err != nil {
				return
			}
			defer ticket.Leave()
			const inQueues = 300 * time.Millisecond
			wait.Sleep(others, inQueues)
			s.queue.Report(admit.Load{Cores: 8, BusierWait: inQueues, Delays: admit.Delays{InFlight: ticket.InFlight(), Shards: inQueues, Slowest: inQueues}})
		})
		time.Sleep(time.Millisecond)
	}
	return found, verdict
}

func TestASearchThatAnOverloadLeftNoTimeIsRefusedAndNotEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := admit.New()
		shards := swamped{newWorld(4, 0), queue}
		request := &api.SearchRequest{Query: "needle", Limit: 20, TimeoutMS: 1000}
		_, err := New(Config{Catalog: shards, Shards: shards, Queue: queue}).Search(t.Context(), nil, request, &blobList{})
		require.Equal(t, admit.ErrOverloaded, err)
	})
}
