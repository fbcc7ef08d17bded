package shard

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// stageByID stages a push to a public repository that names all its files by their ids.
func (w *world) stageByID(files map[string]string) *testPush {
	w.setWord(1, public)
	p := w.newPush(1, files)
	clear(p.sent)
	w.stage(p, p.ops)
	return p
}

func filesIn(t *testing.T, dir string) (files []os.FileInfo) {
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	for _, entry := range entries {
		file, err := entry.Info()
		require.NoError(t, err)
		files = append(files, file)
	}
	return files
}

func TestWhatOnlyAReplacedFolderHasIsRescuedOnce(t *testing.T) {
	old := newWorld(t, 1)
	old.push(1, map[string]string{"common.go": "func common() {}\n"})
	replacement := old.checkpoint(old.shards[0])
	files := map[string]string{"applied.go": "func alpha() {}\n", "staged.bin": "\x00beta", "staged.txt": "caf\xe9 gamma\n"}
	old.push(1, map[string]string{"applied.go": files["applied.go"]})
	staged := old.newPush(1, map[string]string{"staged.bin": files["staged.bin"], "staged.txt": files["staged.txt"]})
	old.stage(staged, staged.ops)
	folder, target := old.checkpoint(old.shards[0]), filepath.Join(t.TempDir(), "rescued")

	rescue := func(from string) int {
		blobs, err := Rescue(t.Context(), from, replacement, target)
		require.NoError(t, err)
		return blobs
	}
	require.Zero(t, rescue(replacement))
	require.NoDirExists(t, target)
	before := filesIn(t, folder)
	require.Equal(t, len(files), rescue(folder))
	for _, rescued := range filesIn(t, target) {
		require.True(t, slices.ContainsFunc(before, func(file os.FileInfo) bool { return os.SameFile(file, rescued) }), "%s is a copy", rescued.Name())
	}
	require.Zero(t, rescue(old.checkpoint(old.shards[0])))

	w := newWorld(t, 1)
	p := w.stageByID(files)
	require.NoError(t, w.shards[0].Repair.BorrowFor(t.Context(), p.Seq, []string{target}))
	w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
	require.Equal(t, []string{"1:applied.go"}, w.find("symbol:alpha", admin))
	require.Equal(t, []string{"1:staged.bin"}, w.find("is:binary", admin))
	require.Equal(t, []string{"1:staged.txt"}, w.find("gamma", admin))
}

func TestOnlyWhatIsOfferedAndLackingIsRescuedFromALender(t *testing.T) {
	files := map[string]string{"common.go": "func common() {}\n", "lost.go": "func alpha() {}\n", "lost.bin": "\x00beta", "lost.txt": "caf\xe9 gamma\n"}
	former, w := newWorld(t, 1), newWorld(t, 1)
	former.push(1, files)
	former.push(1, map[string]string{"deleted.go": "delta\n"})
	w.push(2, map[string]string{"common.go": files["common.go"]})
	folder, target := former.checkpoint(former.shards[0]), filepath.Join(t.TempDir(), "rescued")
	var offered []blob.ID
	for _, content := range files {
		id, _ := blob.Hash([]byte(content))
		offered = append(offered, id)
	}
	rescue := func(lender Lender) int {
		blobs, err := w.shards[0].Repair.RescueFrom(t.Context(), lender, offered, []string{target}, target)
		require.NoError(t, err)
		return blobs
	}
	require.Zero(t, rescue(func(context.Context, [][]byte) *wire.LendResponse { return nil }))
	require.NoDirExists(t, target)
	lender, calls := newWorld(t, 1).lender([]string{folder})
	require.Equal(t, len(files)-1, rescue(lender))
	require.Zero(t, rescue(lender))
	require.Equal(t, 1, *calls)

	p := w.stageByID(files)
	require.NoError(t, w.shards[0].Repair.BorrowFor(t.Context(), p.Seq, []string{target}))
	w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
	require.Equal(t, []string{"1:lost.go"}, w.find("symbol:alpha", admin))
	require.Equal(t, []string{"1:lost.bin"}, w.find("is:binary", admin))
	require.Equal(t, []string{"1:lost.txt"}, w.find("gamma", admin))
}

func TestContentThatWasStagedBeforeARestartStaysWhileItIsHeld(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, map[string]string{"live.go": "beta\n"})
	p := w.newPush(1, map[string]string{"staged.go": "alpha\n"})
	w.stage(p, p.ops)
	s := w.open(w.checkpoint(w.shards[0]))
	release := s.Retention.HoldContent()
	w.settle(s)
	require.EqualValues(t, 2, s.Stats().Blobs)
	release()
	w.settle(s)
	require.EqualValues(t, 1, s.Stats().Blobs)
}

func TestAPushBorrowsWhatATwinAndItsDonorsHave(t *testing.T) {
	files := map[string]string{"live.go": "func alpha() {}\n", "aside.bin": "\x00beta"}
	former, twin := newWorld(t, 1), newWorld(t, 1)
	former.push(1, map[string]string{"aside.bin": files["aside.bin"]})
	twin.push(1, map[string]string{"live.txt": files["live.go"]})
	donors := []string{former.checkpoint(former.shards[0])}

	w := newWorld(t, 1)
	p := w.stageByID(files)
	require.NoError(t, w.shards[0].Repair.BorrowFrom(t.Context(), p.Seq, func(context.Context, [][]byte) *wire.LendResponse { return nil }))
	require.True(t, w.shards[0].Staging.LacksContent(p.Seq))
	lender, _ := twin.lender(donors)
	require.NoError(t, w.shards[0].Repair.BorrowFrom(t.Context(), p.Seq, lender))
	w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
	require.Equal(t, []string{"1:live.go"}, w.find("symbol:alpha", admin))
	require.Equal(t, []string{"1:aside.bin"}, w.find("is:binary", admin))
}

func TestMuchContentIsLentInSeveralResponses(t *testing.T) {
	tier.Integration(t)
	if testing.Short() {
		t.Skip("it indexes over 100 MB")
	}
	files := map[string]string{}
	for i := range 3 {
		files[fmt.Sprint(i, ".txt")] = strings.Repeat(fmt.Sprintf("%63d\n", i), LentBytes/2/64)
	}
	twin, w := newWorld(t, 1), newWorld(t, 1)
	sent := twin.newPush(1, files)
	twin.stage(sent, sent.ops)
	p := w.stageByID(files)
	lender, calls := twin.lender(nil)
	require.NoError(t, w.shards[0].Repair.BorrowFrom(t.Context(), p.Seq, lender))
	require.False(t, w.shards[0].Staging.LacksContent(p.Seq))
	require.Equal(t, 2, *calls)
}

// lender lends from the first shard, and counts the calls.
func (w *world) lender(donors []string) (Lender, *int) {
	calls := 0
	return func(ctx context.Context, wanted [][]byte) *wire.LendResponse {
		calls++
		var ids []blob.ID
		for _, id := range wanted {
			ids = append(ids, blob.ID(id))
		}
		resp, err := w.shards[0].Repair.Lend(ctx, donors, ids)
		require.NoError(w.t, err)
		return resp
	}, &calls
}
