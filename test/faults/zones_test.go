//go:build linux && stress

package faults

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// threeZones has one of each role in each zone, and two shard processes.
func threeZones() harness.Shape {
	shape := redundant()
	shape.Members = map[string]int{harness.Etcd: 3, harness.Catalog: 3, harness.Gateway: 3, harness.Shard: 6}
	shape.Zones = 3
	return shape
}

// zoneFault is a fault of all the members of a zone at once.
type zoneFault struct {
	name   string
	inject func(tr *trial, inside, outside []*harness.Member) (undo func())
}

func toEach(members []*harness.Member, do func(*harness.Member)) {
	for _, m := range members {
		do(m)
	}
}

var zoneFaults = []zoneFault{
	{"killed", func(tr *trial, inside, _ []*harness.Member) func() {
		toEach(inside, (*harness.Member).Kill)
		return tr.StartAll
	}},
	{"paused", func(_ *trial, inside, _ []*harness.Member) func() {
		toEach(inside, (*harness.Member).Pause)
		return func() { toEach(inside, (*harness.Member).Resume) }
	}},
	// Its members still reach each other and the store, and clients still reach its gateway.
	{"cut off", func(tr *trial, inside, outside []*harness.Member) func() {
		for _, m := range inside {
			for _, other := range outside {
				tr.Cut(m.Name, other.Name)
				tr.Cut(other.Name, m.Name)
			}
		}
		return tr.Heal
	}},
}

// gatherLeaders moves the catalog's lead to the zone of etcd's, and returns that zone.
func (tr *trial) gatherLeaders() string {
	for {
		zone := tr.Leader(harness.Etcd).Zone
		if tr.Leader(harness.Catalog).Zone == zone {
			return zone
		}
		others := slices.DeleteFunc(tr.Members(harness.Catalog), func(m *harness.Member) bool { return m.Zone == zone })
		toEach(others, (*harness.Member).Kill)
		tr.Leader(harness.Catalog)
		tr.StartAll()
		tr.AwaitHealthy()
	}
}

// losesZone holds a fault until the other zones answer completely and take pushes, and logs how long each took.
func (tr *trial) losesZone(zone string, f zoneFault) {
	inside := slices.DeleteFunc(tr.Members(), func(m *harness.Member) bool { return m.Zone != zone })
	outside := slices.DeleteFunc(tr.Members(), func(m *harness.Member) bool { return m.Zone == zone })
	tr.admin = outside[slices.IndexFunc(outside, func(m *harness.Member) bool { return m.Role == harness.Gateway })].Admin
	old, pushed := tr.newWord(), tr.newWord()
	tr.push(spread("before/"+old, old, 100))
	tr.finds(old, 100)

	began := time.Now()
	undo := f.inject(tr, inside, outside)
	acknowledged := make(chan time.Duration, 1)
	go func() {
		defer close(acknowledged)
		for tr.Context().Err() == nil {
			if _, err := tr.admin.Push(tr.Context(), spread("during/"+pushed, pushed, 100)); err == nil {
				acknowledged <- time.Since(began)
				return
			}
		}
	}()
	tr.finds(old, 100)
	complete := time.Since(began)
	tr.finds(pushed, 100)
	tr.note("%s is %s: a complete answer after %.1f s, a push acknowledged after %.1f s and found after %.1f s",
		zone, f.name, complete.Seconds(), (<-acknowledged).Seconds(), time.Since(began).Seconds())

	stop := tr.staysComplete()
	tr.servesFor(brief)
	undo()
	tr.AwaitHealthy()
	stop()
	tr.works()
}

func TestTheZoneWithBothLeadersIsKilledPausedAndCutOff(t *testing.T) {
	tr := begin(t, 90, threeZones())
	before := tr.status().Machines
	for _, f := range zoneFaults {
		tr.losesZone(tr.gatherLeaders(), f)
	}
	require.Equal(t, before, tr.status().Machines, "nothing has moved")
	tr.end()
}

// Answers must also stay complete after each zone's return, until the splits have ended.
func TestEachZoneIsLostWhileShardsSplit(t *testing.T) {
	tr := begin(t, 47401, threeZones())
	emptied := zoneFault{"emptied", func(tr *trial, inside, _ []*harness.Member) func() {
		toEach(inside, (*harness.Member).Kill)
		for _, m := range inside {
			if m.Role != harness.Gateway {
				harness.ReplaceDir(t, m.Dir, t.TempDir())
			}
		}
		return tr.StartAll
	}}
	tr.resize(2 * tr.status().Shards.Total)
	gateways := tr.Members(harness.Gateway)
	for i, f := range append(slices.Clone(zoneFaults), emptied) {
		tr.losesZone(gateways[i%len(gateways)].Zone, f)
	}
	stop := tr.staysComplete()
	harness.AwaitGrown(t, tr.admin)
	stop()
	tr.end()
}

// A cluster that began with no zones has twins in the same one, by chance.
func TestReplicasLeaveAZoneThatHasBothOnceItIsNamed(t *testing.T) {
	tr := begin(t, 91, paired(6))
	stop := tr.staysComplete()
	for i, m := range tr.Members(harness.Shard) {
		m.Zone = []string{"a", "b", "c", "a", "b", "c"}[i] // The first placement pairs each process with the third after it.
		m.Stop()
		m.Start()
		tr.AwaitHealthy()
	}
	tr.Await("every shard to be in two zones", func(ctx context.Context) error {
		status, err := tr.admin.Status(ctx)
		if err == nil && slices.ContainsFunc(status.Machines, func(m contract.Machine) bool { return m.Shards != 4 || m.Serving != 4 }) {
			err = errStillMoving
		}
		if inOneZone, _ := tr.Members(harness.Gateway)[0].Metric(ctx, "spur_shards_in_one_zone"); err == nil && inOneZone > 0 {
			err = errStillMoving
		}
		return err
	})
	stop()
	for _, m := range tr.Members(harness.Shard) {
		if m.Zone == "a" {
			m.Kill()
		}
	}
	tr.servesFor(brief)
	tr.StartAll()
	tr.end()
}

var errStillMoving = errors.New("replicas are still moving")
