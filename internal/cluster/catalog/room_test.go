package catalog

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

const smallQuota = 8 << 20

// boundedLog refuses every append past its quota, as etcd does.
type boundedLog struct{ *memlog.Log }

func (l boundedLog) used(ctx context.Context) (bytes int64) {
	entries, _ := l.Read(ctx, 0)
	for _, entry := range entries {
		bytes += int64(len(entry.Payload))
	}
	return bytes
}

func (l boundedLog) Append(ctx context.Context, after log.Position, payload, anchor []byte) (log.Entry, error) {
	if l.used(ctx)+int64(len(payload)) > smallQuota {
		return log.Entry{}, errors.New("database space exceeded")
	}
	return l.Log.Append(ctx, after, payload, anchor)
}

func (l boundedLog) Members(ctx context.Context) []log.Member {
	return []log.Member{{Answers: true, HasLeader: true, Leads: true, Used: l.used(ctx), Quota: smallQuota}}
}

func TestANearlyFullEtcdTakesRemovalsAndEmptiesItself(t *testing.T) {
	tier.Integration(t)
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOn(t, 1, boundedLog{memlog.New()}, memstore.New())
		c.report()
		setReaders := func(name string, count int) error {
			readers := new(wire.Readers)
			for i := range count {
				readers.Principals = append(readers.Principals, fmt.Sprintf("user:%0200d", i))
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			_, err := c.Submit(ctx, &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: name, Create: true, Readers: readers}}})
			return err
		}
		require.NoError(t, setReaders("o/secret", 1000))
		time.Sleep(2 * roomCheck)

		c.storeFull.Store(true)
		for _, readers := range []int{1000, 1000, 25} {
			var err error
			for err == nil {
				err = setReaders("o/busy"+fmt.Sprint(readers), readers)
			}
			require.True(t, api.HasCode(err, api.CodeUnavailable), err)
			time.Sleep(20 * time.Second)
		}
		require.Error(t, setReaders("o/more", 1000))
		require.NoError(t, setReaders("o/secret", 999))
		c.submit(&wire.Command{Kind: &wire.Command_RevokeTokens{RevokeTokens: &wire.RevokeTokens{User: "ann"}}})

		c.storeFull.Store(false)
		time.Sleep(time.Minute) // Two checkpoints, at the pace of upkeep.
		require.NoError(t, setReaders("o/more", 1000))
	})
}

func TestWhileEtcdIsFullAShardProcessFindsTheGatewaysThoughNoCatalogLeads(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		c.logFull.Store(true)
		for _, m := range c.members {
			require.NoError(t, m.stop())
			m.start()
		}
		time.Sleep(2 * unfitElectionAfter)
		_, err := c.members[2].server.Load().Report(t.Context(), &wire.Reports{Feeder: "gateway"})
		require.NoError(t, err)
		found, err := c.Report(t.Context(), &wire.Reports{})
		require.NoError(t, err)
		require.Equal(t, []string{"gateway"}, found.Addresses)

		c.logFull.Store(false)
		time.Sleep(time.Second)
		_, follows := c.roles()
		_, err = follows.server.Load().Report(t.Context(), &wire.Reports{Feeder: "gateway"})
		require.ErrorIs(t, err, follower.ErrNotLeader)
	})
}

func TestWhileEtcdIsFullTheStatusHasTheLastBackup(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		before, err := c.Status(t.Context(), &wire.Empty{})
		require.NoError(t, err)
		require.NoError(t, archive.WriteReceipt(t.Context(), c.store, before.Cluster.Id, time.Now()))
		c.logFull.Store(true)
		require.NoError(t, c.members[0].stop())
		c.members[0].start()
		time.Sleep(2 * receiptsEvery)
		status, err := c.Status(t.Context(), &wire.Empty{})
		require.NoError(t, err)
		require.NotZero(t, status.LastBackup)
	})
}

func TestWhileEtcdIsFullEveryCatalogCountsTheShardsThatServe(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		c.report()
		c.push("o/a", "1")
		c.logFull.Store(true)
		for range 200 {
			time.Sleep(100 * time.Millisecond)
			_, _ = c.Report(t.Context(), &wire.Reports{Feeder: "gateway"}) // None stands in at first.
		}
		for _, m := range c.members {
			status, err := m.server.Load().Status(t.Context(), &wire.Empty{})
			require.NoError(t, err)
			require.EqualValues(t, 4, status.Serving)
		}
	})
}

func TestAnExportOutlastsAFullEtcd(t *testing.T) {
	tier.Integration(t)
	for _, told := range []string{"the leader", "a catalog that stands in"} {
		t.Run("it renews its pin with "+told, func(t *testing.T) {
			run(t, 3, func(t *testing.T, c *cluster) {
				c.report()
				c.push("o/a", "1")
				leads, follows := c.roles()
				pin := &wire.PinRequest{Snapshot: c.begin(admin, 0).View.ContentEpoch, Linger: true}
				renew := func(with *member, times int) {
					for range times {
						_, _ = with.server.Load().Pin(t.Context(), pin) // None stands in at first.
						time.Sleep(time.Second)
					}
				}
				renew(leads, 2)
				c.push("o/a", "2")
				c.logFull.Store(true)
				renew(map[string]*member{"the leader": leads, "a catalog that stands in": follows}[told], 60)

				c.logFull.Store(false)
				time.Sleep(snapshotAge - time.Second)
				c.begin(admin, pin.Snapshot)
				time.Sleep(time.Minute)
				_, err := c.Begin(t.Context(), &wire.BeginRequest{Credentials: admin, Query: "needle", Snapshot: pin.Snapshot})
				require.True(t, api.HasCode(err, api.CodeSnapshotExpired), err)
			})
		})
	}
}
