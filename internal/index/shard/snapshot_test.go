package shard

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
)

func (w *world) answered(s *Shard, v *wire.View) bool {
	resp, err := scan.Search(w.t.Context(), []*Shard{s}, &wire.SearchRequest{View: v}, admin)
	require.NoError(w.t, err)
	fetched, err := scan.Fetch(w.t.Context(), []*Shard{s}, &wire.FetchRequest{View: v}, admin)
	require.NoError(w.t, err)
	require.Equal(w.t, resp.Answered, fetched.Answered)
	return len(resp.Answered) == 1
}

// all is a request for everything, a few hits at a time.
func all(v *wire.View) *wire.SearchRequest {
	return &wire.SearchRequest{View: v, Limit: 2, Detail: &wire.Detail{MaxLines: 10, MaxLocations: 10}}
}

func TestLaterPageIsNotAnsweredByAReplicaThatCollectedItsEpoch(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	w.push(1, map[string]string{"a.go": "alpha one\n", "b.go": "alpha two\n"})
	first := w.epoch()
	w.push(1, map[string]string{"b.go": deleted})
	w.settle(s)
	require.Len(t, w.search(all(view("alpha", first, w.epoch())), admin).Hits, 2)

	w.expire()
	w.settle(s)
	require.False(t, w.answered(s, view("alpha", first, w.epoch())))
	_, err := s.Lookup(context.Background(), &wire.LookupRequest{Epoch: first}, new(scan.TextReader))
	require.ErrorIs(t, err, ErrEpoch)

	w.table = access.NewTable() // The horizon travels with a checkpoint.
	require.False(t, w.answered(w.open(w.checkpoint(s)), view("alpha", first, first)))
}

func TestLaterPageIsNotAnsweredByAReplicaThatMissedAChangeOfAccess(t *testing.T) {
	w := newWorld(t, 1)
	w.setWord(1, access.Private(1))
	w.setWord(2, public)
	w.setWord(3, public)
	for repo := range uint32(3) {
		w.push(repo+1, map[string]string{"a.go": "alpha\n"})
	}
	first := w.epoch()
	w.append(&wire.Update{Access: []*wire.AccessChange{{Repo: 1, Word: uint32(public)}, {Repo: 2, Word: uint32(access.Private(1))}}})
	later := view("alpha", first, w.epoch())
	require.False(t, w.answered(w.shards[0], later))

	w.catchUp(w.shards[0], 0)
	req := all(later)
	req.Inline = req.Limit
	hits := w.search(req, scan.Run{}).Hits
	require.Len(t, hits, 1)
	require.Len(t, hits[0].File.Locations, 1)
	require.EqualValues(t, 3, hits[0].File.Locations[0].Repo, "only that one was readable both then and now")

	later.Withheld = []uint32{3}
	require.Empty(t, w.search(req, scan.Run{}).Hits)
}

func TestSmallPushStagedBeforeItsRepositorysEarlierLargeOne(t *testing.T) {
	w := newWorld(t, 2)
	w.setWord(1, public)
	large := w.newPush(1, numbered(3*maxLooseEvents, "large"))
	small := w.newPush(1, map[string]string{"dir/f7.go": deleted, "moved.go": "large 7\n"})
	clear(small.sent) // Its content comes with the large push.
	w.apply(&wire.Update{Accepted: []*wire.Push{large.Push, small.Push}})
	w.stage(small, small.ops)
	w.stage(large, large.ops)
	require.Empty(t, w.find("large", admin))

	w.apply(&wire.Update{Published: []uint64{large.Seq, small.Seq}})
	require.Equal(t, []string{"1:moved.go"}, w.find("/^large 7$/", admin))
}

func TestBlobThatDiesAndReturnsRanksTheSameOnEveryReplica(t *testing.T) {
	w := newWorld(t, 1)
	w.setWord(1, access.Public(1, 5000))
	w.push(1, map[string]string{"best.go": "alpha 1\n", "vendor/worst.go": "alpha 2\n", "stays_test.go": "alpha 3\n"})
	collector, keeper := w.shards[0], w.open(w.checkpoint(w.shards[0]))
	w.push(1, map[string]string{"best.go": deleted, "vendor/worst.go": deleted})
	w.expire()
	w.settle(collector)
	require.EqualValues(t, 1, collector.Stats().Blobs)

	w.push(1, map[string]string{"vendor/worst.go": "alpha 1\n", "best.go": "alpha 2\n"})
	w.catchUp(keeper, 0)
	for _, w.shards[0] = range []*Shard{collector, keeper} {
		require.Equal(t, []string{"1:best.go", "1:stays_test.go", "1:vendor/worst.go"}, w.find("alpha", admin))
		w.check(all(w.now("alpha")), admin)
	}
}

func TestBlobThatAPushReusesOutlivesItsLastLocation(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, map[string]string{"a.go": "alpha\n"})
	p := w.newPush(1, map[string]string{"b.go": "alpha\n"})
	clear(p.sent)
	w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}})
	w.stage(p, p.ops)
	w.push(1, map[string]string{"a.go": deleted})
	w.expire()
	w.settle(w.shards[0])

	w.apply(&wire.Update{Published: []uint64{p.Seq}})
	require.Equal(t, []string{"1:b.go"}, w.find("alpha", admin))
}

func TestBlobReturnsWhileAMergeIsDroppingIt(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	w.push(1, map[string]string{"a.go": "alpha\n", "b.go": "beta\n"})
	w.push(1, map[string]string{"a.go": deleted})
	w.expire()
	s.state.write.Lock()
	mergeRuns := s.merger.runMerge(s.state.current.runs, true)
	s.state.write.Unlock()
	require.NoError(t, mergeRuns(t.Context()))

	// A merge has chosen what to keep, and hasn't finished.
	snap, err := s.state.snapshot()
	require.NoError(t, err)
	defer snap.Release()
	order, err := s.merger.docsToKeep(t.Context(), snap, snap.contents)
	require.NoError(t, err)
	require.Len(t, order, 1)

	w.push(1, map[string]string{"back.go": "alpha\n"})
	id, _ := blob.Hash([]byte("alpha\n"))
	index, _, ok := s.state.current.Find(id)
	require.True(t, ok)
	require.NotSame(t, snap.contents[0].Segment, s.state.current.contents[index].Segment)
	w.settle(s)
	require.Equal(t, []string{"1:back.go"}, w.find("alpha", admin))
	require.EqualValues(t, 2, s.Stats().Blobs)
}

func TestReplicaCatchesUpFromBehindTheAccessTablesHorizon(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, map[string]string{"a.go": "alpha\n"})
	early := w.epoch()
	p := w.newPush(2, map[string]string{"b.go": "alpha\n"})
	clear(p.sent)
	w.setWord(2, access.Private(1))
	w.stage(p, p.ops)
	w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
	w.setWord(1, 0)
	w.setWord(2, public)
	w.expire()

	w.shards[0] = w.open(t.TempDir())
	log := w.log
	w.log = log[:early]
	w.catchUp(w.shards[0], 0)
	w.settle(w.shards[0])
	require.False(t, w.answered(w.shards[0], view("alpha", early, early)))
	checkpoint := w.checkpoint(w.shards[0])

	w.log = log
	w.catchUp(w.shards[0], 0)
	require.Equal(t, []string{"2:b.go"}, w.find("alpha", scan.Run{}))

	w.table = access.NewTable() // Another node's table may keep more, but the replica's Words are still guesses.
	require.False(t, w.answered(w.open(checkpoint), view("alpha", early, early)))
}

func numbered(count int, word string) map[string]string {
	files := make(map[string]string, count)
	for i := range count {
		files[fmt.Sprintf("dir/f%d.go", i)] = fmt.Sprintln(word, i)
	}
	return files
}
