package shard

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// secret is a repository that the caller can't read.
type secret struct {
	// word is in its files' text, definitions and paths.
	word, extension string
	// usual is in its text too. Most code has it, so its lists are asked last.
	usual      string
	repo, list uint32
}

// The queries of guesses are right about the first of these, and wrong about the second.
var (
	guessed   = secret{word: "qzrwyxtsvuzqwrxyvtusqwzr", extension: "rs", usual: "struct", repo: 3, list: 8}
	unguessed = secret{word: "xqtzsyurwvxtqysuzvwrxsqy", extension: "py", usual: "return", repo: 4, list: 9}
)

func (s secret) files() map[string]string {
	return map[string]string{
		s.word + "/a.go":   fmt.Sprintf("package common\nfunc %[1]s() {}\n// %[1]s 1\n// %[1]s\n", s.word),
		"b." + s.word:      "common\n" + s.usual,
		"c." + s.extension: "// common abaa\n",
	}
}

// guesses returns queries, by name, that would magnify any work on the guessed secret.
func guesses() map[string]string {
	terms := tier.Size(150, 20)
	var parts, common []string
	for size := 5; len(parts) < terms; size++ {
		for i := range len(guessed.word) - size + 1 {
			parts = append(parts, guessed.word[i:i+size])
		}
	}
	for i := range terms {
		common = append(common, fmt.Sprintf("%c%ca", 'a'+i/16, 'a'+i%16))
	}
	anyOf := func(form string, values []string) string {
		var all []string
		for _, value := range values {
			all = append(all, fmt.Sprintf(form, value))
		}
		return "( " + strings.Join(all, " OR ") + " )"
	}
	repeated := func(value any) []string { return slices.Repeat([]string{fmt.Sprint(value)}, terms) }
	// If the terms have a candidate, the plan may turn to the many files that have the common word.
	gated := func(terms string) string { return "content:common ( " + terms + " OR path:jjjjqqq )" }
	return map[string]string{
		"one word":                guessed.word,
		"a repeated word":         anyOf("%s", repeated(guessed.word)),
		"a repeated alternation":  anyOf("content:/%s/", repeated(strings.Join(parts[:16], "|"))[:terms/2]),
		"words":                   anyOf("content:%s", parts),
		"regexes":                 anyOf(`/%s\s*\d/`, parts),
		"lines":                   anyOf(`/%s\n/`, parts),
		"one symbol":              "symbol:" + guessed.word,
		"uses":                    anyOf("uses:%s", repeated(guessed.word)),
		"symbols":                 anyOf("symbol:/%s/", parts),
		"before common words":     "content:" + guessed.word + " " + anyOf("content:%s", common),
		"after rarer words":       anyOf("/%s.*"+guessed.usual+"/", common),
		"a negation":              "content:common NOT " + guessed.word + " path:d7/",
		"words in a scope":        "repo:o/2 " + anyOf("%s", parts),
		"paths":                   gated(anyOf("path:%s", parts)),
		"an extension":            "path:*." + guessed.word + " " + anyOf("content:%s", common),
		"a repeated extension":    anyOf("path:*.%s", repeated(guessed.word)),
		"a language":              "lang:rust " + anyOf("content:%s", common),
		"a language, after words": anyOf("content:%s", common) + " lang:rust",
		"a repository":            gated(anyOf("repo:o/%s", repeated(guessed.repo))),
		"an owner":                gated(anyOf("org:%s", repeated(ownerOfList(guessed.list)))),
	}
}

func babbledFiles(random *rand.Rand, count int) map[string]string {
	files := map[string]string{}
	for i := range count {
		text := []byte("package common\n")
		for range 300 {
			text = append(text, "abcdefghijklmnop \n"[random.IntN(18)])
		}
		files[fmt.Sprintf("d%d/f%d.go", i%20, i)] = string(text)
	}
	return files
}

// pushReadable adds a public repository, and one that member(1) reads.
func (w *world) pushReadable() {
	random := rand.New(rand.NewPCG(1, 1))
	w.setWord(2, access.Private(1))
	w.push(2, babbledFiles(random, tier.Size(1200, 300)))
	w.push(1, babbledFiles(random, tier.Size(2000, 700)))
}

// totalWork returns all the work of each kind of request, uncharged work too, in both ways of reading a segment.
func (w *world) totalWork(view *wire.View, run scan.Run) map[string]time.Duration {
	work := workOfEach(w, view, run)
	run.ByStretches = true
	for kind, own := range workOfEach(w, view, run) {
		work[kind+" by stretches"] = own
	}
	return work
}

// workOfEach asks twice, since the first may fill caches.
func workOfEach(w *world, view *wire.View, run scan.Run) (work map[string]time.Duration) {
	for range 2 {
		found := w.search(&wire.SearchRequest{View: view, Limit: 20, CountOversized: true}, run)
		bounded := w.search(&wire.SearchRequest{View: view, Limit: 20, Until: before(rank.WordExactly)}, run)
		exported := w.search(&wire.SearchRequest{View: view, Limit: 20, Unranked: true}, run)
		counted, err := scan.Count(w.t.Context(), w.shards, &wire.CountRequest{View: view, Rate: 1, GroupsPerShard: 10}, 0, run)
		require.NoError(w.t, err)
		work = map[string]time.Duration{
			"a search": cost.Total(found.Work), "a search with a cut-off": cost.Total(bounded.Work),
			"an export": cost.Total(exported.Work), "a count": cost.Total(counted.Work),
		}
	}
	return work
}

// assertSameWork asks each guess of a world that has the guessed secret, and of one that has the other.
func assertSameWork(t *testing.T, right, wrong *world, view func(w *world, source string) *wire.View) {
	// A secret's ids move the caller's own files by a place.
	const slack = 2 * time.Microsecond
	for name, source := range guesses() {
		for who, run := range map[string]scan.Run{"a stranger": {}, "a member": member(1)} {
			other := wrong.totalWork(view(wrong, source), run)
			for kind, work := range right.totalWork(view(right, source), run) {
				assert.LessOrEqual(t, (work - other[kind]).Abs(), slack, "%s of %s by %s: %v against %v", kind, name, who, work, other[kind])
			}
		}
	}
}

func TestWorkTellsNothingOfAPrivateFile(t *testing.T) {
	t.Parallel()
	require.NotEqual(t, ownerOfList(guessed.list), ownerOfList(unguessed.list))
	for _, merged := range []bool{false, true} {
		t.Run(fmt.Sprint("merged=", merged), func(t *testing.T) {
			t.Parallel()
			with := func(s secret) *world {
				w := newWorld(t, 1)
				w.setWord(s.repo, access.Private(s.list))
				w.push(s.repo, s.files())
				w.pushReadable()
				if merged {
					w.settle(w.shards[0])
				}
				return w
			}
			assertSameWork(t, with(guessed), with(unguessed), (*world).now)
		})
	}
}

// manyOwnFiles returns a merged shard in which member(1) reads thousands of private files, between others' private files and public ones.
func manyOwnFiles(t *testing.T) *world {
	w, random := newWorld(t, 1), rand.New(rand.NewPCG(2, 2))
	w.setWord(2, access.Private(1))
	w.setWord(3, access.Private(othersList))
	w.push(1, babbledFiles(random, 500))
	w.push(2, babbledFiles(random, tier.Size(5000, 3000)))
	w.push(3, babbledFiles(random, tier.Size(2000, 200)))
	w.settle(w.shards[0])
	return w
}

// With so many, what a list has of them is estimated, and is read from the list itself.
func TestAnswersAreRightForACallerWithManyPrivateFiles(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	w := manyOwnFiles(t)
	for _, source := range []string{"abcd", "abc def", "/ab[c-e]f/ lang:go", "f123", "path:d7/f7", "path:/f4.*7\\.go/ abc", "repo:o/2 ponm", "path:d3/f23 NOT abc"} {
		req := all(w.now(source))
		req.Limit, req.Inline = 100, 100
		w.check(req, member(1))
	}
}

// The sieve of a run's paths is all that requests build for later ones.
func TestPathsAreSievedInShortStepsThatAreKept(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	w := manyOwnFiles(t)
	req := &wire.SearchRequest{View: w.now("path:absent")}
	whole := cost.Total(w.search(req, member(1, 20)).Work)
	require.Greater(t, whole, 20*cost.Total(w.search(req, member(1, 20)).Work), "the second search finds the sieve built")

	t.Run("a deadline stops it", func(t *testing.T) {
		w := manyOwnFiles(t)
		late := member(1, 21)
		late.Deadline = time.Now()
		resp := w.search(req, late)
		require.True(t, resp.OutOfBudget)
		require.Equal(t, []byte{0}, resp.Covered, "a search that couldn't look has covered no key")
		w.check(all(w.now("f123")), member(1, 21))
	})
	// A brief request stops as a late one does, but by its count of work.
	t.Run("requests that all run out of time get it built", func(t *testing.T) {
		if testing.Short() {
			t.Skip("it takes so many paths to outlast two brief requests")
		}
		// Such a run has no stored sieve only if it is in memory, as after a change of access, or is of version 5.
		inMemory := &disk.Disk{FS: disk.Local().FS, Cache: disk.Local().Cache, TableLimit: 1 << 30}
		w, files := newWorldOn(t, inMemory, 1), map[string]string{}
		for i := range 250_000 {
			files[fmt.Sprint("f", i)] = "alpha\n"
		}
		w.setWord(2, access.Private(1))
		w.push(2, files)
		w.setWord(3, access.Private(othersList))
		w.push(3, numbered(10, "beta"))
		w.settle(w.shards[0])
		brief := &wire.SearchRequest{View: w.now("path:absent"), Brief: true}
		stops := 0
		for resp := w.search(brief, member(1)); resp.OutOfBudget; resp = w.search(brief, member(1)) {
			require.Equal(t, []byte{0}, resp.Covered, "a search that couldn't look has covered no key")
			stops++
			require.Less(t, stops, 100)
		}
		require.Greater(t, stops, 1)
		w.check(all(w.now("path:f123456")), member(1))
	})
	t.Run("the next request goes on where one stopped", func(t *testing.T) {
		w := manyOwnFiles(t)
		var done time.Duration
		stopping := member(1, 21)
		stopping.Yield = func(worked time.Duration) error {
			done = worked
			if worked > whole/4 {
				return io.EOF
			}
			return nil
		}
		_, err := scan.Search(t.Context(), w.shards, req, stopping)
		require.ErrorIs(t, err, io.EOF)
		require.Less(t, done+cost.Total(w.search(req, member(1, 21)).Work), whole+whole/10)
	})
	t.Run("a request that is cancelled stops", func(t *testing.T) {
		w := manyOwnFiles(t)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := scan.Search(ctx, w.shards, req, member(1, 22))
		require.ErrorIs(t, err, context.Canceled)
	})
	t.Run("requests share the work", func(t *testing.T) {
		w := manyOwnFiles(t)
		work := make([]time.Duration, 8)
		var requests sync.WaitGroup
		for i := range work {
			requests.Go(func() { work[i] = cost.Total(w.search(req, member(1, 23)).Work) })
		}
		requests.Wait()
		var sum time.Duration
		for _, one := range work {
			sum += one
		}
		require.Less(t, sum, 2*whole)
	})
}

func TestCallersWithOtherListsShareTheMaskOfALargeOne(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	w := newWorld(t, 1)
	random := rand.New(rand.NewPCG(3, 4))
	w.setWord(1, access.Public(1, 0))
	w.push(1, babbledFiles(random, 50))
	// Lists 1 and 2 are large. Each of the others has a few files, and list 6 is nobody's.
	for list, files := range map[uint32]int{1: tier.Size(3000, 1500), 2: tier.Size(2500, 500), 3: 5, 4: 5, 5: 5, 6: 5} {
		w.setWord(10+list, access.Private(list))
		w.push(10+list, babbledFiles(rand.New(rand.NewPCG(uint64(list), 4)), files))
	}
	w.expire()
	w.settle(w.shards[0])

	req := &wire.SearchRequest{View: w.now("absent")}
	first := cost.Total(w.search(req, member(1, 2, 3)).Work)
	for _, caller := range []scan.Run{member(1, 2, 4), member(1, 5), member(2), member(1, 2, 3, 4, 5, 6)} {
		require.Less(t, cost.Total(w.search(req, caller).Work), first/20)
		for _, source := range []string{"abcd", "path:ab", "content:bcd -path:ca"} {
			w.check(all(w.now(source)), caller)
		}
	}
}

func TestCallersShareTheMaskOfManySmallLists(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.push(1, babbledFiles(rand.New(rand.NewPCG(5, 5)), 50))
	for list, files := range map[uint32]int{1: 1500, 2: 1500, 3: 1500, 4: 5, 5: 5} {
		w.setWord(10+list, access.Private(list))
		w.push(10+list, babbledFiles(rand.New(rand.NewPCG(uint64(list), 5)), files))
	}
	w.settle(w.shards[0])
	req := &wire.SearchRequest{View: w.now("absent")}
	first := cost.Total(w.search(req, member(1, 2, 3, 4)).Work)
	require.Less(t, cost.Total(w.search(req, member(1, 2, 3, 5)).Work), first/20)
}

// withdrawals are the ways in which a secret that member(1) could read becomes one that they can't.
var withdrawals = map[string]func(w *world, s secret){
	"made private": func(w *world, s secret) {
		w.pushMerged(s, access.Public(ownerOfList(s.list), 0))
		w.setWord(s.repo, access.Private(s.list))
	},
	"made public and private again": func(w *world, s secret) {
		w.pushMerged(s, access.Private(s.list))
		w.setWord(s.repo, access.Public(ownerOfList(s.list), 0))
		w.setWord(s.repo, access.Private(s.list))
	},
	"given other readers": func(w *world, s secret) {
		w.pushMerged(s, access.Private(1))
		w.setWord(s.repo, access.Private(s.list))
	},
	"deleted": func(w *world, s secret) {
		w.pushMerged(s, access.Public(ownerOfList(s.list), 0))
		w.setWord(s.repo, 0)
	},
	"removed by a push": func(w *world, s secret) {
		w.pushMerged(s, access.Public(ownerOfList(s.list), 0))
		w.removeAll(s)
	},
	"removed by a push to the member's repository": func(w *world, s secret) {
		w.pushMerged(s, access.Private(1))
		w.removeAll(s)
	},
	"made private, with nothing merged": func(w *world, s secret) {
		w.pushReadable()
		w.setWord(s.repo, access.Public(ownerOfList(s.list), 0))
		w.push(s.repo, s.files())
		w.setWord(s.repo, access.Private(s.list))
	},
}

func (s secret) removal() map[string]string {
	files := s.files()
	for path := range files {
		files[path] = deleted
	}
	return files
}

func (w *world) removeAll(s secret) { w.push(s.repo, s.removal()) }

func (w *world) pushMerged(s secret, word access.Word) {
	w.setWord(s.repo, word)
	w.push(s.repo, s.files())
	w.pushReadable()
	w.settle(w.shards[0])
}

func TestWorkTellsNothingOfWithdrawnFiles(t *testing.T) {
	t.Parallel()
	for name, withdraw := range withdrawals {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			right, wrong := newWorld(t, 1), newWorld(t, 1)
			for w, s := range map[*world]secret{right: guessed, wrong: unguessed} {
				withdraw(w, s)
				w.push(5, map[string]string{"later.txt": "Its run is merged with the withdrawal's.\n"})
			}
			for _, next := range []struct {
				when string
				step func(*world)
			}{
				{"at once", func(*world) {}},
				{"after a restart", func(w *world) { w.shards[0] = w.open(w.checkpoint(w.shards[0])) }},
				{"after a merge", func(w *world) { w.settle(w.shards[0]) }},
				{"after the sweep", func(w *world) { w.expire(); w.settle(w.shards[0]) }},
			} {
				next.step(right)
				next.step(wrong)
				t.Run(next.when, func(t *testing.T) { assertSameWork(t, right, wrong, (*world).now) })
			}
		})
	}
}

// The repository has been shared with the caller, while a push that may remove the secret isn't published yet.
func TestWorkTellsNothingOfAWithheldRepository(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	with := func(s secret) *world {
		w := newWorld(t, 1)
		w.pushMerged(s, access.Private(1))
		return w
	}
	assertSameWork(t, with(guessed), with(unguessed), withholdingSecrets)
}

const openingList = 30

// largeAndOpening returns a world whose last epoch made a secret's large repository public, while a push was pending.
func largeAndOpening(t *testing.T, s secret) *world {
	w := newWorld(t, 1)
	w.setWord(s.repo, access.Private(s.list))
	w.push(s.repo, numbered(3000, "large"))
	w.pushMerged(s, access.Private(s.list))
	w.setWord(s.repo, access.Opening(openingList))
	return w
}

func TestWorkTellsNothingOfALargeWithheldRepository(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	other := guessed // Everyone may know of the repository itself.
	other.word, other.extension, other.usual = unguessed.word, unguessed.extension, unguessed.usual
	right, wrong := largeAndOpening(t, guessed), largeAndOpening(t, other)
	opened := right.epoch()
	before := func(w *world, source string) *wire.View { return view(source, opened-1, w.epoch()) }
	meanwhile := func(w *world, source string) *wire.View {
		view := view(source, opened, w.epoch())
		view.Withheld = []uint32{guessed.repo}
		return view
	}
	t.Run("while the push is pending", func(t *testing.T) {
		assertSameWork(t, right, wrong, meanwhile)
		assertSameWork(t, right, wrong, before)
	})
	require.Equal(t, []string{"3:c.rs"}, right.find("abaa lang:rust", member(openingList)), "an earlier reader is given its list")

	for w, s := range map[*world]secret{right: guessed, wrong: other} {
		p := w.newPush(s.repo, s.removal())
		w.stage(p, p.ops)
		w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}, Access: []*wire.AccessChange{{Repo: s.repo, Word: uint32(public)}}})
	}
	for name, view := range map[string]func(*world, string) *wire.View{"from before": before, "from meanwhile": meanwhile} {
		t.Run("afterwards, at a snapshot "+name, func(t *testing.T) { assertSameWork(t, right, wrong, view) })
	}
}

func TestAnOpeningRepositoryRanksAsPublic(t *testing.T) {
	w := newWorld(t, 1)
	w.setWord(1, access.Public(1, 50_000))
	w.push(1, map[string]string{"famous.go": "alpha one\n"})
	w.setWord(2, access.Opening(openingList))
	w.push(2, map[string]string{"plain.go": "alpha two\n"})
	require.Equal(t, []string{"1:famous.go", "2:plain.go"}, w.find("alpha", member(openingList)))
}

func TestALargeWithheldRepositoryDoesNotSlowOtherSearches(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	w := largeAndOpening(t, guessed)
	work := w.totalWork(withholdingSecrets(w, "absent"), scan.Run{})
	require.Less(t, work["a search"], 2*w.totalWork(w.now("absent"), scan.Run{})["a search"])
}

func withholdingSecrets(w *world, source string) *wire.View {
	view := w.now(source)
	view.Withheld = []uint32{guessed.repo, unguessed.repo}
	return view
}

// A caller can keep a snapshot for minutes, and with it their lists of that time.
func TestWorkTellsNothingOfFilesPushedAfterTheSnapshot(t *testing.T) {
	t.Parallel()
	for name, after := range map[string]func(w *world, s secret){
		"to a list that the caller had": func(w *world, s secret) {
			w.setWord(s.repo, access.Private(1))
			w.push(s.repo, s.files())
		},
		"and public for a moment": func(w *world, s secret) {
			w.push(s.repo, s.files())
			w.removeAll(s)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var epoch uint64
			with := func(s secret) *world {
				w := newWorld(t, 1)
				w.pushReadable()
				epoch = w.epoch()
				after(w, s)
				w.settle(w.shards[0])
				return w
			}
			assertSameWork(t, with(guessed), with(unguessed), func(w *world, source string) *wire.View { return view(source, epoch, w.epoch()) })
		})
	}
}

// Each push makes new runs and segments, which last for moments. What is kept of them lasts until others push it out.
func TestCallersWithFewFilesLeaveNothingBehindForEachPush(t *testing.T) {
	const callers, pushes = 300, 60
	w := newWorld(t, 1)
	w.push(1, numbered(100, "alpha"))
	for list := range uint32(callers) {
		w.setWord(2+list, access.Private(1+list))
	}
	liveHeap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // Pools last for two.
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := liveHeap()
	for push := range uint32(pushes) {
		w.push(2+push, map[string]string{"own.go": fmt.Sprintln("beta", push)})
		for list := range uint32(callers) {
			resp := w.search(&wire.SearchRequest{View: w.now("beta")}, member(1+list))
			require.Len(t, resp.Hits, oneIf(list <= push))
		}
	}
	require.Less(t, liveHeap()-before, int64(callers*pushes*200))
}

func TestReadsFromDiskAreChargedByWhatTheCallerCanRead(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, numbered(100, "alpha"))
	w.setWord(2, access.Private(1))
	w.push(2, numbered(2000, "beta"))
	reads := func(run scan.Run) uint64 {
		run.MemoryPerShard = 1 << 20
		return w.search(&wire.SearchRequest{View: w.now("alpha")}, run).Work.DiskReads
	}
	for range 2 {
		require.Zero(t, reads(scan.Run{}))
		require.Zero(t, reads(member(2)))
		require.NotZero(t, reads(member(1)))
		w.settle(w.shards[0])
	}
}

func TestWorkTellsNothingOfAPrivateCopysExtension(t *testing.T) {
	t.Parallel()
	copied := babbledFiles(rand.New(rand.NewPCG(3, 3)), 1)["d0/f0.go"]
	copies := func(w *world, s secret) {
		w.setWord(s.repo, access.Private(s.list))
		w.push(s.repo, map[string]string{"a." + s.word: copied, "a." + s.extension: copied})
	}
	for name, push := range map[string]func(w *world, s secret){
		"of a public file": func(w *world, s secret) {
			w.pushReadable()
			w.push(1, map[string]string{"copied.go": copied})
			copies(w, s)
			w.settle(w.shards[0])
		},
		"of the member's file": func(w *world, s secret) {
			w.pushReadable()
			w.push(2, map[string]string{"copied.go": copied})
			copies(w, s)
			w.settle(w.shards[0])
		},
		"of many files": func(w *world, s secret) {
			w.pushReadable()
			files, renamed := babbledFiles(rand.New(rand.NewPCG(3, 3)), 300), map[string]string{}
			for path, text := range files {
				renamed[path+"."+s.word] = text
			}
			w.push(5, files)
			w.settle(w.shards[0])
			copies(w, s)
			w.push(s.repo, renamed)
		},
		"pushed after the merge, where all content is public": func(w *world, s secret) {
			w.push(1, babbledFiles(rand.New(rand.NewPCG(3, 3)), 1000))
			w.settle(w.shards[0])
			copies(w, s)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			right, wrong := newWorld(t, 1), newWorld(t, 1)
			push(right, guessed)
			push(wrong, unguessed)
			assertSameWork(t, right, wrong, (*world).now)
			require.Equal(t, []string{"3:a.rs"}, right.find("common lang:rust", member(guessed.list)))
		})
	}
}

func TestWorkTellsNothingOfWhetherAPrivateCopyHasAnotherExtension(t *testing.T) {
	with := func(path string) *world {
		w, copied := newWorld(t, 1), babbledFiles(rand.New(rand.NewPCG(3, 3)), 1)["d0/f0.go"]
		w.pushReadable()
		w.push(1, map[string]string{"copied.go": copied})
		w.setWord(guessed.repo, access.Private(guessed.list))
		w.push(guessed.repo, map[string]string{path: copied})
		w.settle(w.shards[0])
		return w
	}
	assertSameWork(t, with("a.py"), with("a.go"), (*world).now)
}

func TestReadsTellNothingOfGramsThatOnlyAPrivateFileHas(t *testing.T) {
	readsBeside := func(s secret) (reads []uint64) {
		w := newWorld(t, 1)
		w.setWord(s.repo, access.Private(s.list))
		w.push(s.repo, s.files())
		w.pushReadable()
		w.settle(w.shards[0])
		for _, byStretches := range []bool{false, true} {
			run := scan.Run{Disk: new(disk.Meter), ByStretches: byStretches}
			w.search(&wire.SearchRequest{View: w.now(guesses()["words"])}, run)
			reads = append(reads, run.Disk.Hits+run.Disk.Reads)
		}
		return reads
	}
	require.Equal(t, readsBeside(unguessed), readsBeside(guessed))
}

func TestNoQueryMultipliesTheReadsOfAListThatOnlyAPrivateFileIsIn(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, map[string]string{"rare.go": "zyz\n"})
	w.pushMerged(guessed, access.Private(guessed.list))
	reads := func(terms int) uint64 {
		source := strings.Repeat("content:/zyz.*"+guessed.usual+"/ OR ", terms) + "content:absent"
		run := scan.Run{Disk: new(disk.Meter)}
		w.search(&wire.SearchRequest{View: w.now(source)}, run)
		return run.Disk.Hits + run.Disk.Reads
	}
	require.NotEmpty(t, w.find("content:zyz", scan.Run{}))
	require.Equal(t, reads(20), reads(100))
}

func TestWorkTellsNothingOfThePathsOfALargePrivateRepository(t *testing.T) {
	t.Parallel()
	workBeside := func(s secret) map[string]time.Duration {
		w, files := newWorld(t, 1), map[string]string{}
		for i := range 3000 {
			files[fmt.Sprintf("%s/f%d.go", s.word, i)] = fmt.Sprintln("other", i)
		}
		w.setWord(s.repo, access.Private(s.list))
		w.push(s.repo, files)
		w.pushReadable()
		w.settle(w.shards[0])
		return w.totalWork(w.now(guesses()["paths"]), member(1))
	}
	require.Equal(t, workBeside(unguessed), workBeside(guessed))
}

// pushMany is pushMerged for a private repository of so many files, which all define the secret's word.
func (w *world) pushMany(s secret, count int) {
	files := map[string]string{}
	for i := range count {
		files[fmt.Sprint(i, ".go")] = fmt.Sprintf("func %s() {} // %d\n", s.word, i)
	}
	w.setWord(s.repo, access.Private(s.list))
	w.push(s.repo, files)
	w.pushReadable()
	w.settle(w.shards[0])
}

func TestHiddenFilesThatFillASegmentAreNotDecoded(t *testing.T) {
	t.Parallel()
	workBeside := func(s secret) map[string]time.Duration {
		w := newWorld(t, 1)
		w.pushMany(s, 3000)
		work := w.totalWork(w.now(guesses()["words"]), member(1))
		return map[string]time.Duration{"whole": work["a search"], "by stretches": work["a search by stretches"]}
	}
	require.InDeltaMapValues(t, workBeside(unguessed), workBeside(guessed), float64(5*time.Microsecond))
}
