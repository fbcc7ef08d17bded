package state_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

var pushesADay = flag.Int("pushes-a-day", 1000, "pushes in each day of BenchmarkYear")

const day = 24 * time.Hour

// The defaults of spur catalog.
var yearConfig = leader.Config{SnapshotAge: 6 * time.Minute, ObjectAge: 2 * time.Hour, RebuildAfter: 10 * time.Minute}

// year runs the real state and leader on a virtual clock. A day is a burst of traffic at the
// peak's rates, the loss of some machines, a checkpoint of each shard, and a collection.
// Shard processes are never behind, and the store is a set of names.
type year struct {
	state.Population
	t      testing.TB
	state  *state.State
	leader *leader.Leader
	name   string
	now    time.Time
	random *rand.ChaCha8
	rng    *rand.Rand
	serial int
	// written is the time of the last entry.
	written time.Time

	machines []string
	// objects holds the names that were made in the year and not yet deleted.
	objects map[string]bool
	// files holds the shard of each file, for the repositories that have been pushed to.
	files map[uint32][]uint32
	// passing holds the repositories, each of an owner of its own, that will be deleted tomorrow.
	passing []string
	// largestEntry and slowestEntry are the worst since the last census, and folding the time of pushes pushes.
	largestEntry, pushes  int
	slowestEntry, folding time.Duration
}

func newYear(t testing.TB, p state.Population, machines int, config leader.Config) *year {
	dir := filepath.Join(t.TempDir(), "db")
	s, err := state.Open(vfs.Default, dir)
	require.NoError(t, err)
	random := rand.NewChaCha8([32]byte{})
	y := &year{Population: p, t: t, state: s, now: time.Unix(1e9, 0), random: random, rng: rand.New(random), objects: map[string]bool{}}
	y.files = map[uint32][]uint32{}
	config.MinNodes = machines
	y.leader = leader.New(config)
	y.elect()
	y.append(&wire.Batch{Cluster: &wire.Cluster{Id: "full", Shards: state.PopulationShards, Replicas: 2}})
	require.NoError(t, p.Fill(s, filepath.Dir(dir)))
	y.state, err = state.Open(vfs.Default, dir)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, y.state.Close()) })
	for range machines {
		y.machines = append(y.machines, y.newName("machine-"))
	}
	y.idle(5, time.Second)
	return y
}

// cpuTime is that of the simulation's own thread, so other load and Pebble's compactions don't count.
func (y *year) cpuTime() time.Duration {
	var spent unix.Timespec
	require.NoError(y.t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &spent))
	return time.Duration(spent.Nano())
}

func (y *year) newName(prefix string) string {
	y.serial++
	return fmt.Sprintf("%s%016d", prefix, y.serial)
}

func (y *year) newObject(kind string) string {
	name := y.newName(fmt.Sprintf("full.%s.%d.", kind, y.state.Meta().Epoch))
	y.objects[name] = true
	return name
}

func (y *year) elect() {
	y.name = y.newName("catalog#")
	y.leader.TakeOffice(y.now)
}

func (y *year) read(f func(*state.View)) {
	require.NoError(y.t, y.state.Read(func(v *state.View) error { f(v); return nil }))
}

// append returns how long the entry took to fold.
func (y *year) append(batch *wire.Batch) time.Duration {
	batch.Format, batch.Leader, batch.TimeMs = state.Format, y.name, y.now.UnixMilli()
	batch.ElapsedUs, y.written = uint64(y.now.Sub(cmp.Or(y.written, y.now)).Microseconds()), y.now
	payload, err := batch.MarshalVT()
	require.NoError(y.t, err)
	require.NoError(y.t, log.CheckAppend(payload, nil))
	began := y.cpuTime()
	results, err := y.state.Apply(y.state.Position().Next(payload), func(stamp time.Time) time.Time { return stamp })
	took := y.cpuTime() - began
	require.NoError(y.t, err)
	for _, result := range results {
		require.Nil(y.t, result.Refusal)
	}
	y.largestEntry, y.slowestEntry = max(y.largestEntry, len(payload)), max(y.slowestEntry, took)
	y.leader.Observe(y.now, y.state.Meta())
	return took
}

// write lets time pass, has each machine report, and appends the leader's next entry.
func (y *year) write(after time.Duration, commands ...*wire.Command) time.Duration {
	y.now = y.now.Add(after)
	// A gateway calls all the while. Of a long rest, only the end matters.
	for ago := min(after, yearConfig.RebuildAfter).Truncate(time.Second); ago >= 0; ago -= time.Second {
		y.leader.Feeders(y.now.Add(-ago), "gateway")
	}
	var batch *wire.Batch
	y.read(func(v *state.View) {
		replicas, head := map[string][]*wire.ReplicaReport{}, v.Meta().Epoch
		for _, p := range v.Placement.Map().Placements {
			for _, name := range p.Nodes {
				replicas[name] = append(replicas[name], &wire.ReplicaReport{Shard: p.Shard, Received: head, Applied: head})
			}
		}
		for _, name := range y.machines {
			y.leader.Report(y.now, &wire.NodeReport{Node: &wire.Node{Name: name, Machine: name}, Replicas: replicas[name]})
		}
		batch, _ = y.leader.Decide(y.now, v)
	})
	y.leader.MoveHorizons(y.now, batch)
	for _, cmd := range commands {
		cmd.Id = []byte(y.newName(""))
	}
	batch.Commands = commands
	return y.append(batch)
}

func (y *year) idle(entries int, apart time.Duration) {
	for range entries {
		y.write(apart)
	}
}

func (y *year) writeAll(commands []*wire.Command) {
	for some := range slices.Chunk(commands, 1000) {
		y.write(100*time.Millisecond, some...)
	}
}

// live plays one day.
func (y *year) live(number, pushes int) {
	end := y.now.Add(day)
	if number%7 == 0 {
		y.elect()
	}
	y.replaceOwners(pushes / 50)
	// An entry at peak has 50 pushes, 2 changes of access and a new token.
	for range pushes / 50 {
		commands := y.somePushes(50)
		y.pushes += len(commands)
		y.folding += y.write(100*time.Millisecond, append(commands, y.changesOfAccess()...)...)
	}
	y.idle(2, time.Second)
	y.repack()
	y.checkpoint()
	// Over a year, each machine is replaced once.
	for range (len(y.machines) + 364) / 365 {
		y.machines[y.rng.IntN(len(y.machines))] = y.newName("machine-")
	}
	y.idle(2, yearConfig.RebuildAfter)
	y.idle(4, time.Second)
	y.write(end.Sub(y.now))
	y.settle()
	y.collect()
}

// settle lets the horizons, which move in steps, pass what is old enough.
func (y *year) settle() {
	for last := (&wire.Meta{}); ; y.write(time.Second) {
		meta := y.state.Meta()
		if meta.SnapshotHorizon == last.SnapshotHorizon && meta.LogFloor == last.LogFloor && meta.BundleHorizon == last.BundleHorizon {
			return
		}
		last = meta
	}
}

func (y *year) anyRepo() uint32 { return 1 + y.rng.Uint32N(uint32(y.Population)) }

// somePushes share one tree object. Each replaces its repository's whole tree, and has a bundle of its own.
func (y *year) somePushes(count int) (commands []*wire.Command) {
	trees, taken := y.newObject("tree"), map[uint32]bool{}
	y.read(func(v *state.View) {
		for slot := range uint32(count) {
			repo := v.Repos.At(y.anyRepo(), v.Meta().Epoch)
			if taken[repo.Id] {
				continue
			}
			taken[repo.Id] = true
			touched, occupied := y.changeFiles(repo)
			commands = append(commands, &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{
				Name: repo.Name, Repo: repo.Id, PushNumber: repo.Acknowledged.Number, Commit: state.RandomCommit(y.random, trees, slot),
				Shards: wire.EncodeBitmap(touched), Occupied: occupied, Bundles: []*wire.BundleRef{{Object: y.newObject("bundle")}},
			}}})
		}
	})
	return commands
}

// changeFiles gives 7 of a repository's files new content. It returns the shards that this touches, and what a
// gateway would send as Accept.occupied. A gateway is sure to read the whole tree only up to 500 files.
func (y *year) changeFiles(repo *wire.Repo) (touched *roaring.Bitmap, occupied []byte) {
	files, layout := y.files[repo.Id], sharding.Even(state.PopulationShards)
	if files == nil {
		files = append(repos.ShardsOf(repo).In(layout.Span).ToArray(), 0)
		y.files[repo.Id] = files
	}
	before := roaring.BitmapOf(files...)
	touched = roaring.New()
	for _, i := range y.rng.Perm(len(files))[:min(7, len(files))] {
		touched.Add(files[i])
		files[i] = y.rng.Uint32N(state.PopulationShards)
		touched.Add(files[i])
	}
	if len(files) > 500 {
		return touched, nil
	}
	return touched, repos.FewerShards(repo, layout, roaring.Or(before, touched))
}

// changesOfAccess gives a private repository a reader whom it never had, replaces a team's members, and adds a token that lasts a day.
func (y *year) changesOfAccess() []*wire.Command {
	user := func() string { return state.UserName(y.rng.Uint32N(y.Users())) }
	readers := &wire.Readers{Principals: []string{"user:" + user(), y.newName("user:guest-")}}
	return []*wire.Command{
		{Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: y.RepoName(y.PrivateRepo(y.rng)), Readers: readers}}},
		{Kind: &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: state.TeamName(y.rng.Uint32N(y.Teams())), Members: []string{user(), user(), y.newName("guest-")}}}},
		{Kind: &wire.Command_AddToken{AddToken: &wire.AddToken{Hash: []byte(y.newName("token")), User: user(), ExpiresMs: y.now.Add(day).UnixMilli()}}},
	}
}

func (y *year) replaceOwners(count int) {
	var commands []*wire.Command
	for _, name := range y.passing {
		commands = append(commands, &wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: name}}})
	}
	y.passing = nil
	for i := range count {
		name := y.newName("passing-") + "/repo"
		y.passing = append(y.passing, name)
		commands = append(commands, &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: name, Create: true, Public: new(i%3 > 0)}}})
	}
	y.writeAll(commands)
}

// repack moves the live runs of sparse objects, as the leader's job of that name does.
func (y *year) repack() {
	var commands []*wire.Command
	var pack string
	y.read(func(v *state.View) {
		for object, holders := v.Objects.Sparse(""); object != ""; object, holders = v.Objects.Sparse(object) {
			for _, id := range holders {
				commit := v.Repos.At(id, v.Meta().Epoch).GetIndexed()
				if commit.Tree[0].Object != object {
					continue
				}
				slot := uint32(len(commands))
				if slot%50 == 0 {
					pack = y.newObject("tree")
				}
				move := &wire.MoveTree{Repo: id, PushNumber: commit.Number, Tree: state.RandomCommit(y.random, pack, slot).Tree}
				commands = append(commands, &wire.Command{Kind: &wire.Command_MoveTree{MoveTree: move}})
			}
		}
	})
	y.writeAll(commands)
}

func (y *year) checkpoint() {
	var commands []*wire.Command
	y.read(func(v *state.View) {
		for shard := range uint32(state.PopulationShards) {
			commands = append(commands, y.nextCheckpoint(v, shard))
		}
	})
	y.writeAll(commands)
}

// nextCheckpoint gives a shard a new manifest, and one time in four a new segment.
func (y *year) nextCheckpoint(v *state.View, shard uint32) *wire.Command {
	file := func(name string) *wire.CheckpointFile {
		return &wire.CheckpointFile{Name: name, Parts: []string{y.newObject("part1")}}
	}
	var parent *wire.Checkpoint
	if kept := v.Checkpoints.Of(&shard); len(kept) > 0 {
		parent = kept[0]
	}
	c := &wire.Checkpoint{Id: y.newName(""), Parent: parent.GetId(), Epoch: v.Meta().Epoch}
	if parent == nil || y.rng.IntN(4) == 0 {
		c.Files = append(c.Files, file("segment"), file("manifest"))
	} else {
		c.Files = append(c.Files, parent.Files[0], file("manifest"))
	}
	commit := &wire.CommitCheckpoint{Shard: &shard, Checkpoint: c.Since(parent)}
	return &wire.Command{Kind: &wire.Command_CommitCheckpoint{CommitCheckpoint: commit}}
}

// collect never lists the store, so an object that the list of garbage misses stays for good.
func (y *year) collect() {
	var commands []*wire.Command
	y.read(func(v *state.View) {
		for names := v.Objects.Garbage("", 1000); len(names) > 0; names = v.Objects.Garbage(names[len(names)-1], 1000) {
			for _, name := range names {
				require.True(y.t, v.Objects.Collectable(name))
				delete(y.objects, name)
			}
			commands = append(commands, &wire.Command{Kind: &wire.Command_ForgetGarbage{ForgetGarbage: &wire.ForgetGarbage{Objects: names}}})
		}
	})
	for _, cmd := range commands {
		y.write(100*time.Millisecond, cmd)
	}
}

// census returns the size of everything that might grow, and what searches and pushes have cost lately.
func (y *year) census() map[string]float64 {
	figures := map[string]float64{
		"new objects": float64(len(y.objects)), "largest entry, bytes": float64(y.largestEntry),
		"slowest entry, ms": y.slowestEntry.Seconds() * 1e3, "fold for each push, µs": y.folding.Seconds() * 1e6 / float64(y.pushes),
	}
	y.largestEntry, y.slowestEntry, y.folding, y.pushes = 0, 0, 0, 0
	const searches = 2000
	y.read(func(v *state.View) {
		began := y.cpuTime()
		for range searches {
			text := "needle repo:" + y.RepoName(y.anyRepo())
			q, err := query.Parse(text)
			require.NoError(y.t, err)
			who := &wire.Credentials{TokenHash: state.TokenHash(y.rng.Uint32N(y.Users()))}
			resp, err := v.Search.Begin(&wire.BeginRequest{Credentials: who, Query: text}, q, y.now)
			require.NoError(y.t, err)
			figures["shards for a repo: search"] += float64(len(resp.Shards)) / searches
		}
		figures["begin a search, µs"] = (y.cpuTime() - began).Seconds() * 1e6 / searches
		for table, rows := range v.CountRows() {
			figures["table "+string(table)] = float64(rows)
		}
		meta := v.Meta()
		figures["last list id"], figures["last owner id"], figures["last repo id"] = float64(meta.LastList), float64(meta.LastOwner), float64(meta.LastRepo)
	})
	return figures
}

// run returns a census for the end of each of some periods.
func (y *year) run(periods, days, pushes int) (censuses []map[string]float64) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for period := range periods {
		for number := range days {
			y.live(period*days+number, pushes)
		}
		censuses = append(censuses, y.census())
	}
	return censuses
}

// BenchmarkYear prints a census for each fifth of a year: see docs/performance/age.md.
func BenchmarkYear(b *testing.B) {
	censuses := newYear(b, state.Population(*repoCount), 1000, yearConfig).run(5, 73, *pushesADay)
	for _, name := range slices.Sorted(maps.Keys(censuses[len(censuses)-1])) {
		line := name
		for _, census := range censuses {
			line += fmt.Sprintf(" %.0f", census[name])
		}
		fmt.Println(line)
	}
}

func TestNothingGrowsWithAge(t *testing.T) {
	tier.Integration(t)
	censuses := newYear(t, 200, 100, yearConfig).run(2, 8, 1000)
	young, old := censuses[0], censuses[1]
	// Ids of repositories and owners aren't reused, and each leader leaves one row.
	grows := []string{"last repo id", "last owner id", "table Y"}
	timings := []string{"slowest entry, ms", "fold for each push, µs", "begin a search, µs"}
	for name, size := range old {
		if !slices.Contains(grows, name) && !slices.Contains(timings, name) {
			require.LessOrEqual(t, size, 1.15*young[name]+20, name)
		}
	}
}
