package state_test

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

var pushRate = flag.Int("push-rate", 500, "pushes a second in BenchmarkSteady")

const (
	// entryEvery is the leader's pace in a cluster of 200 processes.
	entryEvery = 60 * time.Millisecond
	// pushesInGroup share a bundle and a tree object.
	pushesInGroup = 8
	// A tree has at most mostRuns, and its first holds most files.
	mostRuns = 3
)

// steadyConfig reaches the steady state in a minute.
var steadyConfig = leader.Config{SnapshotAge: 20 * time.Second, ObjectAge: 40 * time.Second, RebuildAfter: time.Minute}

// steady plays unbroken traffic, with checkpoints and collection, on the virtual clock of a year.
type steady struct {
	*year
	popular   *rand.Zipf
	perSecond int
	entries   int
	nextShard uint32
}

func newSteady(t testing.TB, p state.Population, perSecond int, config leader.Config) *steady {
	y := newYear(t, p, 200, config)
	return &steady{year: y, popular: rand.NewZipf(y.rng, 1.1, 50, uint64(p)-1), perSecond: perSecond}
}

// play returns how long each entry took to fold. pin, if not 0, holds the horizons at that epoch.
func (s *steady) play(period time.Duration, pin uint64) (took []time.Duration) {
	for range period / entryEvery {
		if pin != 0 {
			s.leader.Pin(s.now, &wire.PinRequest{Snapshot: pin, Objects: pin})
		}
		commands := slices.Concat(s.groupedPushes(s.perSecond*int(entryEvery)/int(time.Second)), s.upkeep())
		if s.entries%2 == 0 {
			commands = append(commands, s.changesOfAccess()...)
		}
		s.entries++
		took = append(took, s.write(entryEvery, commands...))
	}
	return took
}

// groupedPushes each add a run to a tree, or merge its later runs.
func (s *steady) groupedPushes(count int) (commands []*wire.Command) {
	var trees, bundle string
	taken := map[uint32]bool{}
	s.read(func(v *state.View) {
		for len(commands) < count {
			repo := v.Repos.At(1+uint32(s.popular.Uint64()*2654435761%uint64(s.Population)), v.Meta().Epoch)
			if taken[repo.Id] {
				continue
			}
			taken[repo.Id] = true
			slot := uint32(len(commands) % pushesInGroup)
			if slot == 0 {
				trees, bundle = s.newObject("tree"), s.newObject("bundle")
			}
			commit := state.RandomCommit(s.random, trees, slot)
			commit.Tree[0].ObjectSize = pushesInGroup * commit.Tree[0].Length
			kept := repo.Acknowledged.Tree
			if len(kept) == mostRuns {
				kept = kept[:s.rng.IntN(mostRuns)]
			}
			commit.Tree = slices.Concat(kept, commit.Tree)
			touched := roaring.New()
			for range 14 {
				touched.Add(s.rng.Uint32N(state.PopulationShards))
			}
			commands = append(commands, &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{
				Name: repo.Name, Repo: repo.Id, PushNumber: repo.Acknowledged.Number, Commit: commit,
				Shards: wire.EncodeBitmap(touched), Bundles: []*wire.BundleRef{{Object: bundle}},
			}}})
		}
	})
	return commands
}

// forcePush rewrites 2 million files of 8 KB.
func (s *steady) forcePush() *wire.Command {
	const bundles = 16_000_000_000 / (24 << 20)
	everyShard := roaring.New()
	everyShard.AddRange(0, state.PopulationShards)
	accept := &wire.Accept{Name: "big/monorepo", Commit: state.RandomCommit(s.random, s.newObject("tree"), 0), Shards: wire.EncodeBitmap(everyShard)}
	for len(accept.Bundles) < bundles {
		accept.Bundles = append(accept.Bundles, &wire.BundleRef{Object: s.newObject("bundle")})
	}
	return &wire.Command{Kind: &wire.Command_Accept{Accept: accept}}
}

// upkeep gives each shard a checkpoint every 30 s, and collects once a second.
func (s *steady) upkeep() (commands []*wire.Command) {
	s.read(func(v *state.View) {
		for range 4 {
			commands = append(commands, s.nextCheckpoint(v, s.nextShard))
			s.nextShard = (s.nextShard + 1) % state.PopulationShards
		}
		if s.entries%16 == 0 {
			forget := &wire.ForgetGarbage{Objects: v.Objects.Garbage("", 1000)}
			commands = append(commands, &wire.Command{Kind: &wire.Command_ForgetGarbage{ForgetGarbage: forget}})
		}
	})
	return commands
}

// snapshotsKept returns how far the snapshot horizon trails.
func (s *steady) snapshotsKept() time.Duration {
	meta := s.state.Meta()
	return time.Duration(meta.Epoch-meta.SnapshotHorizon) * entryEvery
}

// floorTrail returns how far the log floor and the release of bundles trail.
func (s *steady) floorTrail() time.Duration {
	meta := s.state.Meta()
	return time.Duration(meta.Epoch-min(meta.LogFloor, meta.BundleHorizon)) * entryEvery
}

func TestUpkeepClearsABacklogAtThreeTimesThePeak(t *testing.T) {
	tier.Integration(t)
	const age = 200 * time.Millisecond
	s := newSteady(t, 1000, 1500, leader.Config{SnapshotAge: age, ObjectAge: age})
	s.elect() // A new leader leaves the horizons alone at first.
	s.play(2*leader.PinRenewal, 0)
	require.Greater(t, s.snapshotsKept(), 2*leader.PinRenewal)
	s.play(5*time.Second, 0)
	require.Less(t, s.snapshotsKept(), 3*age)
	require.Less(t, time.Duration(s.state.Meta().Epoch-s.state.Meta().BundleHorizon)*entryEvery, 3*age)
}

// BenchmarkSteady times entries while all horizons move, and while they catch up after a pin: see docs/performance/catalog.md.
func BenchmarkSteady(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	s := newSteady(b, state.Population(*repoCount), *pushRate, steadyConfig)
	report := func(name string, took []time.Duration) {
		var sum time.Duration
		for _, one := range took {
			sum += one
		}
		slices.Sort(took)
		b.Logf("%s: mean %v, p50 %v, p99 %v, longest %v; snapshots kept for %v, the log for %v", name,
			sum/time.Duration(len(took)), took[len(took)/2], took[len(took)*99/100], took[len(took)-1], s.snapshotsKept(), s.floorTrail())
	}
	s.play(70*time.Second, 0)
	report("steady", s.play(time.Minute, 0))
	report("pinned", s.play(time.Minute, s.state.Meta().SnapshotHorizon))
	report("catching up", s.play(time.Minute, 0))
	accepting := s.write(entryEvery, s.forcePush())
	b.Logf("accepting a force-push: %v", accepting)
	report("after a force-push", s.play(70*time.Second, 0))
}
