package sim

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

var admin = &wire.Credentials{Admin: true}

type op struct {
	path    string
	blob    int
	remove  bool
	content bool
}

// idOf puts a blob on the root of its number modulo shards, and spreads those of one root evenly over its descendants.
func idOf(number int) (id blob.ID) {
	within := uint64(bits.Reverse32(uint32(number/shards))) + shards
	binary.BigEndian.PutUint32(id[16:], uint32((uint64(number%shards)<<32+within)/shards))
	return id
}

func (w *world) holds(shard uint32, number int) bool {
	return w.meta().Cluster.Live().RangeOf(shard).Holds(idOf(number))
}

func (w *world) repo(name string) *wire.GetRepoResponse {
	return read(w, func(v *state.View) *wire.GetRepoResponse {
		resp, err := v.Search.GetRepo(&wire.GetRepoRequest{Credentials: admin, Name: name}, w.now)
		require.NoError(w.t, err)
		return resp
	})
}

func (w *world) tree(commit *wire.Commit) files {
	if commit == nil {
		return files{}
	}
	return w.get(commit.Tree[0].Object).(files)
}

// prepare does all that a gateway does for a full push, short of sending its
// command. It uploads only the blobs that no shard says it has.
func (w *world) prepare(name string, want files) *wire.Command {
	before := w.repo(name)
	had := w.tree(before.Repo.GetAcknowledged())
	accept := &wire.Accept{Name: name, Repo: before.Repo.GetId(), PushNumber: before.Repo.GetAcknowledged().GetNumber()}
	if before.Parent != nil {
		accept.Parent, accept.RefVersion = before.Parent.Id, before.Repo.GetVersion()
	}
	var ops []op
	touched := roaring.New()
	for _, path := range slices.Sorted(maps.Keys(had)) {
		if blob, kept := want[path]; !kept || blob != had[path] {
			ops = append(ops, op{path: path, blob: had[path], remove: true})
		}
	}
	for _, path := range slices.Sorted(maps.Keys(want)) {
		if blob, was := had[path]; !was || blob != want[path] {
			known := w.has(want[path], before.Epoch)
			ops = append(ops, op{path: path, blob: want[path], content: !known})
			if known {
				accept.ReuseEpoch = before.Epoch
			}
		}
	}
	for _, o := range ops {
		touched.Add(before.Cluster.Slicing().ShardOf(idOf(o.blob)))
	}
	accept.Shards = wire.EncodeBitmap(touched)
	if w.tellsOccupied {
		occupied := touched.Clone()
		for _, number := range want {
			occupied.Add(before.Cluster.Slicing().ShardOf(idOf(number)))
		}
		accept.Occupied = wire.EncodeBitmap(occupied)
	}
	accept.Bundles = []*wire.BundleRef{{Object: w.put("bundle", before.Head, ops)}}
	accept.Commit = &wire.Commit{Id: "c" + w.id(), Tree: []*wire.Run{{Object: w.put("tree", before.Head, want), Length: 1, ObjectSize: 1}}}
	w.commits[accept.Commit.Id] = want
	return &wire.Command{Id: []byte(w.id()), Kind: &wire.Command_Accept{Accept: accept}}
}

// push returns the commit's id once it is acknowledged.
func (w *world) push(name string, want files) string {
	cmd := w.prepare(name, want)
	require.Empty(w.t, w.run(cmd))
	return cmd.GetAccept().Commit.Id
}

func (w *world) has(blob int, epoch uint64) bool {
	for _, r := range w.answering(w.meta().Cluster.Serving().ShardOf(idOf(blob)), epoch, epoch) {
		return slices.ContainsFunc(r.locations, func(l location) bool { return l.blob == blob && l.live(epoch) })
	}
	return false
}

// answering returns the replicas that would answer a request with these epochs.
func (w *world) answering(shard uint32, content, access uint64) (replicas []*replica) {
	for _, n := range w.nodes {
		if r := n.replicas[shard]; r != nil && !n.paused && r.applied >= access && r.horizon <= content {
			replicas = append(replicas, r)
		}
	}
	return replicas
}

// search checks that each replica that answers holds exactly one commit of each
// repository at a snapshot, and returns those commits and the number of missing shards.
func (w *world) search(snapshot uint64) (commits map[string]*wire.Commit, missing int) {
	list := read(w, func(v *state.View) *wire.ListReposResponse {
		list, err := v.Search.ListRepos(&wire.ListReposRequest{Snapshot: cmp.Or(snapshot, v.Meta().Visible), Limit: 100}, time.Time{})
		require.NoError(w.t, err)
		return list
	})
	commits, want, shape := map[string]*wire.Commit{}, map[uint32][]location{}, w.meta().Cluster
	for _, repo := range list.Repos {
		commits[repo.Name] = repo.Indexed
		require.Equal(w.t, w.commits[repo.Indexed.GetId()], w.tree(repo.Indexed))
		scope := shape.Serving().List()
		if read(w, func(v *state.View) bool { return v.Repos.At(repo.Id, v.Meta().Visible) != nil }) {
			scope = w.scopeOf(repo.Name, list.Epoch)
		}
		for path, blob := range w.commits[repo.Indexed.GetId()] {
			serving := shape.Serving().ShardOf(idOf(blob))
			require.Contains(w.t, scope, serving, "a search of %s doesn't ask for %s", repo.Name, path)
			for shard := range shape.Live().All() {
				if w.holds(shard, blob) {
					want[shard] = append(want[shard], location{repo: repo.Id, path: path, blob: blob})
				}
			}
		}
	}
	// A parent and its halves must all be right, whichever of them serve.
	for shard := range shape.Live().All() {
		replicas := w.answering(shard, list.Epoch, w.meta().Visible)
		if len(replicas) == 0 && shape.Serving().Has(shard) {
			missing++
		}
		for _, r := range replicas {
			var got []location
			for _, l := range r.locations {
				if l.live(list.Epoch) {
					require.True(w.t, r.content[l.blob], "blob %d has a location and no content", l.blob)
					got = append(got, location{repo: l.repo, path: l.path, blob: l.blob})
				}
			}
			require.ElementsMatch(w.t, want[shard], got, "shard %d at epoch %d", shard, list.Epoch)
		}
	}
	return commits, missing
}

// scopeOf returns the shards that a search of one repository or ref asks.
func (w *world) scopeOf(name string, snapshot uint64) []uint32 {
	parsed, err := query.Parse("repo:" + strings.Replace(name, ":", " ref:", 1))
	require.NoError(w.t, err)
	return read(w, func(v *state.View) []uint32 {
		begun, err := v.Search.Begin(&wire.BeginRequest{Credentials: admin, Snapshot: snapshot}, parsed, w.now)
		require.NoError(w.t, err)
		return begun.Shards
	})
}

func (w *world) indexed(name string) string {
	commits, _ := w.search(0)
	return commits[name].GetId()
}
