package follower

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

func open(t *testing.T, l log.Log) *Follower {
	st, err := state.Open(vfs.NewMem(), "catalog")
	require.NoError(t, err)
	f := New(t.Context(), st, l, memstore.New())
	t.Cleanup(func() { require.NoError(t, st.Close()) })
	return f
}

func firstPayload(t *testing.T) []byte {
	payload, err := (&wire.Batch{Format: state.Format, Cluster: &wire.Cluster{Id: "example", Shards: 1, Replicas: 1}}).MarshalVT()
	require.NoError(t, err)
	return payload
}

func TestSyncWaitsForAnEntryThatWasWrittenBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		etcd := memlog.New()
		f := open(t, etcd)
		entry, err := etcd.Append(t.Context(), log.Position{}, firstPayload(t), nil)
		require.NoError(t, err)
		synced := make(chan error, 1)
		go func() { synced <- f.Sync(t.Context()) }()
		synctest.Wait()
		require.Empty(t, synced)
		_, err = f.Apply(entry)
		require.NoError(t, err)
		f.Notify()
		require.NoError(t, <-synced)
	})
}

func TestAFollowerEndsIfTheLogLacksWhatItHasApplied(t *testing.T) {
	f := open(t, memlog.New())
	_, err := f.Apply(log.Position{}.Next(firstPayload(t)))
	require.NoError(t, err)
	require.Error(t, f.Sync(t.Context()))
	require.ErrorIs(t, context.Cause(f.Context()), log.ErrForked)
}

func TestEntriesAreDatedByTheReadersClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now := time.Now()
		checked := now.Add(-time.Second)
		for name, c := range map[string]struct{ current, stamp, want time.Time }{
			"clocks agree":                {checked, now.Add(-time.Millisecond), now.Add(-time.Millisecond)},
			"leader an hour behind":       {checked, now.Add(-time.Hour), checked},
			"leader an hour ahead":        {checked, now.Add(time.Hour), checked},
			"replaying an old entry":      {time.Time{}, now.Add(-time.Hour), now.Add(-time.Hour)},
			"replaying, and leader ahead": {time.Time{}, now.Add(time.Hour), now.Add(-10 * time.Second)},
		} {
			require.WithinDuration(t, c.want, (&barrier{current: c.current}).date(c.stamp), 0, name)
		}
	})
}

func TestSlowReadsOfTheHeadOverlapButStayFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const takes = 20 * SlowRead
		f := open(t, memlog.New())
		var shared sharedRead
		var underWay atomic.Int32
		fetch := func(context.Context) (log.Position, error) {
			assert.LessOrEqual(t, underWay.Add(1), int32(mostReads))
			defer underWay.Add(-1)
			time.Sleep(takes)
			return f.state.Position(), nil
		}
		var callers sync.WaitGroup
		for i := range 100 {
			callers.Go(func() {
				called := time.Now()
				read, err := f.share(t.Context(), &shared, fetch)
				assert.NoError(t, err)
				assert.False(t, read.began.Before(called), "its read began before it came")
				if i < mostReads {
					assert.Equal(t, takes, time.Since(called))
				}
			})
			time.Sleep(SlowRead)
		}
		callers.Wait()
	})
}
