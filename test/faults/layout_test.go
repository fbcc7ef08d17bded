//go:build linux && stress

package faults

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/test/harness"
)

// paired is a cluster with two replicas of each shard, and four on each process.
func paired(nodes int) harness.Shape {
	shape := minimal(nodes, 2)
	shape.Shards = 2 * nodes
	return shape
}

// awaitEvenFeeding waits until each gateway feeds about its part of the shard processes.
func (tr *trial) awaitEvenFeeding() {
	gateways := tr.Members(harness.Gateway)
	even := float64(len(tr.Members(harness.Shard))) / float64(len(gateways))
	tr.Await("every gateway to feed its part", func(ctx context.Context) error {
		for _, m := range gateways {
			streams, err := m.Metric(ctx, "spur_feeder_streams")
			if err != nil {
				return err
			}
			if math.Abs(streams-even) > 2 {
				return fmt.Errorf("%s feeds %v", m.Name, streams)
			}
		}
		return nil
	})
}

// neverPartial searches without pause during some work.
func (tr *trial) neverPartial(work func()) {
	ctx, stop := context.WithCancel(tr.Context())
	done := make(chan struct{})
	defer func() { stop(); <-done }()
	go func() {
		defer close(done)
		for i := 0; wait.Sleep(ctx, brief/100); i++ {
			// Each query takes other replicas.
			if page, err := tr.search(ctx, fmt.Sprint("in_no_file_", i)); ctx.Err() == nil && assert.NoError(tr, err) {
				assert.Zero(tr, page.Shards.Missing)
			}
		}
	}()
	work()
}

func TestAGatewayThatFeedsIsKilledPausedAndCutOff(t *testing.T) {
	shape := paired(34)
	shape.Members[harness.Gateway] = 3
	tr := begin(t, 70, shape)
	tr.neverPartial(func() {
		for _, f := range faults {
			tr.awaitEvenFeeding()
			tr.survives(f, tr.Members(harness.Gateway)[0], brief)
		}
	})
	tr.awaitEvenFeeding()
	tr.end()
}

func TestNoFaultOfOneShardProcessMakesAnAnswerPartial(t *testing.T) {
	tr := begin(t, 73, paired(6))
	tr.neverPartial(func() {
		for _, f := range faults {
			tr.survives(f, tr.Members(harness.Shard)[0], brief)
		}
	})
	tr.end()
}

func TestARebootMovesNoData(t *testing.T) {
	shape := paired(3)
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
	shape := paired(6)
	shape.Flags[harness.Catalog] = nil
	tr, other := begin(t, 72, shape), harness.NewFleet(t, paired(2))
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
