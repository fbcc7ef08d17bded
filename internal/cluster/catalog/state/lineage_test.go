package state

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/wire"
)

func TestWhatNamesAnEntryThatARollbackLostIsRefused(t *testing.T) {
	lost, h := newHistory(t), newHistory(t)
	lost.write(&wire.Batch{}, setReaders("o/lost"))
	h.write(&wire.Batch{}, setReaders("o/kept"))
	for _, from := range []*history{lost, h} {
		ours := from == h
		begun, err := from.search(&wire.Credentials{Admin: true}, "needle", dawn)
		require.NoError(t, err)
		require.NoError(t, h.Read(func(v *View) error {
			next, err := v.Search.Begin(&wire.BeginRequest{Known: begun.Head, KnownHash: begun.HeadHash}, nil, dawn)
			require.NoError(t, err)
			require.Equal(t, ours, next.ListsChanges, "a gateway keeps its names only if this is set")
			_, err = v.Search.Describe(&wire.DescribeRequest{AccessEpoch: begun.View.AccessEpoch, AccessHash: begun.View.AccessHash})
			require.Equal(t, !ours, api.HasCode(err, api.CodeSnapshotExpired))
			return nil
		}))
		for range 2 { // The second is made from an entry that is no longer the head.
			cmd := setReaders("o/r")
			cmd.Id, cmd.MadeAt, cmd.MadeAtHash = h.Meta().Hash, begun.Head, begun.HeadHash
			entry := h.Position().Next(encoded(&wire.Batch{Format: Format, Commands: []*wire.Command{cmd}, Visible: h.Meta().Epoch}))
			results, err := h.Apply(entry, func(stamp time.Time) time.Time { return stamp })
			require.NoError(t, err)
			require.Equal(t, ours, results[string(cmd.Id)].Refusal == nil)
		}
	}
}

func TestARestartedCatalogHasTheHashOfEverySnapshot(t *testing.T) {
	const horizon = 3
	dir := t.TempDir()
	h := openAt(t, dir)
	h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 1, Replicas: 1}})
	var hashes []uint64
	for h.Meta().Epoch < 2*horizon {
		h.write(&wire.Batch{SnapshotHorizon: horizon})
		if h.Meta().Epoch >= horizon {
			hashes = append(hashes, fold.ShortHash(h.Meta()))
		}
	}
	check := func(v *View) error {
		require.Equal(t, hashes, v.GetCheckpoints(&wire.GetCheckpointsRequest{WithHashes: true}).Hashes)
		require.Equal(t, hashes[0], v.Lineage.Hash(horizon))
		return nil
	}
	require.NoError(t, h.Read(check))
	require.NoError(t, h.Close())
	restarted, err := Open(vfs.Default, dir)
	require.NoError(t, err)
	defer restarted.Close()
	require.NoError(t, restarted.Read(check))
}
