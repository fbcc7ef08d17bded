// Package leader makes the catalog's decisions: when a push is published, when an
// epoch becomes visible, how far the horizons move, and where replicas live, and
// which data is lost.
//
// It does no I/O and reads no clock. No decision of its can make an answer wrong,
// since a replica answers only for epochs that it has applied. A bad one costs
// time, or a gap that the answer names.
package leader

import (
	"sort"
	"time"

	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// Heartbeat is the longest that a leader leaves the log without an entry.
const Heartbeat = 250 * time.Millisecond

// Config holds an operator's choices.
type Config struct {
	// MinNodes shard processes must be up before shards are first placed.
	MinNodes int
	// SnapshotAge and ObjectAge are how far the two horizons trail.
	SnapshotAge, ObjectAge time.Duration
	// RebuildAfter is how long a process may be silent before its replicas are built elsewhere.
	RebuildAfter time.Duration
}

// Leader holds what decisions need besides the state. All of it can be lost.
// It is not safe for concurrent use.
type Leader struct {
	config Config
	marks  []mark // oldest first
	// snapshotHorizon is that of the last entry.
	snapshotHorizon uint64
	// nextHorizon is View.NextHorizon, as of the last decision.
	nextHorizon uint64
	// exports holds, by snapshot, when the log last told of an export's pin.
	exports map[uint64]time.Time

	// These are as of the last decision.
	synced      sharding.Table[inSync]
	stagedMarks sharding.Table[stagedMark]

	// These start afresh with each term.
	since time.Time
	// A gateway last called at lastFed, and they have done so without a break since listeningSince.
	lastFed, listeningSince time.Time
	roster                  roster
	feeders                 map[string]time.Time // by address: when it last called
	pins                    map[pin]time.Time
	unlogged                []uint64   // the snapshots that exports have pinned since the last entry
	waits, spareWaits       []pushWait // by sequence number
	steps                   steps
	lastPlan                time.Time
	// recount is nil unless a change of the number of replicas is under way.
	recountedFor recountGrounds
	recount      recount
	// lastOutage is when over half of the machines were last seen to be down.
	lastOutage time.Time
	// withoutRoom counts the shards for which the last plan found no process to build a replica on.
	withoutRoom uint32
	// splitObstacle is what kept the last plan from the next step of a split.
	splitObstacle wire.SplitObstacle
}

// mark records how far the log had come by some time, on this process's
// monotonic clock. So no wall clock can move a horizon.
type mark struct {
	at            time.Time
	head, visible uint64
	// switched is as in wire.Splits.
	switched uint32
}

// markEvery keeps two hours of marks under 4 MB.
const markEvery = 100 * time.Millisecond

// New returns a Leader that has yet to take office.
func New(config Config) *Leader {
	return &Leader{config: config, exports: map[uint64]time.Time{}, pins: map[pin]time.Time{}}
}

// Observe notes an applied entry. Followers call it too, so that a change of
// leader neither holds the horizons back nor loses an export's snapshot.
func (l *Leader) Observe(now time.Time, meta *wire.Meta) {
	if l.standsStill(now) {
		l.renewExports(now)
	}
	if n := len(l.marks); n == 0 || now.Sub(l.marks[n-1].at) >= markEvery {
		l.marks = append(l.marks, mark{now, meta.Epoch, meta.Visible, meta.Cluster.GetSplits().GetSwitched()})
	}
	l.snapshotHorizon = meta.SnapshotHorizon
	l.noteExports(now, meta.ExportPins)
	keep := max(l.oldestExport(), l.config.ObjectAge, stalledAfter)
	for len(l.marks) > 1 && now.Sub(l.marks[1].at) > keep {
		l.marks = l.marks[1:]
	}
}

// markBefore returns the last mark that is at least age old, or the zero mark.
func (l *Leader) markBefore(now time.Time, age time.Duration) mark {
	i := sort.Search(len(l.marks), func(i int) bool { return now.Sub(l.marks[i].at) < age })
	if i == 0 {
		return mark{}
	}
	return l.marks[i-1]
}

// TakeOffice begins a term.
func (l *Leader) TakeOffice(now time.Time) {
	l.since, l.roster = now, roster{nodes: map[string]*node{}}
	l.feeders, l.lastFed, l.listeningSince = map[string]time.Time{}, now, now
	l.pins, l.waits = map[pin]time.Time{}, nil
	l.unlogged, l.steps = nil, steps{}
	l.recountedFor, l.recount = recountGrounds{}, nil
	// Any of them may have reached its deadline since, and be waiting to be resumed.
	for snapshot, renewed := range l.exports {
		l.pins[pin{snapshot: snapshot, linger: true}] = renewed
	}
}

// Decide returns the decisions for the next entry, and whether anyone waits for them.
func (l *Leader) Decide(now time.Time, v *state.View) (batch *wire.Batch, urgent bool) {
	meta := v.Meta()
	l.roster.follow(v.Placement.Map())
	l.nextHorizon = v.Refilings.NextHorizon()
	s := &survey{Leader: l, now: now, meta: meta, refilings: v.Refilings.Running(), stalled: l.markBefore(now, stalledAfter).head}
	s.findInSync()
	batch = &wire.Batch{Publish: s.publishable(v.Backlog()), RefileThrough: s.refileThrough(), Visible: s.visible(), Nodes: s.nodeChanges()}
	if len(batch.Nodes) == 0 && (now.Sub(l.lastPlan) >= planEvery || len(v.Placement.Map().Placements) == 0) {
		l.lastPlan = now
		batch.Placements, batch.ForgetNodes, batch.Splits = s.plan(v)
		if len(v.Placement.Map().Placements) == 0 && len(batch.Placements) > 0 {
			batch.Placements = batch.Placements[v.Placement.Dealt():]
		}
	}
	batch.LostPushes, batch.LostShards = s.losses(v)
	batch.Deaf = l.deafFor(now) >= downAfter
	if s.listened() >= allFeedersCall {
		batch.GatewaysHeard = s.feedersHeard()
	}
	batch.Nodes, batch.Placements = fit(batch.Nodes), fit(batch.Placements)
	batch.ForgetNodes = batch.ForgetNodes[:min(len(batch.ForgetNodes), maxForget)]
	urgent = len(batch.Publish)+len(batch.Nodes)+len(batch.Placements)+len(batch.ForgetNodes)+len(batch.LostPushes)+len(batch.LostShards) > 0 ||
		batch.Splits != nil || batch.RefileThrough != 0 || v.CatchingUp() || batch.Visible > meta.Visible && meta.LastChange > meta.Visible
	return batch, urgent
}

// These limits keep the leader's decisions within the 3/8 of an entry that is set aside for them.
// An entry that is too large could never be written, and would stop the cluster. Decisions past a
// limit are made again for a later entry. An entry changes nodes or placements, never both.
const (
	maxChangeBytes = log.MaxPayload / 4
	maxForget      = 256
)

// fit returns as many of the first changes as one entry has room for.
func fit[T interface{ SizeVT() int }](changes []T) []T {
	const framing = 4 // a field's tag and length
	size := 0
	for i, change := range changes {
		size += framing + change.SizeVT()
		if size > maxChangeBytes {
			return changes[:i]
		}
	}
	return changes
}

// survey is the cluster as it looks at one moment.
type survey struct {
	*Leader
	now  time.Time
	meta *wire.Meta
	// refilings has those that are running, by repository.
	refilings map[uint32]*wire.Refiling
	// A replica that hasn't applied this epoch has stalled.
	stalled uint64
}
