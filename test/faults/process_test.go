//go:build linux && stress

package faults

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/spur-search/spur/test/harness"
)

// fault happens to one member, and returns what undoes it.
type fault struct {
	name   string
	inject func(*trial, *harness.Member) (undo func())
}

var (
	kill = fault{"kill", func(_ *trial, m *harness.Member) func() {
		m.Kill()
		return m.Start
	}}
	pause = fault{"pause", func(_ *trial, m *harness.Member) func() {
		m.Pause()
		return m.Resume
	}}
	cutOff = fault{"cut off", func(tr *trial, m *harness.Member) func() {
		tr.Isolate(m.Name)
		return tr.Heal
	}}
	deafen = fault{"deafen", func(tr *trial, m *harness.Member) func() {
		tr.Cut("", m.Name)
		return tr.Heal
	}}
	mute = fault{"mute", func(tr *trial, m *harness.Member) func() {
		tr.Cut(m.Name, "")
		return tr.Heal
	}}
	faults = []fault{kill, pause, cutOff, deafen, mute}
)

// survives holds a fault while the cluster goes on serving, then undoes it and waits for health.
func (tr *trial) survives(f fault, m *harness.Member, least time.Duration) {
	tr.Helper()
	tr.note("%s %s", f.name, m.Name)
	undo := f.inject(tr, m)
	tr.servesFor(least)
	tr.note("undo")
	undo()
	tr.AwaitHealthy()
	tr.works()
}

func first(role string) func(*trial) *harness.Member {
	return func(tr *trial) *harness.Member { return tr.Members(role)[0] }
}

func TestEachRoleIsKilledPausedAndCutOff(t *testing.T) {
	t.Parallel()
	for _, target := range []struct {
		seed uint64
		name string
		pick func(*trial) *harness.Member
	}{
		{0, "etcd leader", func(tr *trial) *harness.Member { return tr.Leader(harness.Etcd) }},
		{1, "etcd follower", func(tr *trial) *harness.Member { return tr.Follower(harness.Etcd) }},
		{2, "catalog leader", func(tr *trial) *harness.Member { return tr.Leader(harness.Catalog) }},
		{3, "catalog follower", func(tr *trial) *harness.Member { return tr.Follower(harness.Catalog) }},
		{5, "gateway", first(harness.Gateway)},
		{6, "shard", first(harness.Shard)},
	} {
		t.Run(target.name, func(t *testing.T) {
			tr := begin(t, target.seed, redundant())
			for _, f := range faults {
				tr.survives(f, target.pick(tr), brief)
			}
			tr.end()
		})
	}
}

// They wake to find that what they were working on has been collected, and the log trimmed.
func TestOneOfEachRoleSleepsPastTheHorizons(t *testing.T) {
	tr := begin(t, 10, redundant())
	sleepers := []*harness.Member{tr.Leader(harness.Etcd), tr.Leader(harness.Catalog),
		tr.Members(harness.Gateway)[0], tr.Members(harness.Shard)[0]}
	for _, m := range sleepers {
		m.Pause()
	}
	tr.servesFor(long + brief)
	for _, m := range sleepers {
		m.Resume()
	}
	tr.AwaitHealthy()
	// The sleepers have to carry the cluster now.
	tr.survives(kill, tr.Members(harness.Shard)[1], 0)
	tr.survives(kill, tr.Leader(harness.Catalog), 0)
	tr.end()
}

func TestEverythingIsKilledAtOnce(t *testing.T) {
	tr := begin(t, 11, redundant())
	for _, wiped := range [][]*harness.Member{nil, tr.Members(harness.Catalog, harness.Shard), nil} {
		tr.servesFor(brief)
		tr.note("kill all, and wipe %d disks", len(wiped))
		tr.KillAll()
		for _, m := range wiped {
			harness.ReplaceDir(t, m.Dir, t.TempDir())
		}
		tr.StartAll()
		tr.AwaitHealthy()
		tr.works()
	}
	tr.end()
}

// A kill seldom falls between two rounds of a search, or between a write and its answer. Connections
// that keep breaking do. With one of everything, no twin can cover for a lost message.
func TestConnectionsKeepBreaking(t *testing.T) {
	shape := minimal(2, 1)
	shape.Shards = 100 // enough that lines are fetched in a round of their own
	tr := begin(t, 13, shape)
	tr.push(spread("steady/r", "steady", 200))
	tr.finds("steady", 200)
	stop := tr.meanwhile(func(ctx context.Context) error {
		page, err := tr.search(ctx, "steady")
		if err == nil && !page.Partial && len(page.Results) != 200 {
			return fmt.Errorf("an answer that isn't partial has %d of 200 results", len(page.Results))
		}
		return nil
	})
	for _, name := range []string{"shard1", "gateway1", "catalog1", "etcd1", harness.StoreName} {
		tr.note("break the connections of %s", name)
		tr.Flake(name, 40)
		time.Sleep(snapshotAge)
		tr.Heal()
		tr.servesFor(0)
	}
	stop()
	tr.end()
}
