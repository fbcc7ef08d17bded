package shard

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
)

// onPause calls a function at each sched.Pause, which looks for its job in the context.
type onPause struct {
	context.Context
	do func()
}

func (c onPause) Value(key any) any {
	c.do()
	return c.Context.Value(key)
}

func TestAPushCanEndWhileItsWaitingFilesAreClassified(t *testing.T) {
	const paths = 1000
	files := map[string]string{}
	for i := range paths {
		files[fmt.Sprint(i, ".txt")] = "alpha\n"
	}
	w := newWorld(t, 1)
	s := w.shards[0]
	w.setWord(1, public)
	push := w.newPush(1, files)
	push.sent = nil
	w.stage(push, push.ops)
	staged := s.Staging.staged[push.Seq]
	delete(s.Staging.awaiting, push.Seq) // So the push that brings the content leaves the waiting files to this test.
	w.push(2, map[string]string{"first.txt": "alpha\n"})
	snap, err := s.state.snapshot()
	require.NoError(t, err)
	defer snap.Release()

	pauses := 0
	ctx := onPause{t.Context(), func() {
		pauses++
		require.True(t, staged.mu.TryLock(), "the lock that Apply needs is held")
		staged.mu.Unlock()
		if pauses == paths/2 {
			s.Staging.Discard(push.Seq)
		}
	}}
	require.NoError(t, s.Staging.classifyWaiting(ctx, staged, newClassifier(snap.version, blob.ID(push.ops[0].Blob))))
	require.GreaterOrEqual(t, pauses, paths/2)
	require.Empty(t, staged.loose)
}
