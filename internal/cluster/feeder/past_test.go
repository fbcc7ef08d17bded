package feeder

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

const pageUpdates = 100

// slowCatalog serves a log that ends at head, and takes longer over a page than a follower waits in silence.
type slowCatalog struct {
	floor, head    uint64
	reading, reads atomic.Int32
	overlapped     atomic.Bool
}

func updatesBetween(after, through uint64) (list []*wire.Update) {
	for epoch := after + 1; epoch <= through; epoch++ {
		list = append(list, &wire.Update{Epoch: epoch, Hash: epoch, Parent: epoch - 1})
	}
	return list
}

func (c *slowCatalog) follow(ctx context.Context, after uint64, each func([]*wire.Update) error) error {
	if after < c.floor {
		return api.Errorf(api.CodeSnapshotExpired, "", "too old")
	}
	c.reads.Add(1)
	if c.reading.Add(1) > 1 {
		c.overlapped.Store(true)
	}
	defer c.reading.Add(-1)
	if !wait.Sleep(ctx, 2*Silence) {
		return ctx.Err()
	}
	return each(updatesBetween(after, min(after+pageUpdates, c.head)))
}

// restartedFeeder keeps only the log's head, and hears from the catalogs until ctx ends.
func restartedFeeder(ctx context.Context, t *testing.T, catalog *slowCatalog) *Feeder {
	f := New(Config{})
	f.past = newPast(catalog.follow)
	require.NoError(t, f.feed.add(updatesBetween(catalog.head-1, catalog.head)))
	go func() {
		for wait.Sleep(ctx, signOfLife) {
			f.feed.heard.mark()
		}
	}()
	return f
}

// impatientStream is a follower that wants each update once and in order, and no silence. It leaves at head.
type impatientStream struct {
	grpc.ServerStream
	t           *testing.T
	ctx         context.Context
	leave       context.CancelFunc
	after, head uint64
	heard       time.Time
}

func (s *impatientStream) Context() context.Context { return s.ctx }

func (s *impatientStream) Send(tick *wire.Tick) error {
	assert.Less(s.t, time.Since(s.heard), Silence)
	s.heard = time.Now()
	for _, u := range tick.Updates {
		assert.Equal(s.t, s.after+1, u.Epoch)
		s.after = u.Epoch
	}
	if s.after == s.head {
		s.leave()
	}
	return nil
}

func followToHead(t *testing.T, f *Feeder, after, head uint64) (reached uint64, err error) {
	stream := &impatientStream{t: t, after: after, head: head, heard: time.Now()}
	stream.ctx, stream.leave = context.WithCancel(t.Context())
	defer stream.leave()
	err = f.Follow(&wire.FollowRequest{After: after}, stream)
	return stream.after, err
}

func TestFollowersThatAreAllFarBehindShareOneReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const followers, pages = 250, 10
		catalog := &slowCatalog{head: pages * pageUpdates}
		f := restartedFeeder(t.Context(), t, catalog)
		var all sync.WaitGroup
		for i := range uint64(followers) {
			all.Go(func() {
				reached, _ := followToHead(t, f, (followers-1-i)*3, catalog.head)
				assert.Equal(t, catalog.head, reached)
			})
			synctest.Wait() // The furthest behind asks last, so no earlier page serves it.
		}
		all.Wait()
		require.LessOrEqual(t, int(catalog.reads.Load()), 2*pages)
		require.False(t, catalog.overlapped.Load())
	})
}

func TestAPageOutlivesTheFollowerThatAskedButNotTheLogsFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &slowCatalog{head: pageUpdates}
		f := restartedFeeder(t.Context(), t, catalog)
		brief, cancel := context.WithTimeout(t.Context(), Silence)
		defer cancel()
		_, _ = f.past.after(brief, 0, 0)
		reached, _ := followToHead(t, f, 0, catalog.head)
		require.Equal(t, catalog.head, reached)
		require.EqualValues(t, 1, catalog.reads.Load())

		catalog.floor = 1
		_, err := f.past.after(t.Context(), 1, 0)
		require.True(t, api.HasCode(err, api.CodeSnapshotExpired), "a feed that has restarted uses no earlier page")
		time.Sleep(pageLife)
		synctest.Wait()
		_, err = followToHead(t, f, 0, catalog.head)
		require.True(t, api.HasCode(err, api.CodeSnapshotExpired))
	})
}

func TestFollowersThatAreFarBehindStarveNoneThatIsNearlyCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const laggards, pages = 8, 100
		catalog := &slowCatalog{head: pages * pageUpdates}
		f := restartedFeeder(t.Context(), t, catalog)
		var all sync.WaitGroup
		defer all.Wait()
		for range laggards {
			all.Go(func() { _, _ = followToHead(t, f, 0, catalog.head) })
		}
		// By then the burst is used up, so each reader pauses, and the others are back in line before its turn ends.
		f.past.pace.SetLimit(rate.Every(4 * Silence))
		time.Sleep(2 * pageBurst * 4 * Silence)

		before := catalog.reads.Load()
		reached, _ := followToHead(t, f, catalog.head-5, catalog.head)
		require.Equal(t, catalog.head, reached)
		require.LessOrEqual(t, int(catalog.reads.Load()-before), 2*fairTurnEvery, "the first fair turn may go to a laggard that came earlier")
	})
}
