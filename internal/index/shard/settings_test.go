package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// reserve makes the owners of some reader lists known.
func (w *world) reserve(lists ...uint32) {
	u := new(wire.Update)
	for _, list := range lists {
		u.Lists = append(u.Lists, &wire.ListOwner{List: list, Owner: ownerOfList(list)})
	}
	w.apply(u)
}

// deferred returns a change that leaves a repository's files as they are.
func (w *world) deferred(repo uint32, word access.Word) *wire.AccessChange {
	return &wire.AccessChange{Repo: repo, Word: uint32(word), StaysFiled: uint32(w.filedWord(repo, w.epoch()))}
}

func (w *world) deferWord(repo uint32, word access.Word) {
	w.apply(&wire.Update{Access: []*wire.AccessChange{w.deferred(repo, word)}})
}

// prepare does all that can begin.
func (w *world) prepare() {
	for _, s := range w.shards {
		for s.Unprepared().CanBegin {
			require.NoError(w.t, s.Prepare(w.t.Context()))
		}
	}
}

// refilingAt returns the repositories whose last change by an epoch was deferred.
func (w *world) refilingAt(epoch uint64) (repos []uint32) {
	isDeferred := map[uint32]bool{}
	for _, u := range w.log[:epoch] {
		for _, c := range u.Access {
			isDeferred[c.Repo] = c.IsDeferred()
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(isDeferred)), func(repo uint32) bool { return !isDeferred[repo] })
}

// addRefilings completes a caller's view, as the catalog does.
func (w *world) addRefilings(view *wire.View, who access.Reader) *wire.View {
	for _, repo := range w.refilingAt(view.ContentEpoch) {
		filed := w.filedWord(repo, view.ContentEpoch)
		if who.CanRead(filed) {
			view.Filed = append(view.Filed, &wire.FiledRepo{Id: repo, Word: uint32(filed)})
		}
		if who.CanRead(filed) != who.CanRead(w.word(repo, view.ContentEpoch)) {
			view.Withheld = append(view.Withheld, repo)
		}
	}
	slices.Sort(view.Withheld)
	return view
}

// allocatedByStep applies an entry to the only shard.
func allocatedByStep(w *world, u *wire.Update) uint64 {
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
		for i, word := range words {
			allocated := allocatedByStep(w, &wire.Update{Access: []*wire.AccessChange{w.deferred(1, word)}})
			w.prepare()
			// Pushes and merges come between the preparation and its step.
			if i == 0 {
				w.clock.Add(int64(30 * time.Second))
				require.NoError(t, maintainNow(t.Context(), w.shards[0]))
			}
			w.push(2, map[string]string{"other.go": fmt.Sprintln("shared", i)})
			byWord = append(byWord, allocated+allocatedByStep(w, &wire.Update{Access: []*wire.AccessChange{{Repo: 1, Word: uint32(word)}}}))
		}
		return byWord
	}
	const slack = 1 << 18
	small, huge := allocatedFor(200), allocatedFor(tier.Size(20_000, 5000))
	for i := range words {
		require.Less(t, huge[i], 2*small[i]+slack, "change %d", i)
	}
}

func TestPublishingIsAShortStepHoweverLargeItsPush(t *testing.T) {
	tier.Integration(t)
	// Each comes between the push's first preparation and its entry, which it may add to.
	for name, meanwhile := range map[string]func(w *world, entry *wire.Update){
		"as it was staged": func(*world, *wire.Update) {},
		"after a change of access": func(w *world, _ *wire.Update) {
			w.deferWord(1, access.Private(1))
			w.prepare()
			require.Len(t, w.shards[0].Unprepared().Pushes, 1, "it waits for the refiling")
			w.setWord(1, access.Private(1))
			w.prepare()
		},
		"with one": func(w *world, entry *wire.Update) {
			entry.Access = append(entry.Access, w.deferred(1, access.Private(1)))
		},
		"when it heals": func(_ *world, entry *wire.Update) { entry.Cleared = []uint32{1} },
	} {
		allocatedFor := func(count int) uint64 {
			w := newWorld(t, 1)
			w.push(1, filesOfEveryRole(count, "old"))
			p := w.newPush(1, numbered(2*count, "new"))
			p.Replaces = name == "when it heals"
			w.stage(p, p.ops)
			w.shards[0].Staging.finishStaging(p.Push, 0)
			w.prepare()
			entry := &wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}}
			meanwhile(w, entry)
			require.Zero(t, w.shards[0].Unprepared())
			allocated := allocatedByStep(w, entry)
			w.checkPathsAndText(w.epoch())
			return allocated
		}
		const slack = 1 << 17
		require.Less(t, allocatedFor(tier.Size(preparedPush/2, maxLooseEvents)), allocatedFor(2)+slack, name)
	}
}

// A file that is removed in between may be a secret that had to go before the repository was made public.
func TestAChangeThatKeepsTheGoalKeepsThePreparation(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	w.reserve(1, 2)
	w.push(1, numbered(10, "text"))
	first, second := uint32(access.Private(1)), uint32(access.Private(2))
	w.deferWord(1, access.Private(1))
	w.prepare()
	later := w.deferred(1, access.Private(2))
	later.Goal = first
	w.apply(&wire.Update{Access: []*wire.AccessChange{later}})
	require.Zero(t, s.Unprepared())

	w.apply(&wire.Update{Access: []*wire.AccessChange{{Repo: 1, Word: first}, {Repo: 1, Word: second, StaysFiled: first}}})
	require.Equal(t, w.epoch(), s.Unprepared().Refiling)
	w.prepare()
	w.setWord(1, access.Private(2))
	require.Empty(t, s.preparer.list)
	w.checkPathsAndText(w.epoch())
}

func TestALargePushIsPreparedDuringARefilingThatFollowsAnother(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	w.reserve(1, 2, 3)
	w.push(1, numbered(10, "old"))
	w.deferWord(1, access.Private(1))
	p := w.newPush(1, numbered(10, "new"))
	w.stage(p, p.ops)
	s.Staging.finishStaging(p.Push, 0)
	first := uint32(access.Private(1))
	w.apply(&wire.Update{Access: []*wire.AccessChange{{Repo: 1, Word: first}, {Repo: 1, Word: uint32(access.Private(2)), StaysFiled: first}}})
	w.prepare()
	w.deferWord(1, access.Private(3))
	require.Empty(t, s.Unprepared().Pushes)

	w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}, Access: []*wire.AccessChange{w.deferred(1, access.Private(3))}})
	w.prepare()
	w.setWord(1, access.Private(3))
	w.checkPathsAndText(w.epoch())
}

func TestEveryLargePushOfAQueueIsPreparedInItsTurn(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	var queue []*testPush
	for i := range 2 * maxPreparedPushes {
		p := w.newPush(1, numbered(10, fmt.Sprint("version", i)))
		w.stage(p, p.ops)
		s.Staging.finishStaging(p.Push, 0)
		queue = append(queue, p)
	}
	for _, p := range queue {
		require.Contains(t, s.Unprepared().Pushes, p.Seq)
		w.prepare()
		require.NotContains(t, s.Unprepared().Pushes, p.Seq)
		w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
	}
	w.checkPathsAndText(w.epoch())
}

func TestAPreparedStepLeavesNothingMoreVisible(t *testing.T) {
	t.Parallel()
	for name, words := range map[string][2]access.Word{
		"hidden": {public, access.Private(2)}, "shown": {access.Private(2), public}, "starred": {public, access.Public(1, 50_000)},
		"granted": {access.Private(2), access.Private(1)}, "deleted": {public, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1)
			w.setWord(1, words[0])
			files := filesOfEveryRole(hugeFiles, "huge")
			files["secret.go"] = "swordfish\n"
			w.push(1, files)
			w.deferWord(1, words[1])
			deferredAt := w.epoch()
			w.prepare()
			// The log holds the repository's own pushes back, but a shard doesn't count on that.
			if words[1] != 0 {
				w.push(1, map[string]string{"secret.go": deleted, "tests/f1202.py": "huge 11 again\n"})
				require.Equal(t, deferredAt, w.shards[0].Unprepared().Refiling)
				w.prepare()
			}
			w.push(2, filesOfEveryRole(30, "other"))
			require.True(t, w.shards[0].preparer.list[0].isReady())
			w.setWord(1, words[1])
			require.Empty(t, w.shards[0].preparer.list)

			for _, run := range []scan.Run{{}, member(1)} {
				found := w.search(all(w.now("content:swordfish")), run)
				require.Empty(t, found.Hits)
				require.Zero(t, found.Work.GetCandidates())
			}
			w.checkPathsAndText(w.epoch())
			w.checkPathsAndText(deferredAt)
		})
	}
}

func TestRefilingsArePreparedInTurnAndOnlyTowardsTheirLastWords(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	s := w.shards[0]
	w.push(1, filesOfEveryRole(20, "huge"))
	w.push(2, filesOfEveryRole(20, "other"))
	for owner := range uint32(20) {
		w.deferWord(1, access.Public(2+owner, 0))
		w.prepare()
	}
	require.Len(t, s.preparer.list, 1)
	w.deferWord(2, 0)
	second := w.epoch()
	require.Equal(t, Unprepared{Refiling: second}, s.Unprepared())
	w.checkPathsAndText(w.epoch())
	w.setWord(1, w.word(1, w.epoch()))
	require.Equal(t, Unprepared{Refiling: second, CanBegin: true}, s.Unprepared())
	w.setWord(2, 0)
	require.Empty(t, s.preparer.list)
	w.checkPathsAndText(w.epoch())
}

// The caller may have joined a team of the old list only after the change, and so have never been a reader.
func TestWorkTellsNothingOfAPrivateRepositoryThatIsStillFiledUnderTheCallersList(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	with := func(s secret) *world {
		w := newWorld(t, 1)
		w.pushMerged(s, access.Private(1))
		w.deferWord(s.repo, access.Private(s.list))
		return w
	}
	assertSameWork(t, with(guessed), with(unguessed), func(w *world, source string) *wire.View {
		return w.addRefilings(w.now(source), member(1).Ranker)
	})
}

func TestWorkTellsNothingOfAPushToARepositoryThatIsStillFiledAsPublic(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	with := func(s secret) *world {
		w := newWorld(t, 1)
		w.push(guessed.repo, numbered(50, "published"))
		w.pushReadable()
		w.settle(w.shards[0])
		w.deferWord(guessed.repo, access.Private(s.list))
		p := w.newPush(guessed.repo, s.files())
		w.stage(p, p.ops)
		w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}})
		w.prepare()
		return w
	}
	assertSameWork(t, with(guessed), with(unguessed), func(w *world, source string) *wire.View {
		return w.addRefilings(w.now(source), access.Reader{})
	})
}

func TestARepositoryThatIsStillFiledForTheCallerChangesNoAnswerOrCharge(t *testing.T) {
	t.Parallel()
	for _, filed := range []access.Word{public, access.Private(1)} {
		w, caller := newWorld(t, 1), member(1)
		w.pushMerged(guessed, filed)
		w.deferWord(guessed.repo, access.Private(guessed.list))
		meanwhile := w.epoch()
		w.setWord(guessed.repo, access.Private(guessed.list))
		for name, source := range guesses() {
			answerAt := func(epoch uint64) []any {
				found := w.search(&wire.SearchRequest{View: w.addRefilings(view(source, epoch, epoch), caller.Ranker), Limit: 20}, caller)
				return []any{found.Hits, found.Obstacles, found.OutOfBudget, cost.Charged(found.Work)}
			}
			require.Equal(t, answerAt(w.epoch()), answerAt(meanwhile), name)
		}
	}
}

func TestRandomHistoriesWithPreparationsAgreeWithTheModel(t *testing.T) {
	t.Parallel()
	for _, seed := range seeds(tier.Size(*histories/2, 3)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := preparingHistory{history: newHistory(t, seed), prepared: map[*testPush]bool{}}
			for range tier.Size(120, 30) {
				h.act()
				pick(h.Rand, h.deferChange, h.finishPush, h.prepare, h.prepare, h.endRefiling, h.heal, h.ask)()
			}
			for len(h.refilingAt(h.epoch())) > 0 {
				h.endRefiling()
			}
			h.finish()
		})
	}
}

// preparingHistory also defers changes and prepares steps. Those come any number of moves later, ready or not.
type preparingHistory struct {
	*history
	prepared map[*testPush]bool
}

func (h *preparingHistory) deferChange() {
	u := new(wire.Update)
	for range min(len(h.repos), 1+h.IntN(3)) {
		changed, word := pick(h.Rand, h.repos...), access.Word(pick(h.Rand, h.newWord(), h.newWord(), h.newWord(), 0))
		u.Access = append(u.Access, h.deferred(changed, word))
		if word == 0 {
			h.repos = slices.DeleteFunc(h.repos, func(repo uint32) bool { return repo == changed })
			h.pending = slices.DeleteFunc(h.pending, func(p *testPush) bool { return p.Repo == changed })
		}
	}
	h.apply(u)
}

// endRefiling ends one, with all that were last changed as early.
func (h *preparingHistory) endRefiling() {
	running := h.refilingAt(h.epoch())
	if len(running) == 0 {
		return
	}
	lastChange := func(repo uint32) wordSince { return h.words[repo][len(h.words[repo])-1] }
	u, through := new(wire.Update), lastChange(pick(h.Rand, running...)).epoch
	for _, repo := range running {
		if last := lastChange(repo); last.epoch <= through {
			u.Access = append(u.Access, &wire.AccessChange{Repo: repo, Word: uint32(last.word)})
		}
	}
	h.apply(u)
}

func (h *preparingHistory) finishPush() {
	if len(h.pending) > 0 {
		h.finishAsIfLarge(pick(h.Rand, h.pending...))
	}
}

// finishAsIfLarge stages the rest of a push, and packs its events into a run.
func (h *preparingHistory) finishAsIfLarge(p *testPush) {
	if h.prepared[p] {
		return
	}
	h.prepared[p] = true
	h.stageSome(p, len(h.unstaged[p]))
	for _, s := range h.shards {
		if staged := s.Staging.staged[p.Seq]; len(staged.loose) > 0 {
			packed, err := s.maker.buildRun(h.t.Context(), staged.loose, allowance{})
			require.NoError(h.t, err)
			staged.replace(len(staged.loose), 0, packed)
		}
		s.Staging.finishStaging(p.Push, 1)
	}
}

// heal replaces all files of a repository that has nothing under way. Some stay as they were.
func (h *preparingHistory) heal() {
	if len(h.repos) == 0 {
		return
	}
	repo := pick(h.Rand, h.repos...)
	if slices.Contains(h.refilingAt(h.epoch()), repo) || slices.ContainsFunc(h.pending, func(p *testPush) bool { return p.Repo == repo }) {
		return
	}
	files := map[string]string{h.path(): h.content()}
	for _, path := range slices.Sorted(maps.Keys(h.trees[repo])) {
		if old := h.trees[repo][path]; !old.Oversized && h.IntN(2) == 0 {
			files[path] = string(h.raw[blob.ID(old.Blob)])
		}
	}
	delete(h.trees, repo)
	p := h.newPush(repo, files)
	p.Replaces, h.unstaged[p] = true, p.ops
	h.finishAsIfLarge(p)
	h.prepare()
	h.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Cleared: []uint32{repo}, Published: []uint64{p.Seq}})
}

// The step then ends files at two epochs at once: one that a push has removed since the preparation, and one that its own push removes.
func TestASearchFromBetweenAPreparationAndItsStepFindsEverything(t *testing.T) {
	t.Parallel()
	for _, word := range []access.Word{public, access.Private(1)} {
		for _, ids := range [][2]uint32{{1, 3}, {ref(1), ref(3)}} {
			w, repo, other := newWorld(t, 1), ids[0], ids[1]
			w.setWord(repo, word)
			files := filesOfEveryRole(hugeFiles, "huge")
			files["kept.go"] = "alpha 1\n"
			w.push(repo, files)
			w.push(other, map[string]string{"first.go": "alpha 2\n", "second.go": "alpha 3\n"})
			w.settle(w.shards[0])
			w.deferWord(repo, access.Private(2))
			w.prepare()
			w.push(other, map[string]string{"first.go": deleted})
			between := w.epoch()
			p := w.newPush(other, map[string]string{"second.go": deleted})
			w.stage(p, p.ops)
			w.apply(&wire.Update{Access: []*wire.AccessChange{{Repo: repo, Word: uint32(access.Private(2))}}, Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
			for _, source := range []string{"alpha", "alpha lang:go ref:*"} {
				for _, run := range []scan.Run{member(1), member(1, 2)} {
					w.check(all(w.addRefilings(view(source, between, between), run.Ranker)), run)
				}
			}
		}
	}
}

func exactCount(w *world, at *wire.View, run scan.Run) (files int) {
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
func TestACountFromBetweenAPreparationAndItsStepHasEveryFileOfARef(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.reserve(1, 2)
	w.setWord(ref(1), access.Private(1))
	w.push(ref(1), map[string]string{"old.go": "needle\n"})
	w.push(ref(1), numbered(smallRun, "other"))
	w.push(ref(2), numbered(4*tinyRun, "filler"))
	w.settle(w.shards[0])
	w.push(ref(1), filesWith("needle", 3, "new"))
	w.deferWord(ref(1), access.Private(2))
	w.prepare()
	w.push(ref(2), map[string]string{"dir/f1.go": deleted})
	between := w.epoch()
	p := w.newPush(ref(2), map[string]string{"dir/f2.go": "changed\n", "dir/f3.go": deleted})
	w.stage(p, p.ops)
	w.apply(&wire.Update{Access: []*wire.AccessChange{{Repo: ref(1), Word: uint32(access.Private(2))}}, Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
	reader := member(1, 2)
	require.Equal(t, 4, exactCount(w, w.addRefilings(view("needle ref:v1", between, between), reader.Ranker), reader))
}

// Few files and few repositories make steps meet in every order. Each epoch is then counted again, after each later step.
func TestCountsAtEveryEpochAroundSmallPreparedSteps(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	const steps, epochsBack, files = 12, 5, 6
	ids, words := []uint32{1, 2, ref(1), ref(2)}, []access.Word{public, access.Public(1, 5000), access.Private(1), access.Private(2)}
	for _, seed := range []uint64{1, 2, 262} { // The last has a step that ends files at two epochs.
		w, random := newWorld(t, 1), rand.New(rand.NewPCG(seed, 0))
		w.reserve(1, 2)
		for _, id := range ids {
			w.push(id, numbered(smallRun, "needle"))
		}
		w.push(3, numbered(8*tinyRun, "filler"))
		w.push(ref(3), numbered(8*tinyRun, "filler"))
		w.settle(w.shards[0])
		withPush := func(u *wire.Update, ids []uint32) *wire.Update {
			path := fmt.Sprintf("dir/f%d.go", random.IntN(files))
			p := w.newPush(pick(random, ids...), map[string]string{path: fmt.Sprintln("needle", random.IntN(2*files))})
			w.stage(p, p.ops)
			u.Accepted, u.Published = []*wire.Push{p.Push}, []uint64{p.Seq}
			return u
		}
		for range steps {
			id, word := pick(random, ids...), pick(random, words...)
			w.deferWord(id, word)
			w.prepare()
			others := slices.DeleteFunc(slices.Clone(ids), func(other uint32) bool { return other == id || wire.IsRef(other) != wire.IsRef(id) })
			for range random.IntN(4) {
				w.apply(withPush(new(wire.Update), others))
			}
			if random.IntN(4) == 0 {
				w.clock.Add(int64(30 * time.Second))
				require.NoError(t, maintainNow(t.Context(), w.shards[0]))
			}
			w.apply(withPush(&wire.Update{Access: []*wire.AccessChange{{Repo: id, Word: uint32(word)}}}, append(others, id)))
			for epoch := w.epoch() - epochsBack; epoch <= w.epoch(); epoch++ {
				for _, run := range []scan.Run{{}, member(1), member(2)} {
					at, want := w.addRefilings(view("needle lang:go ref:*", epoch, epoch), run.Ranker), 0
					for _, hit := range w.ask(at).hits(run, true) {
						want += len(hit.places)
					}
					require.Equal(t, want, exactCount(w, at, run), "seed %d, epoch %d of %d", seed, epoch, w.epoch())
				}
			}
		}
	}
}
