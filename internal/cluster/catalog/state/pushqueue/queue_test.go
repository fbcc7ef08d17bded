package pushqueue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold/foldtest"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/wire"
)

func TestPushesLeaveInOrderAndARestartFindsTheSameQueue(t *testing.T) {
	l := foldtest.New(t)
	queue := pushqueue.Load(l.Rows())
	accepted := l.Apply(func(e *fold.Entry) {
		for seq, repo := range []uint32{7, 7, 8} {
			pushqueue.NewTxn(e, queue).Enqueue(&wire.PushRow{Push: &wire.Push{Seq: uint64(seq + 1), Repo: repo, Bytes: 10}})
		}
	})
	earlier, _ := queue.Snapshot(l.Meta)
	require.Nil(t, queue.Next(2), "it follows another push to its repository")
	l.Apply(func(e *fold.Entry) {
		txn, first := pushqueue.NewTxn(e, queue), queue.Next(1)
		txn.Dequeue(first)
		txn.KeepForLag(first)
	})
	require.Len(t, earlier.ByRepo[7], 2, "a reader's backlog doesn't change")
	for _, q := range []*pushqueue.Queue{queue, pushqueue.Load(l.Rows())} {
		require.Nil(t, q.Next(1))
		require.NotNil(t, q.Next(2))
		require.EqualValues(t, 20, q.Bytes)
		require.Len(t, q.PublishedAfter(accepted), 1)
	}
}
