package leader

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/wire"
)

func TestAReportIsAWatermarkWithExceptions(t *testing.T) {
	report := &wire.ReplicaReport{Received: 5, UnderWayFrom: 3, Pushes: map[uint64]wire.PushState{1: wire.PushState_UNDER_WAY, 4: wire.PushState_FAILING}}
	for seq, want := range map[uint64]wire.PushState{
		1: wire.PushState_UNDER_WAY, 2: wire.PushState_STAGED, 3: wire.PushState_UNDER_WAY,
		4: wire.PushState_FAILING, 5: wire.PushState_UNDER_WAY, 6: wire.PushState_FAILING,
	} {
		push := &pushqueue.Pending{PushRow: &wire.PushRow{Push: &wire.Push{Seq: seq}, AcceptedEpoch: seq}}
		require.Equal(t, want, stateOf(report, push), seq)
	}
	require.True(t, isAtWork(&wire.ReplicaReport{UnderWayFrom: 3}))
}

func TestTwinsThatEachLackAnotherPushAreNotBothLeftBehind(t *testing.T) {
	f := newFarm(t, 1, 2)
	f.add(1, 1)
	f.settle(2)
	s := &survey{Leader: f.leader, now: f.now, meta: f.meta}
	s.findInSync()
	twins := s.synced.At(0).reports
	require.Len(t, twins, 2)
	pending := map[uint32][]*pushqueue.Pending{}
	for i, twin := range twins {
		seq := uint64(i + 1)
		twin.Pushes = map[uint64]wire.PushState{seq: wire.PushState_FAILING}
		pending[uint32(seq)] = []*pushqueue.Pending{{PushRow: &wire.PushRow{Push: &wire.Push{Seq: seq}}, Shards: []uint32{0}, Since: f.now}}
	}
	publishAfterTheGrace := func() []uint64 {
		require.Empty(t, s.publishable(pending))
		s.now = s.now.Add(time.Hour)
		return s.publishable(pending)
	}
	first := publishAfterTheGrace()
	require.Len(t, first, 1)
	delete(pending, uint32(first[0]))
	require.Empty(t, publishAfterTheGrace(), "the twin that has the other push can't apply it")

	twins[first[0]-1].Pushes = nil
	require.Len(t, s.publishable(pending), 1, "it has caught up")
}

// BenchmarkBacklog times a decision in an import. Three seconds of pushes are pending on 2,000 shards, and all wait for the slowest twentieth of the replicas.
func BenchmarkBacklog(b *testing.B) {
	const pushes, shards, touched = 10_000, 2000, 60
	f := newFarm(b, shards, 2)
	f.add(slices.Repeat([]int{1}, 1000)...)
	f.settle(2)
	s := &survey{Leader: f.leader, now: f.now, meta: f.meta}
	s.findInSync()
	random := rand.New(rand.NewPCG(1, 2))
	for _, shard := range s.synced.All() {
		for _, report := range shard.reports {
			report.UnderWayFrom = pushes
			if random.IntN(20) == 0 {
				report.UnderWayFrom = 1
			}
			report.Pushes = map[uint64]wire.PushState{random.Uint64N(pushes): wire.PushState_UNDER_WAY}
		}
	}
	pending := map[uint32][]*pushqueue.Pending{}
	for repo := range uint32(pushes) {
		push := &pushqueue.Pending{PushRow: &wire.PushRow{Push: &wire.Push{Seq: uint64(repo) + 1}}, Since: f.now}
		for range touched {
			push.Shards = append(push.Shards, random.Uint32N(shards))
		}
		pending[repo] = []*pushqueue.Pending{push}
	}
	for b.Loop() {
		for _, seq := range s.publishable(pending) {
			delete(pending, uint32(seq-1))
		}
	}
}
