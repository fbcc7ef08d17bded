package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
)

// filesWith returns so many files that have a word in their text, and as their extension.
func filesWith(word string, count int, salt string) map[string]string {
	files := map[string]string{}
	for i := range count {
		files[fmt.Sprint(i, ".", word)] = fmt.Sprintln(word, salt, i)
	}
	return files
}

// withdrawMany merges a public repository of so many files with the secret's word among the readable ones, and then gives it another word.
func (w *world) withdrawMany(s secret, count int, word access.Word) {
	w.setWord(s.repo, access.Public(ownerOfList(s.list), 0))
	w.push(s.repo, filesWith(s.word, count, "hidden"))
	w.pushReadable()
	w.settle(w.shards[0])
	w.setWord(s.repo, word)
}

// plant publishes the guess in more files than a sample of a list takes in, as a caller could.
func (w *world) plant() { w.push(6, filesWith(guessed.word, 100, "planted")) }

func TestManyFilesThatWereJustWithdrawnAreNotDecoded(t *testing.T) {
	t.Parallel()
	workBeside := func(s secret) time.Duration {
		w := newWorld(t, 1)
		w.withdrawMany(s, 3000, access.Private(s.list))
		return w.totalWork(w.now(guesses()["words"]), scan.Run{})["a search"]
	}
	require.InDelta(t, workBeside(unguessed), workBeside(guessed), float64(5*time.Microsecond))
}

func TestACallerWhoPublishesAGuessCannotMultiplyTheWorkOnHiddenFiles(t *testing.T) {
	t.Parallel()
	beside := func(s secret) *world {
		w := newWorld(t, 1)
		w.plant()
		w.push(7, numbered(2500, "filler")) // So many keep the guess's lists from being bitmaps.
		w.withdrawMany(s, 300, access.Private(s.list))
		return w
	}
	right, wrong := beside(guessed), beside(unguessed)
	gaps := func(terms int) map[string]time.Duration {
		source := strings.Repeat("content:"+guessed.word+" OR ", terms) + "content:absent"
		gaps := right.totalWork(right.now(source), scan.Run{})
		for kind, work := range wrong.totalWork(wrong.now(source), scan.Run{}) {
			gaps[kind] -= work
		}
		return gaps
	}
	// Each term takes a step more if a partition's last file is hidden. That follows from ids, and not from the guess.
	const few, many, step = 10, 40, 100 * time.Nanosecond
	assert.InDeltaMapValues(t, gaps(few), gaps(many), float64((many-few)*step))
}

func TestAnswersAreRightWhenManyTermsShareAList(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.plant()
	w.withdrawMany(guessed, 300, access.Private(guessed.list))
	for _, term := range []string{"content:" + guessed.word, "path:*." + guessed.word} {
		req := all(w.now(strings.Repeat(term+" OR ", 12) + "content:absent"))
		w.check(req, scan.Run{})
		w.check(req, member(guessed.list))
	}
}
