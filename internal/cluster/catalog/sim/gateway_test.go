package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

var admin = &wire.Credentials{Admin: true}

type op struct {
	path    string
	blob    int
	remove  bool
	content bool
}

func shardOf(blob int) uint32 { return uint32(blob % shards) }

func (w *world) repo(name string) *wire.GetRepoResponse {
	return read(w, func(v *state.View) *wire.GetRepoResponse {
		resp, err := v.GetRepo(&wire.GetRepoRequest{Credentials: admin, Name: name}, w.now)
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
		touched.Add(shardOf(o.blob))
	}
	accept.Shards = wire.EncodeBitmap(touched)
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
	for _, r := range w.answering(shardOf(blob), epoch, epoch) {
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
		list, err := v.ListRepos(&wire.ListReposRequest{Snapshot: cmp.Or(snapshot, v.Meta().Visible), Limit: 100}, time.Time{})
		require.NoError(w.t, err)
		return list
	})
	commits, want := map[string]*wire.Commit{}, [shards][]location{}
	for _, repo := range list.Repos {
		commits[repo.Name] = repo.Indexed
		require.Equal(w.t, w.commits[repo.Indexed.GetId()], w.tree(repo.Indexed))
		for path, blob := range w.commits[repo.Indexed.GetId()] {
			want[shardOf(blob)] = append(want[shardOf(blob)], location{repo: repo.Id, path: path, blob: blob})
		}
	}
	for shard := range uint32(shards) {
		replicas := w.answering(shard, list.Epoch, w.meta().Visible)
		if len(replicas) == 0 {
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

func (w *world) indexed(name string) string {
	commits, _ := w.search(0)
	return commits[name].GetId()
}
