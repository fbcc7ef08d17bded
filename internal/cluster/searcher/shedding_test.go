package searcher

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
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
	for others.Err() == nil {
		s.queue.Report(admit.Load{Cores: 8, BusierWait: time.Second, LongestWait: time.Second})
		ticket, err := s.queue.Enter(others, admit.CallerOf(&wire.Credentials{User: "other"}), admit.Need{Work: time.Microsecond, Begins: true})
		if err == nil {
			ticket.Leave()
		}
		time.Sleep(time.Millisecond)
	}
	return found, verdict
}

func TestASearchThatAnOverloadLeftNoTimeIsRefusedAndNotEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := admit.New()
		queue.Watch(func() time.Duration { return 0 })
		shards := swamped{newWorld(4, 0), queue}
		request := &api.SearchRequest{Query: "needle", Limit: 20, TimeoutMS: 1000}
		_, err := New(Config{Catalog: shards, Shards: shards, Queue: queue}).Search(t.Context(), nil, request, &blobList{})
		require.Equal(t, admit.ErrOverloaded, err)
	})
}
