package shard

import (
	"context"
	"encoding/binary"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/access"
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

// sweepRuns merges all of a shard's runs, and then audits it. It returns how many docs that looked up.
func sweepRuns(t *testing.T, s *Shard) (lookups uint64) {
	before := s.merger.auditLookups
	for _, next := range []func() job{func() job { return s.merger.runMerge(s.state.current.runs, true) }, func() job { return s.merger.nextAudit(0) }} {
		s.state.write.Lock()
		work := next()
		s.state.write.Unlock()
		require.NotNil(t, work)
		require.NoError(t, work(t.Context()))
	}
	return s.merger.auditLookups - before
}

func TestAnAuditLooksUpOnlyWhatMayHaveChanged(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	w.push(1, numbered(3, "first"))
	w.push(2, numbered(5, "second"))
	w.push(3, numbered(7, "hidden"))
	w.push(4, numbered(500, "kept"))
	w.settle(s)
	require.Len(t, s.state.current.contents, 1)
	found := &s.state.current.contents[0].findings

	w.setWord(1, 0)
	w.expire()
	require.EqualValues(t, 3, sweepRuns(t, s))
	w.setWord(2, 0)
	w.expire()
	require.EqualValues(t, 5, sweepRuns(t, s))
	require.EqualValues(t, 3+5, found.needless.GetCardinality())

	w.push(5, numbered(3, "first"))
	w.setWord(3, access.Private(1))
	w.expire()
	require.EqualValues(t, 3+7, sweepRuns(t, s))
	require.EqualValues(t, 5, found.needless.GetCardinality(), "what was pushed again is needed again")
	require.EqualValues(t, 7, found.withdrawn.GetCardinality())

	dead := s.state.current.contents[0].dead
	s.Retention.HoldContent()()
	require.EqualValues(t, 515, sweepRuns(t, s))
	require.Equal(t, dead, s.state.current.contents[0].dead, "an audit of all docs finds no more")
}

func TestTooManySuspectsBecomeAllBlobs(t *testing.T) {
	var many, joined suspects
	for n := range uint32(maxSuspects + 1) {
		var id blob.ID
		binary.BigEndian.PutUint32(id[:], n)
		require.False(t, many.isAll())
		many.add(id)
	}
	joined.join(many)
	require.Equal(t, suspects{count: maxSuspects + 1}, joined)
}
