package shard

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
)

func TestLargePushIsStampedOrRewrittenAtPublish(t *testing.T) {
	t.Parallel()
	for name, word := range map[string]access.Word{"same word": public, "new word": access.Private(2)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1)
			w.push(1, numbered(maxLooseEvents, "old"))
			before := w.epoch()
			p := w.newPush(1, numbered(5*maxLooseEvents, "new"))
			for ops := range slices.Chunk(p.ops, maxLooseEvents/2) {
				w.stage(p, ops)
			}
			w.setWord(1, word)
			w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
			stamped := slices.ContainsFunc(w.shards[0].state.current.runs, func(r run) bool { return r.Stamp() == w.epoch() })
			require.Equal(t, word == public, stamped)

			w.shards[0] = w.open(w.checkpoint(w.shards[0]))
			for range 2 {
				w.check(all(view(`/ 20\d$/`, before, w.epoch())), admin)
				w.check(all(w.now(`/ 20\d$/ org:3`)), member(2))
				w.check(all(w.now("path:f77")), scan.Run{})
				w.settle(w.shards[0])
			}
		})
	}
}

func TestForkIndexesNothing(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, numbered(50, "alpha"))
	before := w.shards[0].state.current.contents
	w.push(2, numbered(50, "alpha"))
	require.Equal(t, before, w.shards[0].state.current.contents)
	require.Len(t, w.find("alpha", admin), 100)
}

func TestManyTinySlicesLeaveFewPartsWithoutMaintain(t *testing.T) {
	w := newWorld(t, 1)
	for i := range 500 {
		w.push(1, map[string]string{fmt.Sprint(i, ".go"): fmt.Sprintln("alpha", i)})
	}
	stats := w.shards[0].Stats()
	require.LessOrEqual(t, stats.Segments, maxBuffered)
	require.LessOrEqual(t, stats.Runs, 6)
	require.Len(t, w.find("alpha", admin), 500)
}

func TestApplyRefusesAPushWithoutItsContentAndChangesNothing(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	w.setWord(1, public)
	p := w.newPush(1, map[string]string{"a.go": "alpha\n"})
	w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}})
	before := s.Position()
	publish := &wire.Update{Published: []uint64{p.Seq}}
	w.append(publish)
	require.ErrorIs(t, s.Apply(stepOf(publish, 0)), ErrDamaged, "never staged")
	require.NoError(t, s.Staging.Stage(t.Context(), p.Push, p.ops, nil))
	require.ErrorIs(t, s.Apply(stepOf(publish, 0)), ErrDamaged, "no content")
	require.Equal(t, before, s.Position())

	w.catchUp(s, 0)
	require.Equal(t, []string{"1:a.go"}, w.find("alpha", admin))
}

func TestStageCanBeRepeatedAfterItFails(t *testing.T) {
	w := newWorld(t, 1)
	w.setWord(1, public)
	p := w.newPush(1, numbered(3, "alpha"))
	ops, blobs := w.slice(p, p.ops, 0)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, w.shards[0].Staging.Stage(cancelled, p.Push, ops, blobs), context.Canceled)
	require.Error(t, w.shards[0].Staging.Stage(t.Context(), p.Push, []*wire.Op{{Blob: []byte("short")}}, nil))

	w.stage(p, p.ops)
	w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
	w.stage(p, p.ops) // Too late to matter.
	require.Len(t, w.find("alpha", admin), 3)
	require.Empty(t, w.shards[0].Staging.staged)
}

func TestWhatDiesLeavesTheDiskHoweverSmallItsShare(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	w.push(1, numbered(1000, "alpha"))
	w.push(1, map[string]string{"secret-path.go": "secret text\n"})
	w.push(2, map[string]string{"secret-repo.go": "secret repo\n"})
	discarded := w.newPush(1, map[string]string{"secret-push.go": "secret push\n"})
	w.stage(discarded, discarded.ops)
	onDisk := func() (all string) {
		w.settle(s)
		w.checkpoint(s)
		entries, err := os.ReadDir(s.Folder.dir.Name)
		require.NoError(t, err)
		for _, entry := range entries {
			data, err := os.ReadFile(s.Folder.dir.Name + "/" + entry.Name())
			require.NoError(t, err)
			all += string(data)
		}
		return all
	}

	w.pushes[discarded.Seq-1].ops = nil
	w.push(1, map[string]string{"secret-path.go": deleted})
	w.setWord(2, 0)
	require.True(t, strings.Contains(onDisk(), "secret text") && strings.Contains(onDisk(), "secret-repo"))
	s.Staging.Discard(discarded.Seq)
	w.expire()
	require.False(t, strings.Contains(onDisk(), "secret"))
	require.Equal(t, Stats{Blobs: 1000, ContentBytes: s.Stats().ContentBytes, IndexBytes: s.Stats().IndexBytes, RunBytes: s.Stats().RunBytes, Segments: 1, Runs: 1, Events: 1000}, s.Stats())
}

// Each push rewrites every file, and some files return to content that has died.
func TestSearchesSeeWholePushesWhileEverythingElseRuns(t *testing.T) {
	const files, pushes = 20, 120
	w := newWorld(t, 1)
	s := w.shards[0]
	w.push(1, numbered(files, "round0"))
	var done atomic.Bool
	var wg sync.WaitGroup
	defer wg.Wait()
	defer done.Store(true)
	repeat := func(f func()) {
		wg.Go(func() {
			for !done.Load() {
				f()
			}
		})
	}
	for range 2 {
		repeat(func() {
			w.clock.Add(int64(time.Minute))
			_, err := s.Maintain(t.Context())
			assert.NoError(t, err)
		})
	}
	repeat(func() {
		if saved, err := s.Folder.Save(t.Context()); assert.NoError(t, err) {
			assert.NoError(t, s.Folder.Scrub(t.Context(), nil))
			saved.Release()
		}
	})
	repeat(func() {
		epoch := s.Position().Epoch
		req := &wire.SearchRequest{View: view("round", epoch, epoch), Inline: 99, Detail: &wire.Detail{MaxLines: 1}}
		resp, err := scan.Search(t.Context(), []*Shard{s}, req, scan.Run{})
		if assert.NoError(t, err) && len(resp.Answered) > 0 && assert.Len(t, resp.Hits, files) {
			for _, hit := range resp.Hits {
				assert.Equal(t, unpack(t, resp.Hits[0].File)[0].Text[:6], unpack(t, hit.File)[0].Text[:6])
			}
		}
	})
	for i := range pushes {
		w.setWord(1, access.Public(1, uint32(i%4*400)))
		w.push(1, numbered(files, fmt.Sprint("round", (i+1)%3)))
		w.expire()
		w.check(all(w.now("round")), admin)
	}
}

func TestAPushIsFiledUnderTheOwnerThatItsReaderListHasWhenItIsPublished(t *testing.T) {
	const list, newOwner = 1, 77
	w := newWorld(t, 1)
	w.setWord(1, access.Private(list))
	p := w.newPush(1, numbered(2*maxLooseEvents, "alpha"))
	w.stage(p, p.ops)
	w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}})
	w.apply(&wire.Update{Lists: []*wire.ListOwner{{List: list, Owner: newOwner}}})
	w.apply(&wire.Update{Published: []uint64{p.Seq}})
	require.Len(t, w.find(fmt.Sprint("f4000 org:", newOwner), admin), 1)
	require.Empty(t, w.find(fmt.Sprint("f4000 org:", ownerOfList(list)), admin))
}
