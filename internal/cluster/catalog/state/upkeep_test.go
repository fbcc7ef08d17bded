package state

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

func (h *history) rowsOf(table byte) (count int) {
	h.view(func(v *View) {
		for range v.rows.Under(rows.In(table)) {
			count++
		}
	})
	return count
}

func choresOf(h *history, table byte) (chores int) {
	h.view(func(v *View) {
		for _, row := range v.rows.Under(rows.In(table)) {
			chores += v.rows.WorkIn(table, row)
		}
	})
	return chores
}

func (h *history) newObject(kind string) string {
	return objstore.NewName("example", kind, h.Meta().Epoch)
}

func (h *history) newFile(name string, parts int) *wire.CheckpointFile {
	file := &wire.CheckpointFile{Name: name}
	for range parts {
		file.Parts = append(file.Parts, h.newObject(checkpoint.Kind))
	}
	return file
}

// commit takes a shard's next checkpoint, and returns the size of its command.
func (h *history) commit(shard uint32, files ...*wire.CheckpointFile) int {
	var parent *wire.Checkpoint
	h.view(func(v *View) {
		if kept := v.Checkpoints.Of(&shard); len(kept) > 0 {
			parent = kept[0]
		}
	})
	c := &wire.Checkpoint{Id: h.newObject("id"), Parent: parent.GetId(), Epoch: h.Meta().Epoch, Files: files}
	cmd := &wire.Command{Kind: &wire.Command_CommitCheckpoint{CommitCheckpoint: &wire.CommitCheckpoint{Shard: &shard, Checkpoint: c.Since(parent)}}}
	h.write(&wire.Batch{}, cmd)
	return cmd.SizeVT()
}

// passHorizons lets both horizons pass all that has happened.
func (h *history) passHorizons() {
	h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch, ObjectHorizon: h.Meta().Epoch + 1})
}

func (h *history) collectable(object string) (is bool) {
	h.view(func(v *View) { is = v.Objects.Collectable(object) })
	return is
}

func TestACheckpointCostsOnlyWhatHasChanged(t *testing.T) {
	h := newHistory(t)
	segment := h.newFile("large.seg", 600)
	h.commit(0, segment, h.newFile("manifest-0", 1))
	for i := range 5 {
		require.Less(t, h.commit(0, segment, h.newFile(fmt.Sprint("manifest-", i+1), 1)), 300)
		require.Less(t, choresOf(h, rows.TableAtHorizon), 5, "only the manifest is released")
		h.passHorizons()
		require.False(t, slices.ContainsFunc(segment.Parts, h.collectable))
	}
	h.view(func(v *View) { require.Equal(t, segment.Parts, v.Checkpoints.Of(new(uint32(0)))[0].Files[0].Parts) })

	h.commit(0, h.newFile("merged.seg", 1))
	h.passHorizons()
	require.False(t, slices.ContainsFunc(segment.Parts, h.collectable), "the older checkpoint has it")
	h.commit(0, h.newFile("merged-again.seg", 1))
	h.passHorizons()
	h.view(func(v *View) { require.Subset(t, v.Objects.Garbage("", 1000), segment.Parts) })
	require.Equal(t, 2, h.rowsOf(rows.TableHold))
}

func TestAShardWithoutCheckpointsHoldsOnlyItsOwnBundles(t *testing.T) {
	h := newHistory(t)
	push := func(name string, shards ...uint32) (bundle string) {
		bundle = h.newObject("bundle")
		accept := &wire.Accept{Name: name, Commit: &wire.Commit{}, Bundles: []*wire.BundleRef{{Object: bundle}}, Shards: wire.EncodeBitmap(roaring.BitmapOf(shards...))}
		h.write(&wire.Batch{Publish: []uint64{h.Meta().LastPush + 1}}, &wire.Command{Kind: &wire.Command_Accept{Accept: accept}})
		return bundle
	}
	// The first pass lets the bundles go, and the second finds that archived.
	release := func() {
		h.passHorizons()
		h.passHorizons()
	}
	checkpointTwice := func(shard uint32) {
		h.commit(shard)
		h.commit(shard)
		release()
	}
	others, one, both := push("o/a", 2, 3), push("o/b", 0, 2), push("o/c", 0, 1)
	checkpointTwice(2)
	checkpointTwice(3)
	require.Equal(t, []bool{true, false, false}, []bool{h.collectable(others), h.collectable(one), h.collectable(both)})
	h.view(func(v *View) {
		require.Zero(t, v.GetCheckpoints(&wire.GetCheckpointsRequest{Shard: 0}).LogFloor, "it can still replay all")
		require.NotZero(t, v.GetCheckpoints(&wire.GetCheckpointsRequest{Shard: 2}).LogFloor)
	})
	h.commit(0)
	release()
	require.False(t, h.collectable(one), "one checkpoint may be damaged")
	checkpointTwice(0)
	require.Equal(t, []bool{true, false}, []bool{h.collectable(one), h.collectable(both)})
	checkpointTwice(1)
	require.True(t, h.collectable(both))
	require.Zero(t, h.rowsOf(rows.TableSettled)+h.rowsOf(rows.TableFiled)+h.rowsOf(rows.TableReview))
}

func TestAShardWithoutCheckpointsHoldsOnlyItsOwnPushesInTheLog(t *testing.T) {
	h := newHistory(t)
	push := func(name string, shards ...uint32) uint64 {
		accept := &wire.Accept{
			Name: name, Commit: &wire.Commit{}, Bundles: []*wire.BundleRef{{Object: h.newObject("bundle")}}, Shards: wire.EncodeBitmap(roaring.BitmapOf(shards...)),
		}
		h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_Accept{Accept: accept}})
		return h.Meta().LastPush
	}
	own := push("o/own", 0, 2)
	all := []uint64{own}
	for _, name := range people(0, 10) {
		all = append(all, push("o/"+name, 2, 3))
	}
	h.write(&wire.Batch{Publish: all})
	pushed := h.Meta().Epoch
	for shard := uint32(1); shard < h.Meta().Cluster.Shards; shard++ {
		h.commit(shard)
		h.commit(shard)
	}
	h.write(&wire.Batch{SnapshotHorizon: pushed, ObjectHorizon: pushed})

	var accepted, published []uint64
	var created int
	h.view(func(v *View) {
		updates, err := v.Updates(0)
		require.NoError(t, err)
		for _, u := range updates {
			for _, push := range u.Accepted {
				accepted = append(accepted, push.Seq)
			}
			published = append(published, u.Published...)
			created += len(u.Access)
			if len(u.Published) > 0 || len(u.Access) > len(u.Accepted) {
				require.Equal(t, []uint32{0}, u.OnlyFor, "no other shard may take it for the whole entry")
			}
		}
	})
	require.Equal(t, []any{[]uint64{own}, []uint64{own}, len(all)}, []any{accepted, published, created})
}

func TestTheAnchorDoesNotGrowWithTheCatalog(t *testing.T) {
	h, store := newHistory(t), memstore.New()
	large := &wire.Checkpoint{Files: []*wire.CheckpointFile{h.newFile("000001.sst", 50_000)}}
	require.NoError(t, checkpoint.AddListing(t.Context(), store, "example", 1, large))
	anchor, err := EncodeAnchor(nil, large, large)
	require.NoError(t, err)
	require.Less(t, len(anchor), 300)

	dir := filepath.Join(t.TempDir(), "copy")
	epoch, files, err := h.Snapshot(dir)
	require.NoError(t, err)
	uploaded, err := (&checkpoint.Uploader{Store: store}).Upload(t.Context(), "example", 1, epoch, dir, files, nil)
	require.NoError(t, err)
	require.NoError(t, checkpoint.AddListing(t.Context(), store, "example", 1, uploaded))
	anchor, err = EncodeAnchor(nil, large, uploaded)
	require.NoError(t, err)
	kept, err := DecodeAnchor(anchor)
	require.NoError(t, err)
	listing := kept.List[0].Files[0].ID()
	store.Plant(listing, []byte("spoilt"))
	restored := filepath.Join(t.TempDir(), "db")
	bad, err := checkpoint.Replace(t.Context(), store, kept.List, nil, restored)
	require.NoError(t, err)
	require.Equal(t, []string{listing}, bad)
	require.Equal(t, epoch, openAt(t, restored).Meta().Epoch)
}

func TestTokensThatExpireTogetherGoInSteps(t *testing.T) {
	h := newHistory(t)
	var commands []*wire.Command
	for _, user := range people(0, identity.MaxExpired+10) {
		cmd := addToken(user, user)
		cmd.GetAddToken().ExpiresMs, cmd.GetAddToken().LifeMs = dawn.Add(-identity.TokenGrace-time.Hour).UnixMilli(), 0
		commands = append(commands, cmd)
	}
	h.write(&wire.Batch{}, commands...)
	h.passHorizons()
	require.Equal(t, 10, h.rowsOf(rows.TableToken))
	h.passHorizons()
	require.Zero(t, h.rowsOf(rows.TableToken))
}

func TestTheLogFloorStopsAtTheLeadersLimit(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{})
	limit := h.Meta().Epoch - 1
	for shard := range 2 * h.Meta().Cluster.Shards {
		h.commit(shard / 2)
	}
	h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch, FloorLimit: &limit})
	require.Equal(t, limit, h.Meta().LogFloor)
	h.passHorizons()
	require.Greater(t, h.Meta().LogFloor, limit)
}
