package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/wire"
)

// surveyOfTwins has one shard, whose two replicas are in sync.
func surveyOfTwins(t *testing.T) *survey {
	f := newFarm(t, 1, 2)
	f.add(1, 1)
	f.settle(2)
	s := &survey{Leader: f.leader, now: f.now, meta: f.meta}
	s.findInSync()
	return s
}

func TestPushesThatHaveQueuedArePublishedAFewAtATime(t *testing.T) {
	s := surveyOfTwins(t)
	pending := map[uint32][]*pushqueue.Pending{}
	add := func(repo uint32, seq, weight uint64) {
		row := &wire.PushRow{Push: &wire.Push{Seq: seq, Repo: repo}, Growth: &wire.TableGrowth{PerShard: weight}}
		pending[repo] = append(pending[repo], &pushqueue.Pending{PushRow: row, Shards: []uint32{0}, Since: s.now})
	}
	for seq := range uint64(300) {
		add(1, 1+seq, 5<<20)
	}
	require.Equal(t, []uint64{1, 2}, s.publishable(backlogOf(pending)))
	require.Equal(t, []uint64{1, 2}, s.publishable(backlogOf(pending)), "after an entry that wasn't written")
	pending[1] = pending[1][2:]
	s.meta.Epoch++

	add(2, 301, 1000)
	require.Equal(t, []uint64{301}, s.publishable(backlogOf(pending)), "only a light push goes before the shard has applied the step")
	delete(pending, 2)

	s.meta.Visible = s.meta.Epoch
	require.Equal(t, []uint64{3, 4}, s.publishable(backlogOf(pending)))

	add(2, 302, 5<<20)
	require.Equal(t, []uint64{3, 302}, s.publishable(backlogOf(pending)), "one repository's queue doesn't take every step")
}

func TestAReplicaIsLeftBehindOnlyForATwinThatIsStillHeard(t *testing.T) {
	s := surveyOfTwins(t)
	ahead, survivor := s.roster.placed.At(0)[0], s.roster.placed.At(0)[1]
	s.meta.Epoch, s.meta.Visible = 11, 10
	ahead.replicas[0].Applied, survivor.replicas[0].Applied = 11, 10
	written := s.now
	s.marks = []mark{{at: written, head: 11}}
	ahead.heard = written.Add(200 * time.Millisecond)
	for silence := 200 * time.Millisecond; silence < 2*time.Second; silence += 50 * time.Millisecond {
		s.now = written.Add(silence)
		s.findInSync()
		require.EqualValues(t, 10, s.visible(), silence)
	}
	ahead.heard = s.now
	s.findInSync()
	require.EqualValues(t, 11, s.visible())
}

func TestANewLeaderLeavesNoUnheardReplicaBehindAtOnce(t *testing.T) {
	s := surveyOfTwins(t)
	first, second := s.roster.placed.At(0)[0], s.roster.placed.At(0)[1]
	s.meta.Epoch, s.meta.Visible = 11, 10
	s.marks = []mark{{at: s.now, head: 11}}
	s.since, s.listeningSince, s.lastFed = s.now, s.now, s.now
	first.replicas[0].Applied, first.heard = 11, s.now
	second.replicas, second.heard = nil, time.Time{}
	s.findInSync()
	require.EqualValues(t, 10, s.visible())
}

func TestANewLeaderHearsBothTwinsBeforeItPublishesALargePush(t *testing.T) {
	s := surveyOfTwins(t)
	row := &wire.PushRow{Push: &wire.Push{Seq: 1, Bytes: 100 << 20}}
	pending := map[uint32][]*pushqueue.Pending{1: {{PushRow: row, Shards: []uint32{0}, Since: s.now}}}
	slower := s.roster.placed.At(0)[1]
	s.since, s.listeningSince, s.lastFed, slower.heard = s.now, s.now, s.now, time.Time{}
	s.findInSync()
	require.Empty(t, s.publishable(backlogOf(pending)))
	require.False(t, s.HasHeardAll())

	slower.heard = s.now
	s.findInSync()
	require.Len(t, s.publishable(backlogOf(pending)), 1)
	require.True(t, s.HasHeardAll())
}

func TestAReplicaThatHasLostItsFeederIsNotLeftBehindForATwinThatReports(t *testing.T) {
	s := surveyOfTwins(t)
	walled, unfed := s.roster.placed.At(0)[0], s.roster.placed.At(0)[1]
	s.meta.Epoch, s.meta.Visible = 11, 10
	walled.replicas[0].Applied, unfed.replicas[0].Applied = 11, 10
	walled.replicas[0].Received = 11
	written := s.now
	s.marks = []mark{{at: written, head: 11}}
	for silence := time.Duration(0); silence < 1700*time.Millisecond; silence += 50 * time.Millisecond {
		s.now = written.Add(silence)
		walled.heard = s.now
		s.findInSync()
		require.EqualValues(t, 10, s.visible(), silence)
	}
	unfed.heard, unfed.replicas[0].Received = s.now, 11
	require.EqualValues(t, 11, s.visible(), "one that is heard, and is just slow, isn't waited for")
}

// Its feeder follows a catalog behind a cut link, and still reaches the leader.
func TestAReplicaThatReportsIsGivenTimeToReceiveTheLog(t *testing.T) {
	s := surveyOfTwins(t)
	fed, unfed := s.roster.placed.At(0)[0], s.roster.placed.At(0)[1]
	s.meta.Epoch, s.meta.Visible = 11, 10
	fed.replicas[0].Received, fed.replicas[0].Applied = 11, 11
	unfed.replicas[0].Received, unfed.replicas[0].Applied = 10, 10
	written := s.now
	s.marks = []mark{{at: written, head: 11}}
	row := &wire.PushRow{Push: &wire.Push{Seq: 1}, AcceptedEpoch: 11}
	pending := map[uint32][]*pushqueue.Pending{1: {{PushRow: row, Shards: []uint32{0}, Since: written}}}
	decideAfter := func(wait time.Duration) (visible uint64, published []uint64) {
		s.now = written.Add(wait)
		fed.heard, unfed.heard = s.now, s.now
		s.findInSync()
		return s.visible(), s.publishable(backlogOf(pending))
	}
	for wait := time.Duration(0); wait < unfedTwinGrace; wait += 100 * time.Millisecond {
		visible, published := decideAfter(wait)
		require.EqualValues(t, 10, visible, wait)
		require.Empty(t, published, wait)
	}
	visible, published := decideAfter(unfedTwinGrace)
	require.EqualValues(t, 11, visible)
	require.Equal(t, []uint64{1}, published)
}
