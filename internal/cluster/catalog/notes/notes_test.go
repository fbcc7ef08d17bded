package notes

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// board gives each note twice to every listener.
type board struct {
	mu        sync.Mutex
	listeners []func([]byte)
	posts     int
}

func (b *board) Post(_ context.Context, note []byte) error {
	if len(note) > log.MaxNote {
		return fmt.Errorf("a note of %d bytes", len(note))
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.posts++
	for _, each := range b.listeners {
		each(note)
		each(note)
	}
	return nil
}

func (b *board) Listen(ctx context.Context, each func([]byte)) {
	b.mu.Lock()
	b.listeners = append(b.listeners, each)
	b.mu.Unlock()
	<-ctx.Done()
}

// leader does what a command's id says, and otherwise gives the id back.
type leader struct {
	wire.UnimplementedCatalogServer
	calls, waiting atomic.Int32
}

func (l *leader) Submit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	l.calls.Add(1)
	switch string(cmd.Id) {
	case "refuse":
		return nil, api.Errorf(api.CodeNotFound, "A hint.", "no such thing")
	case "panic":
		panic("a bug")
	case "wait":
		l.waiting.Add(1)
		defer l.waiting.Add(-1)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &wire.Result{Refusal: &wire.Refusal{Message: string(cmd.Id)}}, nil
}

// amongCatalogs runs a test with a follower's client for the leader, beside a catalog that nobody calls.
func amongCatalogs(t *testing.T, test func(*testing.T, wire.CatalogClient, *leader, *board)) {
	synctest.Test(t, func(t *testing.T) {
		shared, called, bystander := &board{}, &leader{}, &leader{}
		follower := New("follower", shared, bystander)
		for _, end := range []*Exchange{follower, New("leader", shared, called), New("third", shared, bystander)} {
			go end.Run(t.Context())
		}
		synctest.Wait()
		test(t, follower.To("leader"), called, shared)
		require.Zero(t, bystander.calls.Load())
		time.Sleep(time.Second) // The last notes are posted.
	})
}

func submit(t *testing.T, client wire.CatalogClient, id string) (*wire.Result, error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	return client.Submit(ctx, &wire.Command{Id: []byte(id)})
}

func TestManyCallsShareFewPostsAndEachGetsItsOwnAnswer(t *testing.T) {
	amongCatalogs(t, func(t *testing.T, client wire.CatalogClient, _ *leader, shared *board) {
		var calls sync.WaitGroup
		for i := range 200 {
			calls.Go(func() {
				id := fmt.Sprint(i, strings.Repeat(".", log.MaxNote/100))
				result, err := submit(t, client, id)
				assert.NoError(t, err)
				assert.True(t, id == result.GetRefusal().GetMessage(), "call %d", i)
			})
		}
		calls.Wait()
		shared.mu.Lock()
		defer shared.mu.Unlock()
		require.Less(t, shared.posts, 20)
	})
}

func TestFailuresComeBackAsALinkWouldGiveThem(t *testing.T) {
	amongCatalogs(t, func(t *testing.T, client wire.CatalogClient, called *leader, _ *board) {
		_, err := submit(t, client, "refuse")
		require.Equal(t, api.Errorf(api.CodeNotFound, "A hint.", "no such thing"), err)
		for _, id := range []string{"panic", strings.Repeat(".", log.MaxNote), "wait"} {
			_, err = submit(t, client, id)
			require.True(t, api.HasCode(err, api.CodeUnavailable), "%.10s: %v", id, err)
		}
		time.Sleep(2 * postGap)
		require.Zero(t, called.waiting.Load(), "a call that is given up ends at the leader too")
	})
}
