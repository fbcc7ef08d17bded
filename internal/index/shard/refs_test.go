package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
)

func TestASearchOfDefaultBranchesMeetsNoFileOfARef(t *testing.T) {
	t.Parallel()
	plain, tagged, onTag := newWorld(t, 1), newWorld(t, 1), map[string]string{}
	for i := range 1000 {
		onTag[fmt.Sprintf("alpha%d.txt", i)] = fmt.Sprintln("alpha", i)
	}
	tagged.push(ref(1), onTag)
	for _, w := range []*world{plain, tagged} {
		w.setWord(2, access.Private(1))
		w.push(1, map[string]string{"open.txt": "alpha open\n"})
		w.push(2, map[string]string{"closed.txt": "alpha closed\n"})
		w.settle(w.shards[0])
		require.Equal(t, 1, w.shards[0].Stats().Segments)
	}
	for name, run := range map[string]scan.Run{"admin": admin, "member": member(1), "anonymous": {}} {
		for _, unranked := range []bool{false, true} {
			spent := func(w *world) uint64 {
				return w.search(&wire.SearchRequest{View: w.now("alpha"), Unranked: unranked}, run).Work.IndexNs
			}
			require.Less(t, spent(tagged), 3*spent(plain), "%s, unranked: %t", name, unranked)
		}
	}
}

func TestABlobOfARefIsFoundOnceADefaultBranchHasIt(t *testing.T) {
	t.Parallel()
	w, merged := newWorld(t, 1), map[string]string{"new.go": "func alpha() {}\n"}
	w.push(1, map[string]string{"old.go": "beta\n"})
	w.push(ref(1), merged)
	w.settle(w.shards[0])
	require.Empty(t, w.find("alpha", admin))
	w.push(1, merged)
	for range 2 {
		for _, run := range []scan.Run{admin, {}} {
			require.Equal(t, []string{"1:new.go"}, w.find("symbol:alpha", run))
			require.Equal(t, []string{"1:new.go", fmt.Sprint(ref(1), ":new.go")}, w.find("symbol:alpha ref:*", run))
		}
		w.shards[0] = w.open(w.checkpoint(w.shards[0]))
	}
}

func TestARefMayNameABlobThatAnotherDrops(t *testing.T) {
	t.Parallel()
	w, files := newWorld(t, 1), map[string]string{"a.txt": "alpha\n"}
	w.push(ref(1), files)
	w.setWord(ref(2), public)
	w.expire()
	w.settle(w.shards[0])
	id, _ := blob.Hash([]byte(files["a.txt"]))
	found, err := w.shards[0].Lookup(t.Context(), &wire.LookupRequest{Epoch: w.epoch(), Wants: []*wire.Want{{Blob: id[:]}}}, nil)
	require.NoError(t, err)
	require.Len(t, found, 1)

	w.setWord(ref(1), 0) // The push's pin holds the horizon before this.
	w.settle(w.shards[0])
	p := w.newPush(ref(2), files)
	clear(p.sent)
	w.stage(p, p.ops)
	w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
	require.Equal(t, []string{fmt.Sprint(ref(2), ":a.txt")}, w.find("alpha ref:*", admin))
}

func TestARefsDeletionSparesAStagedPushOfTheNextWithItsID(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.setWord(ref(1), access.Private(1))
	w.push(ref(1), map[string]string{"secret.txt": "alpha secret\n"})
	applied := w.epoch()

	// The replica receives and stages all of this before it applies any.
	delete(w.trees, ref(1))
	p := w.newPush(ref(1), map[string]string{"open.txt": "alpha open\n"})
	w.append(&wire.Update{Access: []*wire.AccessChange{{Repo: ref(1)}}})
	w.append(&wire.Update{Access: []*wire.AccessChange{{Repo: ref(1), Word: uint32(public)}}, Accepted: []*wire.Push{p.Push}})
	w.append(&wire.Update{Published: []uint64{p.Seq}})
	w.stage(p, p.ops)
	for _, u := range w.log[applied:] {
		require.NoError(t, w.shards[0].Apply(stepOf(u, 0)))
	}
	for _, run := range []scan.Run{admin, {}} {
		require.Equal(t, []string{fmt.Sprint(ref(1), ":open.txt")}, w.find("alpha ref:*", run))
	}
}
