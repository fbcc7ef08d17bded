package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

// ticking is a leader whose log gains an entry each second.
type ticking struct {
	*Leader
	follower *Leader
	now      time.Time
	meta     wire.Meta
}

func newTicking() *ticking {
	config := Config{SnapshotAge: 6 * time.Minute, ObjectAge: time.Minute}
	l := &ticking{Leader: New(config), follower: New(config), now: time.Unix(0, 0)}
	l.TakeOffice(l.now)
	return l
}

// pass calls each, if it is set, before every entry. It returns the horizon's longest step.
func (l *ticking) pass(d time.Duration, each func()) (longest uint64) {
	for range d / time.Second {
		l.now = l.now.Add(time.Second)
		if each != nil {
			each()
		}
		batch := new(wire.Batch)
		l.MoveHorizons(l.now, batch)
		horizon := max(l.meta.SnapshotHorizon, batch.SnapshotHorizon)
		longest = max(longest, horizon-l.meta.SnapshotHorizon)
		l.meta.Epoch++
		l.meta.Visible, l.meta.SnapshotHorizon = l.meta.Epoch, horizon
		l.meta.ExportPins = batch.ExportPins
		l.Observe(l.now, &l.meta)
		l.follower.Observe(l.now, &l.meta)
	}
	return longest
}

func TestAnExportsPinLastsUntilItMayBeResumed(t *testing.T) {
	l := newTicking()
	l.pass(10*time.Minute, nil)
	pin := &wire.PinRequest{Snapshot: l.meta.Visible, Linger: true}
	l.pass(5*time.Minute, func() { l.Pin(l.now, pin) })
	l.pass(5*time.Minute, nil)
	require.Equal(t, pin.Snapshot, l.meta.SnapshotHorizon)
	l.pass(2*time.Minute, nil)
	require.Greater(t, l.meta.SnapshotHorizon, pin.Snapshot)
}

func TestNoExportHoldsTheHorizonForEverAndItCatchesUpInSteps(t *testing.T) {
	l := newTicking()
	l.pass(10*time.Minute, nil)
	pin := &wire.PinRequest{Snapshot: l.meta.Visible, Linger: true}
	renew := func() { l.Pin(l.now, pin) }
	l.pass(limits.ExportAge+10*time.Minute, renew)
	require.Equal(t, pin.Snapshot, l.meta.SnapshotHorizon)
	require.LessOrEqual(t, l.pass(30*time.Minute, renew), uint64(6))
	require.InDelta(t, 6*60, l.meta.Visible-l.meta.SnapshotHorizon, 1)
}

func TestAnExportsPinOutlastsChangesOfLeaderAndIsNotProlongedByThem(t *testing.T) {
	l := newTicking()
	l.pass(10*time.Minute, nil)
	snapshot := l.meta.Visible
	l.pass(5*time.Minute, func() { l.Pin(l.now, &wire.PinRequest{Snapshot: snapshot}) })
	l.Pin(l.now, &wire.PinRequest{Snapshot: snapshot, Linger: true}) // The leader is lost before it logs this.
	changeLeaders := func(minutes int) {
		for range minutes {
			l.Leader, l.follower = l.follower, l.Leader
			l.TakeOffice(l.now)
			l.pass(time.Minute, nil)
		}
	}
	changeLeaders(5)
	require.Equal(t, snapshot, l.meta.SnapshotHorizon)
	changeLeaders(2)
	require.Greater(t, l.meta.SnapshotHorizon, snapshot)
	require.Empty(t, l.exports)
}
