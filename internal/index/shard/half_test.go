package shard

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/test/tier"
)

// halfOf cuts one of so many equal shards out of a copy of a folder.
func (w *world) halfOf(parent string, number, of uint32) *Shard {
	dir := w.t.TempDir()
	require.NoError(w.t, os.CopyFS(dir, os.DirFS(parent)))
	half := Half{Shard: number, Holds: func(id blob.ID) bool { return id.Shard(of) == number }}
	require.NoError(w.t, Cut(w.t.Context(), dir, w.table, half))
	s := w.open(dir)
	require.Equal(w.t, number, s.Position().Shard)
	return s
}

func TestHalvesAgreeWithTheModelAfterAnyHistory(t *testing.T) {
	tier.Integration(t)
	for _, seed := range seeds(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed)
			for range 2 {
				for range 40 {
					h.act()
				}
				var parents []string
				for _, s := range h.shards {
					parents = append(parents, h.checkpoint(s))
				}
				for range 10 { // The parents go on meanwhile.
					h.act()
				}
				h.shards = nil
				count := uint32(2 * len(parents))
				for number := range count {
					h.shards = append(h.shards, h.halfOf(parents[number/2], number, count))
				}
				for number, s := range h.shards {
					h.catchUp(s, number)
				}
				h.checkDigests()
				for range 10 {
					h.ask()
				}
			}
			h.finish()
		})
	}
}

func TestHalvesDivideAllContentThoughItHasNoLocation(t *testing.T) {
	w, files := newWorld(t, 1), map[string]string{}
	for i := range 20 {
		files[fmt.Sprint(i)] = fmt.Sprintln("only staged", i)
	}
	w.setWord(1, public)
	p := w.newPush(1, files)
	w.stage(p, p.ops)
	parent := w.checkpoint(w.shards[0])
	first, second := w.halfOf(parent, 0, 2).Stats(), w.halfOf(parent, 1, 2).Stats()
	require.EqualValues(t, len(files), first.Blobs+second.Blobs)
	require.NotZero(t, first.Blobs*second.Blobs)
}

func TestACutThatIsStoppedLeavesNoHalf(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, map[string]string{"a": "one\n", "b": "two\n"})
	dir := w.checkpoint(w.shards[0])
	ctx, stop := context.WithCancel(t.Context())
	half := Half{Shard: 7, Holds: func(blob.ID) bool { stop(); return true }}
	require.ErrorIs(t, Cut(ctx, dir, w.table, half), context.Canceled)
	require.Zero(t, w.open(dir).Position().Shard)
}

var cutFolder = flag.String("cut", "", "for BenchmarkCut: a replica's `folder`, on the disk of $TMPDIR")

func BenchmarkCut(b *testing.B) {
	if *cutFolder == "" {
		b.Skip("it needs -cut")
	}
	entries, err := os.ReadDir(*cutFolder)
	require.NoError(b, err)
	for b.Loop() {
		dir := b.TempDir()
		for _, entry := range entries {
			require.NoError(b, os.Link(filepath.Join(*cutFolder, entry.Name()), filepath.Join(dir, entry.Name())))
		}
		require.NoError(b, Cut(b.Context(), dir, access.NewTable(), Half{Shard: 1, Holds: func(id blob.ID) bool { return id.Shard(2) == 0 }}))
	}
}
