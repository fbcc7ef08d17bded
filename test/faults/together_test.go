//go:build linux && stress

package faults

import (
	"testing"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/oracle"
	"github.com/spur-search/spur/test/harness"
)

// blow is a fault of several members at once. It returns what undoes it.
type blow func(*trial, oracle.Generator) (undo func())

// Three members drawn at random are seldom all gateways, or one side of a partition. These faults are.
func TestRandomFaultsOfSeveralMembersTogether(t *testing.T) {
	t.Parallel()
	feeding := minimal(4, 2)
	feeding.Shards = 100 // enough that a search probes a sample of them first
	feeding.Members[harness.Catalog], feeding.Members[harness.Gateway] = 2, 3
	threeOfEach := redundant()
	threeOfEach.Members[harness.Catalog], threeOfEach.Members[harness.Gateway] = 3, 3
	paging := rebuilding(minimal(5, 2))
	paging.Shards = 130
	paging.Members[harness.Gateway] = 2
	for name, c := range map[string]struct {
		shape harness.Shape
		blows []blow
	}{
		"gateways": {feeding, []blow{
			strike(3, harness.Gateway), strike(2, harness.Gateway), partition,
			cutLinks(harness.Gateway, harness.Shard), cutLinks(harness.Gateway, harness.Catalog),
		}},
		"etcd and catalogs": {threeOfEach, []blow{
			strike(2, harness.Etcd), strike(2, harness.Catalog), strike(4, harness.Etcd, harness.Catalog), partition, partition,
			cutLinks(harness.Catalog, harness.Etcd), cutLinks(harness.Etcd, harness.Etcd), loseDisksOfTheLog(),
		}},
		"shards": {paging, []blow{
			strike(1, harness.Shard), strike(2, harness.Shard), cutLinks(harness.Gateway, harness.Shard), troubleShardsLinks,
		}},
	} {
		t.Run(name, func(t *testing.T) {
			tr, random := begin(t, *randomSeed, c.shape), oracle.NewGenerator(*randomSeed, 0)
			stopPaging := tr.keepPaging(oracle.NewGenerator(*randomSeed, 1))
			stopRevoking := tr.keepRevoking()
			for range *randomRounds {
				undo := oracle.Pick(random, c.blows...)(tr, random)
				time.Sleep(time.Duration(random.Int64N(int64(2 * brief))))
				tr.note("undo")
				undo()
				tr.works()
			}
			stopPaging()
			stopRevoking()
			tr.end()
		})
	}
}

// strike gives each of so many members of these roles a fault.
func strike(count int, roles ...string) blow {
	return func(tr *trial, random oracle.Generator) func() {
		members := tr.Members(roles...)
		var undo []func()
		for _, i := range random.Perm(len(members))[:count] {
			f := oracle.Pick(random, kill, kill, kill, pause, pause, cutOff, deafen, mute)
			tr.note("%s %s", f.name, members[i].Name)
			undo = append(undo, f.inject(tr, members[i]))
		}
		return func() {
			for _, f := range undo {
				f()
			}
		}
	}
}

// partition leaves the leading catalog with the first member of each other role, and cuts them off from the rest.
func partition(tr *trial, _ oracle.Generator) func() {
	side := map[*harness.Member]bool{tr.Leader(harness.Catalog): true}
	for _, role := range []string{harness.Etcd, harness.Gateway, harness.Shard} {
		side[first(role)(tr)] = true
	}
	tr.note("partition the leading catalog's side")
	for inside := range side {
		for _, other := range tr.Members() {
			if !side[other] {
				tr.Cut(inside.Name, other.Name)
				tr.Cut(other.Name, inside.Name)
			}
		}
	}
	time.Sleep(brief) // The other side elects its leaders, and takes writes again.
	return tr.Heal
}

// cutLinks cuts most of the links between two roles, each in one way.
func cutLinks(one, other string) blow {
	return func(tr *trial, random oracle.Generator) func() {
		tr.note("cut links one way between %s and %s", one, other)
		for _, a := range tr.Members(one) {
			for _, b := range tr.Members(other) {
				switch random.IntN(6) {
				case 0:
					tr.Cut(a.Name, b.Name)
				case 1:
					tr.Cut(b.Name, a.Name)
				case 2:
					tr.BlockCalls(a.Name, b.Name)
				case 3:
					tr.BlockCalls(b.Name, a.Name)
				}
			}
		}
		return tr.Heal
	}
}

// troubleShardsLinks makes rounds fail half way, and hedges race the calls that they stand in for.
func troubleShardsLinks(tr *trial, random oracle.Generator) func() {
	tr.note("break or delay the connections of each shard process")
	for _, m := range tr.Members(harness.Shard) {
		if random.OneIn(2) {
			tr.Flake(m.Name, 15)
		} else {
			tr.Delay(m.Name, time.Duration(random.IntN(150))*time.Millisecond)
		}
	}
	return tr.Heal
}

// loseDisksOfTheLog gives one etcd member and one catalog an empty or an old disk, while another member is paused.
func loseDisksOfTheLog() blow {
	backups := map[*harness.Member]string{}
	return func(tr *trial, random oracle.Generator) func() {
		tr.AwaitHealthy() // The member that lost its disk last must vote again.
		etcd := tr.Members(harness.Etcd)
		order := random.Perm(len(etcd))
		sleeper := etcd[order[0]]
		tr.note("pause %s", sleeper.Name)
		sleeper.Pause()
		time.Sleep(brief / 2) // It falls behind.
		for _, m := range []*harness.Member{etcd[order[1]], oracle.Pick(random, tr.Members(harness.Catalog)...)} {
			old := backups[m]
			backups[m] = m.Backup()
			if old == "" || random.OneIn(3) {
				old = tr.TempDir()
			}
			tr.note("empty or roll back the disk of %s", m.Name)
			tr.diskFrom("", old).inject(tr, m)
		}
		return sleeper.Resume
	}
}
