package shard

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
)

// interrupted does something whenever a job pauses.
type interrupted struct {
	context.Context
	by func()
}

func (c interrupted) Err() error {
	c.by()
	return nil
}

func TestDeletedContentGoesThoughItsSegmentIsMergedDuringTheAudit(t *testing.T) {
	const secret = "a deleted secret\n"
	w := newWorld(t, 1)
	s := w.shards[0]
	w.push(1, map[string]string{"secret.txt": secret})
	w.push(2, numbered(50, "kept"))
	w.settle(s)
	w.setWord(1, 0)
	w.expire()

	s.state.write.Lock()
	mergeContent, sweepRuns := s.merger.contentMerge(s.state.current.contents, true), s.merger.runMerge(s.state.current.runs, true)
	s.state.write.Unlock()
	require.NoError(t, sweepRuns(t.Context()))
	s.state.write.Lock()
	audit := s.merger.nextAudit(0)
	s.state.write.Unlock()
	require.NoError(t, audit(interrupted{t.Context(), sync.OnceFunc(func() { require.NoError(t, mergeContent(t.Context())) })}))

	w.settle(s)
	id, _ := blob.Hash([]byte(secret))
	_, _, stored := s.state.current.Find(id)
	require.False(t, stored)
}
