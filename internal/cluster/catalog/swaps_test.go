package catalog

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
)

// unevenStore lets the reads of a push's objects take another time to arrive than those of the marker and the archive.
type unevenStore struct {
	memberStore
	toObjects, toMarker time.Duration
}

func (s unevenStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if objstore.InArchive(name) {
		time.Sleep(s.toMarker)
	} else {
		time.Sleep(s.toObjects)
	}
	return s.memberStore.Get(ctx, name, offset, length)
}

func (s unevenStore) Stamp(ctx context.Context, name string) (int64, error) {
	time.Sleep(s.toMarker)
	return s.memberStore.Stamp(ctx, name)
}

// The times are on the virtual clock. A swap falls between each two requests of the leader's check.
func TestNoPushGoesIntoAWrongStoreWhereverASwapFalls(t *testing.T) {
	const short, long = 20 * time.Millisecond, 40 * time.Millisecond
	for _, toWrong := range []bool{false, true} {
		for _, times := range [][2]time.Duration{{short, long}, {long, short}} {
			for swapAt := short / 2; swapAt < short+long; swapAt += short {
				t.Run(fmt.Sprint("to the wrong store: ", toWrong, ", reads take ", times, ", after ", swapAt), func(t *testing.T) {
					run(t, 1, func(t *testing.T, c *cluster) {
						only := c.members[0]
						require.NoError(t, only.stop())
						only.startWith(Config{
							Config: leader.Config{MinNodes: 1, SnapshotAge: snapshotAge, ObjectAge: objectAge, RebuildAfter: time.Minute},
							Dir:    only.dir, Address: only.address, Log: c.log, Shards: 4, Replicas: 1, CheckpointEvery: time.Hour,
							Store: unevenStore{memberStore{c.store, only}, times[0], times[1]}, dial: c.dial, DialTables: c.dialTables,
						})
						require.NoError(t, c.pushInto(c.store, "o/first"))
						time.Sleep(2 * archiveEvery)
						marker, err := c.marker(t.Context())
						require.NoError(t, err)

						before, after := memstore.New(), c.store
						astray := acceptOf("o/astray", c.upload(before, "bundle"))
						astray.Store = &marker.Id
						if toWrong {
							before, after = after, before
						}
						only.remounted.Store(before)
						time.AfterFunc(swapAt, func() { only.remounted.Store(after) })
						_, err = c.Submit(t.Context(), astray)
						require.Error(t, err)
						only.remounted.Store(nil)
					})
				})
			}
		}
	}
}

func TestTheLeadersCheckOfAPushTakesTwoRoundTrips(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		require.NoError(t, c.pushInto(c.store, "o/first"))
		const roundTrip = 500 * time.Millisecond
		c.storeDelay.Store(int64(roundTrip))
		began := time.Now()
		require.NoError(t, c.pushInto(c.store, "o/second"))
		require.EqualValues(t, 2, time.Since(began)/roundTrip, "on the virtual clock")
	})
}
