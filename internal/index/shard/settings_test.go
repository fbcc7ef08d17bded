package shard

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
)

func (w *world) rehearse(word access.Word, repos ...uint32) {
	for _, s := range w.shards {
		require.NoError(w.t, s.Rehearse(w.t.Context(), &wire.Refiling{Repos: repos, Word: uint32(word)}))
	}
}

// reserve makes the owners of some reader lists known, as the entry that puts a change off does.
func (w *world) reserve(lists ...uint32) {
	u := new(wire.Update)
	for _, list := range lists {
		u.Lists = append(u.Lists, &wire.ListOwner{List: list, Owner: ownerOfList(list)})
	}
	w.apply(u)
}

// allocatedByStep applies an entry to the only shard.
func (w *world) allocatedByStep(u *wire.Update) uint64 {
	w.append(u)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(w.t, w.shards[0].Apply(stepOf(u, 0)))
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// The leader waits only seconds for a step. What a step allocates stands for its work.
func TestAChangeOfSettingsIsAShortStepHoweverLargeItsRepository(t *testing.T) {
	words := []access.Word{access.Private(1), access.Private(2), public, access.Public(1, 50_000), access.Public(2, 50_000), 0}
	allocatedFor := func(count int) (byWord []uint64) {
		w := newWorld(t, 1)
		w.push(1, filesOfEveryRole(count, "alpha"))
		w.reserve(1, 2)
		for i, word := range words {
			w.rehearse(word, 1)
			// Pushes and merges come between the rehearsal and its step.
			w.push(1, map[string]string{fmt.Sprintf("src/f%d.go", 4*i): "changed\n"})
			if i == 0 {
				w.clock.Add(int64(keepRehearsalFor / 2))
				require.NoError(t, maintainNow(t.Context(), w.shards[0]))
			}
			w.push(2, map[string]string{"other.go": fmt.Sprintln("shared", i)})
			byWord = append(byWord, w.allocatedByStep(&wire.Update{Access: []*wire.AccessChange{{Repo: 1, Word: uint32(word)}}}))
		}
		return byWord
	}
	const slack = 1 << 18
	small, huge := allocatedFor(200), allocatedFor(unlessShort(20_000, 5000))
	for i := range words {
		require.Less(t, huge[i], 2*small[i]+slack, "change %d", i)
	}
}

func TestPublishingIsAShortStepHoweverLargeItsPush(t *testing.T) {
	allocatedFor := func(count int, word access.Word) uint64 {
		w := newWorld(t, 1)
		w.push(1, filesOfEveryRole(count, "old"))
		p := w.newPush(1, numbered(2*count, "new"))
		w.stage(p, p.ops)
		w.setWord(1, word)
		require.NoError(t, w.shards[0].rehearseIfPacked(t.Context(), p.Seq, unlessShort(rehearsedPush, 0)))
		return w.allocatedByStep(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
	}
	const slack = 1 << 17
	for _, word := range []access.Word{public, access.Private(1)} {
		require.Less(t, allocatedFor(unlessShort(rehearsedPush/2, maxLooseEvents), word), allocatedFor(2, word)+slack)
	}
}

func TestPublishingIsAShortStepThoughAccessChangedSinceItWasStaged(t *testing.T) {
	knownbug.Expect(t, "a huge step that wasn't rehearsed holds up its shards, which can then be missing")
	allocatedFor := func(count int) uint64 {
		w := newWorld(t, 1)
		w.push(1, filesOfEveryRole(2, "old"))
		p := w.newPush(1, numbered(count, "new"))
		w.stage(p, p.ops)
		require.NoError(t, w.shards[0].RehearsePublication(t.Context(), p.Seq))
		w.setWord(1, access.Private(1))
		return w.allocatedByStep(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
	}
	const slack = 1 << 17
	require.Less(t, allocatedFor(rehearsedPush), allocatedFor(2)+slack)
}

// A file that is removed in between may be a secret that had to go before the repository was made public.
func TestARehearsedStepLeavesNothingMoreInSight(t *testing.T) {
	t.Parallel()
	for name, words := range map[string][2]access.Word{
		"hidden": {public, access.Private(2)}, "shown": {access.Private(2), public}, "starred": {public, access.Public(1, 50_000)},
		"granted": {access.Private(2), access.Private(1)}, "deleted": {public, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1)
			w.setWord(1, words[0])
			w.reserve(1, 2)
			files := filesOfEveryRole(hugeFiles, "huge")
			files["secret.go"] = "swordfish\n"
			w.push(1, files)
			w.rehearse(words[1], 1)
			w.push(1, map[string]string{"secret.go": deleted, "tests/f1202.py": "huge 11 again\n"})
			w.push(2, filesOfEveryRole(30, "other"))
			require.True(t, w.shards[0].rehearsals[0].isReady())
			w.setWord(1, words[1])
			require.Empty(t, w.shards[0].rehearsals)

			for _, run := range []scan.Run{{}, member(1)} {
				found := w.search(all(w.now("content:swordfish")), run)
				require.Empty(t, found.Hits)
				require.Zero(t, found.Work.GetCandidates())
			}
			w.checkPathsAndText(w.epoch())
			w.checkPathsAndText(w.epoch() - 1)
		})
	}
}

func TestARehearsalThatNoStepFollowsIsFreed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	s := w.shards[0]
	w.push(1, filesOfEveryRole(20, "huge"))
	for owner := range uint32(2 * maxRehearsals) {
		w.rehearse(access.Public(2+owner, 0), 1)
	}
	require.Len(t, s.rehearsals, maxRehearsals)
	w.checkPathsAndText(w.epoch())
	w.clock.Add(int64(keepRehearsalFor))
	require.NoError(t, maintainNow(t.Context(), s))
	require.Empty(t, s.rehearsals)
}

func TestRandomHistoriesWithRehearsalsAgreeWithTheModel(t *testing.T) {
	t.Parallel()
	for _, seed := range seeds(unlessShort(*histories/2, 3)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := rehearsingHistory{history: newHistory(t, seed), rehearsed: map[*testPush]bool{}}
			h.reserve(1, 2, 3, 4, 5)
			for range unlessShort(120, 30) {
				h.act()
				pick(h.Rand, h.rehearseChange, h.rehearsePush, h.makeChange, h.ask, func() {})()
			}
			h.finish()
		})
	}
}

// rehearsingHistory also rehearses steps, which come any number of moves later, or never.
type rehearsingHistory struct {
	*history
	changes   []*wire.Refiling
	rehearsed map[*testPush]bool
}

func (h *rehearsingHistory) rehearseChange() {
	if len(h.repos) > 0 {
		family := slices.Sorted(slices.Values([]uint32{pick(h.Rand, h.repos...), pick(h.Rand, h.repos...)}))
		change := &wire.Refiling{Repos: slices.Compact(family), Word: pick(h.Rand, h.newWord(), h.newWord(), h.newWord(), 0)}
		h.rehearse(access.Word(change.Word), change.Repos...)
		h.changes = append(h.changes, change)
	}
}

func (h *rehearsingHistory) makeChange() {
	if len(h.changes) < 3 {
		return
	}
	change := h.changes[0]
	h.changes = h.changes[1:]
	u := new(wire.Update)
	for _, changed := range change.Repos {
		if slices.Contains(h.repos, changed) {
			u.Access = append(u.Access, &wire.AccessChange{Repo: changed, Word: change.Word})
		}
		if change.Word == 0 {
			h.repos = slices.DeleteFunc(h.repos, func(repo uint32) bool { return repo == changed })
			h.pending = slices.DeleteFunc(h.pending, func(p *testPush) bool { return p.Repo == changed })
		}
	}
	h.apply(u)
}

// rehearsePush packs a push's events into a run, as if they were many.
func (h *rehearsingHistory) rehearsePush() {
	if len(h.pending) == 0 {
		return
	}
	p := pick(h.Rand, h.pending...)
	if h.rehearsed[p] {
		return
	}
	h.rehearsed[p] = true
	h.stageSome(p, len(h.unstaged[p]))
	for _, s := range h.shards {
		if staged := s.staged[p.Seq]; len(staged.loose) > 0 {
			packed, err := s.buildRun(h.t.Context(), staged.loose)
			require.NoError(h.t, err)
			staged.replace(len(staged.loose), 0, packed)
		}
		require.NoError(h.t, s.rehearseIfPacked(h.t.Context(), p.Seq, 1))
	}
}

// The step then ends files at two epochs at once: one that a push has removed since the rehearsal, and one that its own push removes.
func TestASearchFromBetweenARehearsalAndItsStepFindsEverything(t *testing.T) {
	t.Parallel()
	for _, word := range []access.Word{public, access.Private(1)} {
		for _, ids := range [][2]uint32{{1, 3}, {ref(1), ref(3)}} {
			w, repo, other := newWorld(t, 1), ids[0], ids[1]
			w.reserve(1, 2)
			w.setWord(repo, word)
			files := filesOfEveryRole(hugeFiles, "huge")
			files["kept.go"] = "alpha 1\n"
			w.push(repo, files)
			w.push(other, map[string]string{"first.go": "alpha 2\n", "second.go": "alpha 3\n"})
			w.settle(w.shards[0])
			w.rehearse(access.Private(2), repo)
			w.push(other, map[string]string{"first.go": deleted})
			between := w.epoch()
			p := w.newPush(other, map[string]string{"second.go": deleted})
			w.stage(p, p.ops)
			w.apply(&wire.Update{Access: []*wire.AccessChange{{Repo: repo, Word: uint32(access.Private(2))}}, Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
			for _, source := range []string{"alpha", "alpha lang:go ref:*"} {
				w.check(all(view(source, between, between)), member(1))
			}
		}
	}
}

func (w *world) exactCount(at *wire.View, run scan.Run) (files int) {
	counted, err := scan.Count(w.t.Context(), w.shards, &wire.CountRequest{View: at, Rate: 1}, 0, run)
	require.NoError(w.t, err)
	require.False(w.t, counted.OutOfBudget)
	for _, shard := range counted.Counts {
		files += int(shard.Files)
	}
	return files
}

// The checker met this: an exact count had three of a ref's four files, while the removal of its reader was landing.
// The step merges its few events with those from before it, so one run ends files at two epochs.
func TestACountFromBetweenARehearsalAndItsStepHasEveryFileOfARef(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.reserve(1, 2)
	w.setWord(ref(1), access.Private(1))
	w.push(ref(1), map[string]string{"old.go": "needle\n"})
	w.push(ref(1), numbered(smallRun, "other"))
	w.push(ref(2), numbered(4*tinyRun, "filler"))
	w.settle(w.shards[0])
	w.push(ref(1), filesWith("needle", 3, "new"))
	w.rehearse(access.Private(2), ref(1))
	w.push(ref(2), map[string]string{"dir/f1.go": deleted})
	between := w.epoch()
	p := w.newPush(ref(2), map[string]string{"dir/f2.go": "changed\n", "dir/f3.go": deleted})
	w.stage(p, p.ops)
	w.apply(&wire.Update{Access: []*wire.AccessChange{{Repo: ref(1), Word: uint32(access.Private(2))}}, Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
	require.Equal(t, 4, w.exactCount(view("needle ref:v1", between, between), member(1)))
}

// Few files and few repositories make steps meet in every order. Each epoch is then counted again, after each later step.
func TestCountsAtEveryEpochAroundSmallRehearsedSteps(t *testing.T) {
	t.Parallel()
	const steps, epochsBack, files = 12, 5, 6
	ids, words := []uint32{1, 2, ref(1), ref(2)}, []access.Word{public, access.Public(1, 5000), access.Private(1), access.Private(2)}
	for _, seed := range []uint64{1, 2, 22} { // The last has a step that ends files at two epochs.
		w, random := newWorld(t, 1), rand.New(rand.NewPCG(seed, 0))
		w.reserve(1, 2)
		for _, id := range ids {
			w.push(id, numbered(smallRun, "needle"))
		}
		w.push(3, numbered(8*tinyRun, "filler"))
		w.push(ref(3), numbered(8*tinyRun, "filler"))
		w.settle(w.shards[0])
		withPush := func(u *wire.Update) *wire.Update {
			path := fmt.Sprintf("dir/f%d.go", random.IntN(files))
			p := w.newPush(pick(random, ids...), map[string]string{path: fmt.Sprintln("needle", random.IntN(2*files))})
			w.stage(p, p.ops)
			u.Accepted, u.Published = []*wire.Push{p.Push}, []uint64{p.Seq}
			return u
		}
		for range steps {
			id, word := pick(random, ids...), pick(random, words...)
			w.rehearse(word, id)
			for range random.IntN(4) {
				w.apply(withPush(new(wire.Update)))
			}
			if random.IntN(4) == 0 {
				w.clock.Add(int64(keepRehearsalFor / 2))
				require.NoError(t, maintainNow(t.Context(), w.shards[0]))
			}
			w.apply(withPush(&wire.Update{Access: []*wire.AccessChange{{Repo: id, Word: uint32(word)}}}))
			for epoch := w.epoch() - epochsBack; epoch <= w.epoch(); epoch++ {
				for _, run := range []scan.Run{{}, member(1), member(2)} {
					at, want := view("needle lang:go ref:*", epoch, epoch), 0
					for _, hit := range w.ask(at).hits(run, true) {
						want += len(hit.places)
					}
					require.Equal(t, want, w.exactCount(at, run), "seed %d, epoch %d of %d", seed, epoch, w.epoch())
				}
			}
		}
	}
}
