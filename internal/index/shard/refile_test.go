package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// hugeFiles are enough to be refiled.
const hugeFiles = 2300

// filesOfEveryRole share their paths and some of their content with those of any other word.
func filesOfEveryRole(count int, word string) map[string]string {
	forms := []string{"src/f%d.go", "docs/f%d.md", "tests/f%d.py", "vendor/f%d.go"}
	files := map[string]string{}
	for i := range count {
		files[fmt.Sprintf(forms[i%len(forms)], i)] = fmt.Sprintln([]string{word, "shared"}[i%3/2], i)
	}
	return files
}

func (w *world) checkPathsAndText(epoch uint64) {
	for _, source := range []string{"f17", "path:tests/f12 lang:python", "path:vendor/f21 NOT shared", `"shared 20"`, `"huge 11" path:*.go`, "repo:o/1 f229"} {
		for _, run := range []scan.Run{{}, member(1), member(2), admin} {
			req := all(w.addRefilings(view(source, epoch, epoch), run.Ranker))
			req.Limit, req.Inline = 100, 100
			w.check(req, run)
		}
	}
}

func (s *Shard) borrowsAnIndex() bool {
	return slices.ContainsFunc(s.state.current.runs, func(r run) bool { return r.Paths.IsBorrowed() })
}

func TestAnswersAreRightAtEachStageOfRefilingAHugeRepository(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	starred := access.Public(1, 50_000)
	for name, words := range map[string][]access.Word{
		"stars, twice":       {public, starred, access.Public(2, 0).With(true, true)},
		"private, and again": {public, access.Private(1), access.Private(2)},
		"public, then gone":  {access.Private(1), public, 0},
		"stars, then hidden": {public, starred, access.Private(1)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1)
			w.setWord(1, words[0])
			w.setWord(3, access.Private(2))
			w.push(1, filesOfEveryRole(hugeFiles, "huge"))
			w.push(2, filesOfEveryRole(300, "other"))
			w.push(3, filesOfEveryRole(300, "hidden"))
			w.settle(w.shards[0])
			w.push(1, map[string]string{"src/f172.go": deleted, "tests/f1202.py": "huge 11 again\n"})
			before := w.epoch()
			for _, word := range words[1:] {
				wasPublic := w.table.Word(1, w.epoch()).IsPublic()
				w.setWord(1, word)
				require.Equal(t, word != 0 && (wasPublic || !word.IsPublic()), w.shards[0].borrowsAnIndex())
				w.checkPathsAndText(w.epoch())
			}
			w.checkPathsAndText(before)

			w.shards[0] = w.open(w.checkpoint(w.shards[0]))
			w.checkPathsAndText(w.epoch())
			require.NoError(t, maintainNow(t.Context(), w.shards[0]))
			require.False(t, slices.ContainsFunc(w.shards[0].state.current.runs, func(r run) bool { return r.Paths.NeedsIndex() }), "with no time passing")
			w.checkPathsAndText(w.epoch())
		})
	}
}

func TestAHugePushIsPublishedWithTheAccessThatItsRepositoryHasByThen(t *testing.T) {
	t.Parallel()
	for _, words := range [][2]access.Word{{public, access.Private(1)}, {access.Private(1), public}} {
		w := newWorld(t, 1)
		w.setWord(1, words[0])
		w.push(1, filesOfEveryRole(300, "old"))
		p := w.newPush(1, filesOfEveryRole(hugeFiles, "huge"))
		w.stage(p, p.ops)
		w.setWord(1, words[1])
		w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
		require.True(t, w.shards[0].borrowsAnIndex())
		w.checkPathsAndText(w.epoch())
		w.checkPathsAndText(w.epoch() - 1)
	}
}

// The caller sees every position of the refiled run, whose borrowed index also has the secret's paths.
// If those were public once, a right guess costs one look at their lists in any case.
func TestABorrowedIndexTellsNoMoreOfOthersPaths(t *testing.T) {
	t.Parallel()
	for name, words := range map[string][2]access.Word{
		"other readers": {access.Private(2), access.Private(1)},
		"more stars":    {public, access.Public(1, 50_000)},
	} {
		workBeside := func(s secret) (before, after time.Duration) {
			w, files := newWorld(t, 1), map[string]string{}
			for i := range 300 {
				files[fmt.Sprintf("%s/f%d.go", s.word, i)] = fmt.Sprintln("other", i)
			}
			w.setWord(s.repo, words[0])
			w.setWord(1, words[0])
			w.push(s.repo, files)
			w.push(1, numbered(hugeFiles, "common"))
			w.settle(w.shards[0])
			w.setWord(s.repo, access.Private(s.list))
			work := func() time.Duration { return w.totalWork(w.now(guesses()["paths"]), member(1))["a search"] }
			before = work()
			w.setWord(1, words[1])
			require.True(t, w.shards[0].borrowsAnIndex())
			return before, work()
		}
		rightBefore, right := workBeside(guessed)
		wrongBefore, wrong := workBeside(unguessed)
		require.LessOrEqual(t, (right - wrong).Abs(), (rightBefore - wrongBefore).Abs(), name)
	}
}

func TestASearchFromJustBeforeAHugeStepPutsNothingBack(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	w := newWorld(t, 1)
	s := w.shards[0]
	w.push(1, filesOfEveryRole(largeStep, "huge"))
	before := w.epoch()
	work := func() time.Duration { return w.totalWork(view("absent", before, before), member(1))["a search"] }
	usual := work()
	w.push(1, filesOfEveryRole(largeStep, "rewritten"))
	w.push(2, numbered(3, "huge"))
	require.Less(t, work(), 2*usual, "staging may have merged its segment")
	w.checkPathsAndText(before)
	w.checkPathsAndText(w.epoch())

	// A removal of access holds in the former version too.
	w.setWord(1, access.Private(2))
	require.Equal(t, w.epoch(), s.state.former.step)
	require.Empty(t, w.search(all(view("rewritten", w.epoch()-1, w.epoch())), scan.Run{}).Hits)

	w.clock.Add(int64(keepFormerFor))
	require.NoError(t, maintainNow(t.Context(), s))
	require.Nil(t, s.state.former.version)
	require.Greater(t, work(), 10*usual)
	w.checkPathsAndText(before)
}
