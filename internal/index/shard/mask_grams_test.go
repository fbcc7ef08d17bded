package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/test/knownbug"
)

func TestWorkTellsNothingOfHowCommonAHiddenGramIs(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a search's time tells how common a gram is in files that its caller can't read", "the work tells the guesses apart")
	workBeside := func(s secret) time.Duration {
		w := newWorld(t, 1)
		w.withdrawMany(s, 300, access.Private(s.list))
		return w.totalWork(w.now(guesses()["words"]), scan.Run{})["a search"]
	}
	// The counted work of two wrong guesses differs by nanoseconds.
	require.InDelta(t, workBeside(unguessed), workBeside(guessed), float64(time.Microsecond), "the work tells the guesses apart")
}
