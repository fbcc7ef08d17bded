package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/wire"
)

func TestAReplicaAnswersOnlyForTheHistoryThatItHasProved(t *testing.T) {
	const history, folderHash = 7, 50
	// open returns a replica at epoch 5, behind a table at epoch 6.
	open := func() (*Node, *replica) {
		n := &Node{Config: Config{Dir: t.TempDir()}}
		f := newFeed(n, access.NewCache("", access.NewTable()), history)
		f.table.Apply(&wire.Update{Epoch: 6, Hash: 60})
		f.table.LearnHashes([]uint64{folderHash, 60})
		h := newHost(t.Context(), f, "cluster", 0)
		engine, err := shard.Open(h.dir, f.table)
		require.NoError(t, err)
		t.Cleanup(func() { _ = engine.Close() })
		require.NoError(t, engine.Apply(shard.Step{Position: shard.Position{Cluster: "cluster", Epoch: 5, Hash: folderHash}}))
		h.open.Store(replicaOf(t, h, engine, 0))
		n.hosted.Store(&map[uint32]*host{0: h})
		return n, h.open.Load()
	}
	answers := func(n *Node, history uint64) bool {
		return len(n.ready(t.Context(), []uint32{0}, history, 5, folderHash)) > 0
	}

	n, r := open()
	require.False(t, answers(n, history), "its epoch alone proves nothing")
	r.receive(update{Update: &wire.Update{Epoch: 6, Hash: 60, Parent: folderHash}})
	require.True(t, answers(n, history))
	require.False(t, answers(n, history+1))
	require.Empty(t, n.ready(t.Context(), []uint32{0}, history, 5, folderHash+1), "the log was rolled back, and gave the epoch anew")
	require.Empty(t, n.ready(t.Context(), []uint32{0}, history, 4, 0), "it doesn't know that entry's hash")

	n, r = open()
	r.receive(update{Update: &wire.Update{Epoch: 6, Hash: 60, Parent: folderHash + 1}})
	require.ErrorIs(t, context.Cause(r.life.ctx), errForeign)
	require.False(t, answers(n, history))
}

func TestTheAccessTableTakesOnlyItsOwnChain(t *testing.T) {
	cache := access.NewCache("", access.NewTable())
	require.NoError(t, extendTable(cache, &wire.Update{Epoch: 1, Hash: 10}))
	require.ErrorIs(t, extendTable(cache, &wire.Update{Epoch: 2, Hash: 20, Parent: 11}), errUnfitTable)
	require.NoError(t, extendTable(cache, &wire.Update{Epoch: 2, Hash: 20, Parent: 10}))
	require.NoError(t, extendTable(cache, &wire.Update{Epoch: 1, Hash: 10}), "a replica may be behind the table")
	require.ErrorIs(t, extendTable(cache, &wire.Update{Epoch: 2, Hash: 21, Parent: 10}), errUnfitTable)
}
