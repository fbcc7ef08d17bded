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
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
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
		require.ErrorIs(t, err, errNotLeader)
	})
}

func TestWhileEtcdIsFullTheStatusHasTheLastBackup(t *testing.T) {
	knownbug.Expect(t, "while etcd is wholly full, a catalog that has restarted leaves the backup out of the status")
	var lastBackup int64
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
		lastBackup = status.LastBackup
	})
	require.NotZero(t, lastBackup)
}
