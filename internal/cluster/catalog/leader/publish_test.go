package leader

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/wire"
)

// backlogOf completes some pushes, and indexes them as the fold does.
func backlogOf(pending map[uint32][]*pushqueue.Pending) *pushqueue.Backlog {
	backlog := &pushqueue.Backlog{ByRepo: pending}
	for repo, queue := range pending {
		for i, push := range queue {
			push.Push.Repo = repo
			if i > 0 {
				push.Follows = queue[i-1].Push.Seq
			}
		}
		backlog.InOrder = append(backlog.InOrder, queue...)
	}
	slices.SortFunc(backlog.InOrder, func(a, b *pushqueue.Pending) int { return cmp.Compare(a.Push.Seq, b.Push.Seq) })
	return backlog
}

func TestAMarkNeverPassesAPushThatItsShardHoldsBack(t *testing.T) {
	const most = 6
	s, random, passed := surveyOfTwins(t), rand.New(rand.NewPCG(1, 2)), 0
	for range 10_000 {
		for _, report := range s.synced.At(0).reports {
			report.Received, report.UnderWayFrom, report.Pushes = random.Uint64N(most), random.Uint64N(most), map[uint64]wire.PushState{}
			for range random.IntN(3) {
				report.Pushes[1+random.Uint64N(most)] = wire.PushState(random.IntN(len(wire.PushState_name)))
			}
		}
		s.forgetMarks()
		push := &pushqueue.Pending{PushRow: &wire.PushRow{Push: &wire.Push{Seq: 1 + random.Uint64N(most)}, AcceptedEpoch: random.Uint64N(most)}}
		if s.isSurelyStaged(push, 0) {
			passed++
			require.Equal(t, staged, s.progressOfShard(push, 0))
		}
	}
	require.Greater(t, passed, 500)
}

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
		require.Empty(t, s.publishable(backlogOf(pending)))
		s.now = s.now.Add(time.Hour)
		return s.publishable(backlogOf(pending))
	}
	first := publishAfterTheGrace()
	require.Len(t, first, 1)
	delete(pending, uint32(first[0]))
	require.Empty(t, publishAfterTheGrace(), "the twin that has the other push can't apply it")

	twins[first[0]-1].Pushes = nil
	require.Len(t, s.publishable(backlogOf(pending)), 1, "it has caught up")
}

func TestAStalledTwinsWaitIsNotMultipliedAlongARepositorysPushes(t *testing.T) {
	for bytes, graces := range map[uint64]int{100: 1, 1 << 30: 3} {
		s := surveyOfTwins(t)
		s.synced.At(0).reports[0].UnderWayFrom = 1
		var queue []*pushqueue.Pending
		for seq := range uint64(3) {
			queue = append(queue, &pushqueue.Pending{PushRow: &wire.PushRow{Push: &wire.Push{Seq: 1 + seq, Bytes: bytes}}, Shards: []uint32{0}, Since: s.now})
		}
		for began := s.now; len(queue) > 0; s.now = s.now.Add(time.Second) {
			require.LessOrEqual(t, s.now.Sub(began), time.Duration(graces)*(slowTwinGrace+2*time.Second), bytes)
			published := s.publishable(backlogOf(map[uint32][]*pushqueue.Pending{1: queue}))
			require.True(t, len(published) == 0 || s.now.Sub(began) >= slowTwinGrace)
			queue = queue[len(published):]
			s.steps = steps{} // They are visible.
		}
	}
}

func TestAmongManyAPushThatHasWaitedLongIsLookedAtLessOften(t *testing.T) {
	for pushes, restsFor := range map[uint64]time.Duration{manyPending: 0, manyPending + 1: longestRest} {
		s := surveyOfTwins(t)
		twins := s.synced.At(0).reports
		twins[0].UnderWayFrom, twins[1].UnderWayFrom = 1, 1
		pending := map[uint32][]*pushqueue.Pending{}
		for seq := uint64(1); seq <= pushes; seq++ {
			pending[uint32(seq)] = []*pushqueue.Pending{{PushRow: &wire.PushRow{Push: &wire.Push{Seq: seq}}, Shards: []uint32{0}, Since: s.now.Add(-time.Minute)}}
		}
		pending[1][0].Since = s.now
		backlog := backlogOf(pending)
		require.Empty(t, s.publishable(backlog))

		twins[0].UnderWayFrom, twins[1].UnderWayFrom = 3, 3
		want := []uint64{1, 2}
		if restsFor > 0 {
			require.Equal(t, want[:1], s.publishable(backlog), "a new push doesn't rest")
			s.now = s.now.Add(restsFor)
		}
		require.Equal(t, want, s.publishable(backlog))
	}
}

// BenchmarkBacklog times a decision in an import. Pushes of the last ten seconds are pending on 2,000 shards, and all wait for the slowest twentieth of the replicas.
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
		push := &pushqueue.Pending{PushRow: &wire.PushRow{Push: &wire.Push{Seq: uint64(repo) + 1}}, Since: f.now.Add(-time.Duration(pushes-repo) * time.Millisecond)}
		for range touched {
			push.Shards = append(push.Shards, random.Uint32N(shards))
		}
		pending[repo] = []*pushqueue.Pending{push}
	}
	for _, seq := range s.publishable(backlogOf(pending)) {
		delete(pending, uint32(seq-1))
	}
	backlog := backlogOf(pending)
	const entriesApart, second = time.Second / 16, 16
	for i := 0; b.Loop(); i++ {
		// The same second is played again and again, so that no wait ends.
		if i%second == 0 {
			s.now = f.now
			for j := range s.waits {
				s.waits[j].restsUntil = time.Time{}
			}
		}
		s.now = s.now.Add(entriesApart)
		s.publishable(backlog)
	}
}
