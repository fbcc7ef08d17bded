//go:build linux && stress

package faults

import (
	"cmp"
	"flag"
	"testing"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/oracle"
	"github.com/spur-search/spur/test/harness"
)

var (
	randomSeed   = flag.Uint64("seed", 12, "the seed of the random faults")
	randomRounds = flag.Int("rounds", 8, "how many rounds of three random faults to run")
)

// These faults overlap, and may take the whole service down. They may never make it wrong.
func TestRandomOverlappingFaults(t *testing.T) {
	t.Parallel()
	wide := rebuilding(minimal(4, 2))
	wide.Shards = 100 // enough that a search probes a sample of them first
	wide.Members[harness.Catalog], wide.Members[harness.Gateway] = 3, 2
	five := rebuilding(minimal(5, 2))
	five.Members[harness.Catalog], five.Members[harness.Gateway] = 2, 2
	for name, c := range map[string]struct {
		shape harness.Shape
		harsh bool
	}{
		"redundant":          {rebuilding(redundant()), false},
		"one replica":        {rebuilding(minimal(3, 1)), false},
		"disks and store":    {rebuilding(redundant()), true},
		"one replica, disks": {rebuilding(minimal(3, 1)), true},
		"many shards":        {wide, true},
		"five processes":     {five, true},
	} {
		t.Run(name, func(t *testing.T) {
			tr, random := begin(t, *randomSeed, c.shape), oracle.NewGenerator(*randomSeed, 0)
			choices := faults
			if c.harsh {
				choices = append(tr.harshFaults(random), faults...)
			}
			tr.overlapFaults(random, choices)
			tr.end()
		})
	}
}

// overlapFaults plays rounds of three faults at once.
func (tr *trial) overlapFaults(random oracle.Generator, choices []fault) {
	for range *randomRounds {
		var undo []func()
		members := tr.Members()
		for _, i := range random.Perm(len(members))[:3] {
			f := oracle.Pick(random, choices...)
			tr.note("%s %s", f.name, members[i].Name)
			undo = append(undo, f.inject(tr, members[i]))
			time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
		}
		tr.note("undo")
		for _, f := range undo {
			f()
		}
		tr.works()
	}
}

// harshFaults reach disks, the object store and single links. Of etcd's disks only the second
// member's is touched, since losing two may lose data.
func (tr *trial) harshFaults(random oracle.Generator) []fault {
	backups := map[*harness.Member]string{}
	loseDisk := func(from func(m *harness.Member) string) func(*trial, *harness.Member) func() {
		return func(tr *trial, m *harness.Member) func() {
			if m.Dir == "" || m.Role == harness.Etcd && m.Name != "etcd2" {
				return kill.inject(tr, m)
			}
			old := from(m)
			backups[m] = m.Backup()
			return tr.diskFrom("", old).inject(tr, m)
		}
	}
	return []fault{
		{"empty the disk of", loseDisk(func(*harness.Member) string { return tr.TempDir() })},
		{"roll back", loseDisk(func(m *harness.Member) string { return cmp.Or(backups[m], m.Backup()) })},
		{"cut the store off from", func(tr *trial, m *harness.Member) func() {
			tr.Cut(harness.StoreName, m.Name)
			return tr.Heal
		}},
		{"fail the store, and spare", func(tr *trial, _ *harness.Member) func() {
			tr.Store.Down.Store(true)
			return func() { tr.Store.Down.Store(false) }
		}},
		{"break the connections of", func(tr *trial, m *harness.Member) func() {
			tr.Flake(m.Name, 40)
			return tr.Heal
		}},
		{"cut half of the links of", func(tr *trial, m *harness.Member) func() {
			for _, other := range tr.Members() {
				if random.OneIn(2) {
					tr.Cut(m.Name, other.Name)
				}
			}
			return tr.Heal
		}},
	}
}
