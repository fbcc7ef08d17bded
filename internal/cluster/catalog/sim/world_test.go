package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

const (
	cluster = "sim"
	shards  = 3

	snapshotAge  = 6 * time.Second
	objectAge    = 12 * time.Second
	rebuildAfter = 9 * time.Second
)

// world is a whole cluster. Nothing in it moves until a test calls a method.
type world struct {
	t   *testing.T
	now time.Time

	format  uint32
	disk    vfs.FS
	state   *state.State
	leader  *leader.Leader
	entries []log.Entry
	// queued holds the commands for the next entry, and results those of all entries.
	queued  []*wire.Command
	results map[string]*wire.Result
	serial  int

	objects map[string]any
	nodes   []*node
	// gatewaysAway keeps the log from every node, and their reports from the leader.
	gatewaysAway bool
	// tellsOccupied has each push say which shards its repository is on.
	tellsOccupied bool
	// commits holds the files of each commit ever sent, by its id.
	commits map[string]files
}

// files maps a path to a blob. A blob lives on the shard of its number modulo shards.
type files map[string]int

func newWorld(t *testing.T, nodes int, replicas uint32) *world {
	return newWorldIn(t, state.Format, nodes, replicas)
}

func newWorldIn(t *testing.T, format uint32, nodes int, replicas uint32) *world {
	w := foundWorld(t, format, nodes, &wire.Cluster{Id: cluster, Shards: shards, Replicas: replicas})
	for i := range nodes {
		w.nodes = append(w.nodes, &node{world: w, name: fmt.Sprint("n", i), replicas: map[uint32]*replica{}})
	}
	w.settle(4)
	return w
}

// foundWorld returns a catalog with one entry, which waits for this many nodes.
func foundWorld(t *testing.T, format uint32, nodes int, shape *wire.Cluster) *world {
	w := &world{
		t: t, format: format, now: time.Unix(1e9, 0), disk: vfs.NewMem(), results: map[string]*wire.Result{},
		objects: map[string]any{}, commits: map[string]files{"": {}},
	}
	w.leader = leader.New(leader.Config{MinNodes: nodes, SnapshotAge: snapshotAge, ObjectAge: objectAge, RebuildAfter: rebuildAfter})
	w.open()
	t.Cleanup(func() { require.NoError(t, w.state.Close()) })
	w.append(&wire.Batch{Cluster: shape})
	return w
}

func (w *world) open() {
	var err error
	w.state, err = state.Open(w.disk, "db")
	require.NoError(w.t, err)
	w.leader.TakeOffice(w.now)
}

// restartCatalog loses all that the leader keeps in memory, and with wipe its disk too.
func (w *world) restartCatalog(wipe bool) {
	require.NoError(w.t, w.state.Close())
	if wipe {
		w.disk = vfs.NewMem()
	}
	w.open()
	for _, entry := range w.entries[w.meta().Epoch:] {
		results, err := w.state.Apply(entry, sameClock)
		require.NoError(w.t, err)
		for id, result := range results {
			require.Equal(w.t, w.results[id].String(), result.String(), "a replay judged a command differently")
		}
	}
}

func sameClock(stamp time.Time) time.Time { return stamp }

func (w *world) meta() *wire.Meta { return w.state.Meta() }

func read[T any](w *world, f func(*state.View) T) (value T) {
	require.NoError(w.t, w.state.Read(func(v *state.View) error { value = f(v); return nil }))
	return value
}

func (w *world) status() *wire.ClusterStatus {
	return read(w, func(v *state.View) *wire.ClusterStatus { return w.leader.Status(w.now, v) })
}

func (w *world) append(batch *wire.Batch) {
	batch.Format, batch.Leader, batch.TimeMs = w.format, "leader", w.now.UnixMilli()
	payload, err := batch.MarshalVT()
	require.NoError(w.t, err)
	require.NoError(w.t, log.CheckAppend(payload, nil))
	entry := w.state.Position().Next(payload)
	w.entries = append(w.entries, entry)
	results, err := w.state.Apply(entry, sameClock)
	require.NoError(w.t, err)
	maps.Copy(w.results, results)
	w.leader.Observe(w.now, w.meta())
}

// write has the leader append one entry.
func (w *world) write() {
	batch := read(w, func(v *state.View) *wire.Batch { batch, _ := w.leader.Decide(w.now, v); return batch })
	w.leader.MoveHorizons(w.now, batch)
	batch.Commands, w.queued = w.queued, nil
	w.append(batch)
}

func (w *world) id() string {
	w.serial++
	return fmt.Sprint(w.serial)
}

func (w *world) send(cmd *wire.Command) {
	if cmd.Id == nil {
		cmd.Id = []byte(w.id())
	}
	w.queued = append(w.queued, cmd)
}

// run sends a command, and returns the code of its refusal, or "".
func (w *world) run(cmd *wire.Command) string {
	w.send(cmd)
	w.write()
	return w.results[string(cmd.Id)].GetRefusal().GetCode()
}

// settle lets every running part work, for some steps of half a second.
func (w *world) settle(steps int) {
	for range steps {
		w.now = w.now.Add(time.Second / 2)
		if w.gatewaysAway {
			w.write()
			continue
		}
		w.leader.Feeders(w.now, "gateway")
		for _, n := range w.nodes {
			n.work()
		}
		w.write()
	}
}

// age lets both horizons and the log's floor pass all that has happened, and collects.
func (w *world) age() {
	for range 4 {
		for shard := range w.meta().Cluster.Live().All() {
			for _, n := range w.nodes {
				if cmd := n.checkpoint(shard); cmd != nil {
					w.send(cmd)
					break
				}
			}
		}
		w.now = w.now.Add(objectAge / 2)
		w.settle(3)
	}
	w.collect()
}

func (w *world) put(kind string, begun uint64, content any) string {
	// The name's random end is replaced, so that a seed repeats exactly.
	name, id := objstore.NewName(cluster, kind, begun), w.id()
	end := strings.LastIndex(name, ".") + 1
	name = name[:end] + strings.Repeat("0", len(name)-end-len(id)) + id
	w.objects[name] = content
	return name
}

// get fails the test if an object that something needs has been collected.
func (w *world) get(name string) any {
	content, ok := w.objects[name]
	require.True(w.t, ok, "object %s was collected while it was needed", name)
	return content
}

func (w *world) collect() {
	for _, name := range slices.Sorted(maps.Keys(w.objects)) {
		if read(w, func(v *state.View) bool { return v.Objects.Collectable(name) }) {
			delete(w.objects, name)
		}
	}
}

func deleteRepo(name string) *wire.Command {
	return &wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: name}}}
}

func setReaders(name string, principals ...string) *wire.Command {
	return &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: name, Create: true, Readers: &wire.Readers{Principals: principals}}}}
}

func (w *world) layout() *wire.Map {
	return read(w, func(v *state.View) *wire.Map { return v.Placement.Map() })
}
