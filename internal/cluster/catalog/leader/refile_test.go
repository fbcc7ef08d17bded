package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/wire"
)

func TestARefilingEndsOnceEveryTwinHasPreparedIt(t *testing.T) {
	f := newFarm(t, 1, 2)
	f.add(1, 1)
	f.settle(2)
	f.meta.Epoch += 10
	first, second := f.meta.Epoch-2, f.meta.Epoch-1
	s := &survey{Leader: f.leader, now: f.now, meta: f.meta, refilings: map[uint32]*wire.Refiling{1: {Changed: first}, 2: {Changed: second}}}
	s.findInSync()
	quick, slow := s.synced.At(0).reports[0], s.synced.At(0).reports[1]
	quick.Applied = f.meta.Epoch
	for _, state := range []struct{ applied, unprepared, want uint64 }{
		{first - 1, 0, 0}, {second, first, 0}, {first, 0, first}, {second, second, first}, {f.meta.Epoch, 0, second},
	} {
		slow.Applied, slow.Unprepared = state.applied, state.unprepared
		require.Equal(t, state.want, s.refileThrough(), state)
	}

	pending := map[uint32][]*pushqueue.Pending{}
	for repo := range uint32(4) {
		pending[repo] = []*pushqueue.Pending{{PushRow: &wire.PushRow{Push: &wire.Push{Seq: 10 + uint64(repo)}}, Shards: []uint32{0}, Since: f.now}}
	}
	require.Equal(t, []uint64{10, 13}, s.publishable(backlogOf(pending)))
}
