package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

var names = []string{"o/a", "o/b", "o/c"}

// TestSchedules runs one random history for each seed. Repeat one with -run 'TestSchedules/.*/^SEED$'.
func TestSchedules(t *testing.T) {
	tier.Integration(t)
	const groups = 50
	seeds := 200
	if tier.Stress() {
		seeds = 10_000
	}
	for group := range groups {
		t.Run(fmt.Sprint("group", group), func(t *testing.T) {
			t.Parallel()
			for seed := group; seed < seeds; seed += groups {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					s := newSchedule(t, uint64(seed))
					s.play()
					s.finish()
				})
			}
		})
	}
}

type schedule struct {
	*world
	rng *rand.Rand
	// names are those that it writes to.
	names []string
	// steps is how many it plays, and blobs how many different ones its pushes have.
	steps, blobs int
	// held are commands that a paused sender has yet to send, or will send again.
	held, sent []*wire.Command
	// snapshots were all once visible, and old is a disk that a node once had.
	snapshots []snapshot
	old       map[*node]map[uint32]*replica
	// shown is the newest push of each repository that a first page has shown.
	shown map[incarnation]uint64
}

// incarnation tells the refs that have had one id apart.
type incarnation struct {
	id      uint32
	version uint64
}

func incarnationOf(repo *wire.Repo) incarnation {
	if repo.GetParent() == 0 {
		return incarnation{id: repo.GetId()}
	}
	return incarnation{repo.Id, repo.Version}
}

type snapshot struct {
	epoch uint64
	at    time.Time
}

func newSchedule(t *testing.T, seed uint64) *schedule {
	rng := rand.New(rand.NewPCG(seed, 0))
	return &schedule{world: newWorld(t, 2+rng.IntN(3), 1+rng.Uint32N(2)), rng: rng, names: names, steps: 120, blobs: 6,
		old: map[*node]map[uint32]*replica{}, shown: map[incarnation]uint64{}}
}

func pick[T any](s *schedule, from []T) T { return from[s.rng.IntN(len(from))] }

func (s *schedule) play() {
	for range s.steps {
		switch n := s.rng.IntN(100); {
		case n < 25:
			s.now = s.now.Add(pick(s, []time.Duration{100, 300, 300, 1000, 2500}) * time.Millisecond)
			s.write()
		case n < 50:
			for _, n := range s.nodes {
				if s.rng.IntN(4) > 0 {
					n.work()
				}
			}
		case n < 75:
			s.request()
		case n < 85:
			s.fault()
		case n < 90:
			s.collect()
		default:
			s.look()
		}
	}
}

func (s *schedule) request() {
	var cmd *wire.Command
	switch n := s.rng.IntN(20); {
	case n < 9:
		want := files{}
		for range s.rng.IntN(4) {
			want[pick(s, []string{"x", "y", "z"})] = s.rng.IntN(s.blobs)
		}
		cmd = s.prepare(pick(s, s.names), want)
	case n < 14:
		live := s.meta().Cluster.Live().List()
		cmd = pick(s, s.nodes).checkpoint(live[s.rng.Uint32N(uint32(len(live)))])
	case n < 15:
		cmd = deleteRepo(pick(s, s.names))
	case n < 16:
		cmd = setReaders(pick(s, names), fmt.Sprint("user:", s.rng.IntN(2)))
	case len(s.held) > 0:
		s.deliver(pick(s, s.held))
	}
	if cmd != nil && s.rng.IntN(3) == 0 {
		s.held = append(s.held, cmd)
	} else if cmd != nil {
		s.deliver(cmd)
	}
}

func (s *schedule) deliver(cmd *wire.Command) {
	// A client gives up on a command long before its result is forgotten.
	if first := s.results[string(cmd.Id)]; first == nil || first.Epoch > s.meta().SnapshotHorizon {
		s.send(cmd)
		s.sent = append(s.sent, cmd)
	}
}

func (s *schedule) fault() {
	n := pick(s, s.nodes)
	switch s.rng.IntN(9) {
	case 0:
		n.paused = true
	case 1, 2:
		n.paused, n.stuck = false, nil
	case 3:
		repo := 1 + s.rng.Uint32N(3)
		n.stuck = func(p *wire.Push) bool { return p.Repo == repo }
	case 4:
		n.replicas = map[uint32]*replica{}
	case 5:
		s.old[n] = map[uint32]*replica{}
		for shard, r := range n.replicas {
			s.old[n][shard] = r.saved()
		}
	case 6:
		for shard, r := range s.old[n] {
			n.replicas[shard] = r.saved()
		}
	case 7:
		s.leader.TakeOffice(s.now)
	case 8:
		if s.rng.IntN(4) == 0 {
			s.restartCatalog(s.rng.IntN(2) == 0)
		}
	}
}

// look searches now, and at an older snapshot.
func (s *schedule) look() {
	s.search(0)
	lag := read(s.world, func(v *state.View) *wire.Lag { return v.Search.Lag(s.now) })
	for _, name := range s.names {
		repo := s.repo(name).Repo
		require.GreaterOrEqual(s.t, repo.GetIndexed().GetNumber(), s.shown[incarnationOf(repo)], "a watermark went back")
		s.shown[incarnationOf(repo)] = repo.GetIndexed().GetNumber()
		if next := s.accepted(repo, repo.GetIndexed().GetNumber()+1); next != nil && s.now.Sub(s.timeOf(next.Epoch)) > 10*time.Second {
			require.True(s.t, slices.ContainsFunc(lag.Behind, func(b *wire.Behind) bool { return b.Repo == name }), "the lag of %s is unreported", name)
		}
	}
	s.snapshots = append(s.snapshots, snapshot{s.meta().Visible, s.now})
	if old := pick(s, s.snapshots); old.epoch >= s.meta().SnapshotHorizon {
		s.search(old.epoch)
	} else {
		require.GreaterOrEqual(s.t, s.now.Sub(old.at), snapshotAge, "a snapshot expired early")
	}
}

func (s *schedule) timeOf(epoch uint64) time.Time {
	batch := &wire.Batch{}
	require.NoError(s.t, batch.UnmarshalVT(s.entries[epoch-1].Payload))
	return time.UnixMilli(batch.TimeMs)
}

// accepted returns the result that acknowledged a repository's push of this number, if there is one.
func (s *schedule) accepted(repo *wire.Repo, number uint64) *wire.Result {
	for _, cmd := range s.sent {
		if r := s.results[string(cmd.Id)]; r.GetRepo() == repo.GetId() && r.GetPushNumber() == number && !repos.IsRefMadeAfter(repo, r.Epoch) {
			return r
		}
	}
	return nil
}

// finish heals all faults. Every acknowledged push must then show, and once the
// repositories are deleted nothing of them may remain.
func (s *schedule) finish() {
	for _, n := range s.nodes {
		n.paused, n.stuck = false, nil
	}
	s.settle(6)
	commits, missing := s.search(0)
	require.Zero(s.t, missing)
	for name, commit := range commits {
		require.Nil(s.t, s.accepted(s.repo(name).Repo, commit.GetNumber()+1), "an acknowledged push to %s was lost", name)
		s.send(deleteRepo(name))
	}
	for _, p := range read(s.world, func(v *state.View) *wire.Map { return v.Placement.Map() }).Placements {
		require.Len(s.t, slices.Compact(slices.Sorted(slices.Values(p.Nodes))), len(p.Nodes), "two replicas share a machine")
		require.GreaterOrEqual(s.t, len(p.Nodes), int(s.meta().Cluster.Replicas))
	}
	s.settle(2)
	s.age()
	for name := range s.objects {
		require.True(s.t, strings.Contains(name, ".part."), "%s is left over", name)
	}
	for _, n := range s.nodes {
		for _, r := range n.replicas {
			require.Empty(s.t, r.content)
		}
	}
}
