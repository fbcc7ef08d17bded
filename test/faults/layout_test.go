//go:build linux

package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/test/harness"
)

// relayedByPeers is a cluster with no relays of the operator's. From 34 shard processes on, it has four ranges.
func relayedByPeers(nodes int) harness.Shape {
	shape := minimal(nodes, 2)
	shape.Shards, shape.PeerRelays = 2*nodes, true
	return shape
}

// awaitFeeders returns the shard processes that pass on the log and reports, once there are at most so many.
func (tr *trial) awaitFeeders(most int) (feeders []*harness.Member) {
	tr.Await(fmt.Sprint("at most ", most, " feeders"), func(ctx context.Context) error {
		feeders = nil
		for _, m := range tr.Members(harness.Shard) {
			streams, err := m.Metric(ctx, "spur_relay_streams")
			if err != nil {
				return err
			}
			if streams > 0 {
				feeders = append(feeders, m)
			}
		}
		if len(feeders) == 0 || len(feeders) > most {
			return fmt.Errorf("there are %d", len(feeders))
		}
		return nil
	})
	return feeders
}

// neverPartial searches without pause during some work.
func (tr *trial) neverPartial(work func()) {
	ctx, stop := context.WithCancel(tr.Context())
	done := make(chan struct{})
	defer func() { stop(); <-done }()
	go func() {
		defer close(done)
		for i := 0; wait.Sleep(ctx, brief/100); i++ {
			// Each query takes other relays.
			if page, err := tr.search(ctx, fmt.Sprint("in_no_file_", i)); ctx.Err() == nil && assert.NoError(tr, err) {
				assert.Zero(tr, page.Shards.Missing)
			}
		}
	}()
	work()
}

func TestAShardProcessThatRelaysIsKilledPausedAndCutOff(t *testing.T) {
	const ranges = 4
	tr := begin(t, 70, relayedByPeers(34))
	tr.neverPartial(func() {
		for _, f := range faults {
			tr.survives(f, tr.awaitFeeders(2 * ranges)[0], brief)
		}
	})
	tr.awaitFeeders(2 * ranges)
	tr.end()
}

func TestARebootMovesNoData(t *testing.T) {
	shape := relayedByPeers(3)
	// The log is kept for the default time, which a reboot is well within.
	shape.Flags[harness.Catalog] = nil
	tr := begin(t, 71, shape)
	tr.servesFor(2 * brief)
	tr.neverPartial(func() {
		for _, m := range tr.Members(harness.Shard) {
			twinsUploads := tr.uploadsBesides(m)
			m.Kill()
			tr.servesFor(3 * brief) // It is marked down, and a checkpoint falls due.
			require.Equal(t, twinsUploads, tr.uploadsBesides(m), "no other process takes over its checkpoints")
			m.Start()
			tr.AwaitHealthy()
			for _, metric := range []string{"spur_shard_access_tables_fetched_total", "spur_shard_replicas_discarded_total"} {
				count, err := m.Metric(t.Context(), metric)
				require.NoError(t, err)
				require.Zero(t, count, metric)
			}
		}
	})
	tr.end()
}

// uploadsBesides returns how many shards all shard processes but one upload.
func (tr *trial) uploadsBesides(except *harness.Member) (shards float64) {
	for _, m := range tr.Members(harness.Shard) {
		if m != except {
			count, err := m.Metric(tr.Context(), "spur_shard_uploading_replicas")
			require.NoError(tr, err)
			shards += count
		}
	}
	return shards
}

func TestAnAccessTableOnDiskIsUsedOnlyIfItIsWholeAndFromThisLog(t *testing.T) {
	shape := relayedByPeers(6)
	shape.Flags[harness.Catalog] = nil
	tr, other := begin(t, 72, shape), harness.NewFleet(t, relayedByPeers(2))
	saved := func(m *harness.Member) (table []byte) {
		tr.Await("a saved table", func(context.Context) (err error) {
			table, err = os.ReadFile(filepath.Join(m.Dir, "access"))
			return err
		})
		return table
	}
	nodes := tr.Members(harness.Shard)
	foreign, damaged := saved(other.Members(harness.Shard)[0]), saved(nodes[1])
	damaged[20] ^= 1
	for _, m := range nodes {
		saved(m)
	}
	tr.KillAll()
	require.NoError(t, os.WriteFile(filepath.Join(nodes[0].Dir, "access"), foreign, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(nodes[1].Dir, "access"), damaged, 0o600))
	tr.StartAll()
	tr.AwaitHealthy()
	var fetched []float64
	for _, m := range nodes {
		count, err := m.Metric(t.Context(), "spur_shard_access_tables_fetched_total")
		require.NoError(t, err)
		fetched = append(fetched, count)
	}
	require.Equal(t, []float64{1, 1, 0, 0, 0, 0}, fetched)
	tr.end()
}
