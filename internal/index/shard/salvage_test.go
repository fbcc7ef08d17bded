package shard

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// salvageWithout opens what is left of a checkpoint that has lost its files of one kind, other than some.
func (w *world) salvageWithout(dir, ending string, kept []string) (*Shard, *Loss) {
	for _, name := range listDir(w.t, dir) {
		if filepath.Ext(name) == ending && !slices.Contains(kept, name) {
			require.NoError(w.t, os.Remove(filepath.Join(dir, name)))
		}
	}
	salvaged, loss, err := Salvage(dir, w.table, nil)
	require.NoError(w.t, err)
	w.t.Cleanup(func() { require.NoError(w.t, salvaged.Close()) })
	return salvaged, loss
}

func TestASalvageKeepsContentThatALaterPushMayName(t *testing.T) {
	const moved = "alpha\n"
	w := newWorld(t, 1)
	w.push(1, map[string]string{"moved.go": moved, "stays.go": "beta\n"})
	w.setWord(2, public)
	// Here a fork begins to upload. It finds the blob live, and its pin holds the horizon.
	w.push(1, map[string]string{"moved.go": deleted})
	whole := listDir(t, w.checkpoint(w.shards[0]))
	w.push(3, map[string]string{"other.go": "gamma\n"})

	salvaged, loss := w.salvageWithout(w.checkpoint(w.shards[0]), segmentExt, whole)
	require.Equal(t, []uint32{3}, loss.Repos)
	s := w.open(w.checkpoint(salvaged))
	w.settle(s)
	w.shards[0] = s
	fork := w.newPush(2, map[string]string{"moved.go": moved})
	clear(fork.sent)
	w.stage(fork, fork.ops)
	w.apply(&wire.Update{Accepted: []*wire.Push{fork.Push}, Published: []uint64{fork.Seq}})
	require.Equal(t, []string{"2:moved.go"}, w.find("alpha", admin))
}

func TestWhatASalvageKeptGoesWithTheHorizon(t *testing.T) {
	const secret = "a deleted secret\n"
	w := newWorld(t, 1)
	w.push(1, map[string]string{"secret.txt": secret, "stays.go": "beta\n"})
	w.push(1, map[string]string{"secret.txt": deleted})
	salvaged, _ := w.salvageWithout(w.checkpoint(w.shards[0]), ".nothing", nil)
	w.shards[0] = w.open(w.checkpoint(salvaged))
	w.settle(w.shards[0])
	w.expire()
	w.settle(w.shards[0])
	id, _ := blob.Hash([]byte(secret))
	_, _, stored := w.shards[0].state.current.Find(id)
	require.False(t, stored)
}

// The trees are those of a later epoch than the checkpoint's, and the replica merges before it replays the log.
func TestLocationsFromLaterTreesAgreeWithTheModelOnceTheLogIsReplayed(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	seeds := tier.Size[uint64](8, 2)
	for round := range 2 * seeds {
		seed := round % seeds
		h := oneShardHistory(t, seed)
		h.hasRefs = round >= seeds
		for range 25 {
			h.step()
		}
		dir := h.checkpoint(h.shards[0])
		for range h.IntN(25) {
			h.step()
		}
		salvaged, loss := h.salvageWithout(dir, locations.Ext, nil)
		require.False(t, loss.Content)
		files, epoch := salvaged.Relocate(), h.epoch()
		for repo := range h.words {
			require.NoError(t, h.shards[0].Files(epoch, repo, func(op *wire.Op) error {
				return files.Add(t.Context(), locations.Event{Blob: blob.ID(op.Blob), Path: op.Path, Attributes: linguist.Attributes(op.Attributes), Date: date.Date(op.Date), Repo: repo}, epoch)
			}))
		}
		_, err := files.Finish(t.Context(), epoch)
		require.NoError(t, err)

		s := h.open(h.checkpoint(salvaged))
		h.settle(s)
		h.shards[0] = s
		h.catchUp(s, 0)
		h.horizon = epoch
		h.apply(&wire.Update{})
		for range 10 {
			h.checkDigests()
			h.ask()
			h.step()
		}
	}
}

func TestAPushBorrowsTheContentThatAnotherFolderHas(t *testing.T) {
	files := map[string]string{"a.go": "func alpha() {}\n", "b.bin": "\x00beta"}
	other := newWorld(t, 1)
	other.push(1, map[string]string{"a.txt": files["a.go"], "b.bin": files["b.bin"]})
	donors := []string{filepath.Join(t.TempDir(), "absent"), other.checkpoint(other.shards[0])}

	w := newWorld(t, 1)
	p := w.stageByID(files)
	ids := []blob.ID{blob.ID(p.ops[0].Blob), blob.ID(p.ops[1].Blob)}
	found, err := FindInDonors(t.Context(), donors, append(ids, blob.ID{1}))
	require.NoError(t, err)
	require.ElementsMatch(t, ids, found)

	require.NoError(t, w.shards[0].Repair.BorrowFor(t.Context(), p.Seq, donors))
	w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
	require.Equal(t, []string{"1:a.go"}, w.find("symbol:alpha", admin))
	require.Equal(t, []string{"1:b.bin"}, w.find("is:binary", admin))
}

func TestHeldContentOutlivesItsLocationsAndServesOnlyARefill(t *testing.T) {
	const named = "alpha\n"
	w := newWorld(t, 1)
	w.push(1, map[string]string{"named.go": named})
	release := w.shards[0].Retention.HoldContent()
	w.push(1, map[string]string{"named.go": deleted})
	w.expire()
	w.settle(w.shards[0])

	id, _ := blob.Hash([]byte(named))
	found := func(anywhere bool) int {
		blobs, err := w.shards[0].Lookup(t.Context(), &wire.LookupRequest{Epoch: w.epoch(), Wants: []*wire.Want{{Blob: id[:]}}, Anywhere: anywhere}, nil)
		require.NoError(t, err)
		return len(blobs)
	}
	require.Equal(t, 1, found(true))
	require.Zero(t, found(false), "only a refill may name it")

	release()
	w.settle(w.shards[0])
	require.Zero(t, w.shards[0].Stats().Blobs)
}
