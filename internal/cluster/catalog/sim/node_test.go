package sim

import (
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

// node models a shard process on a machine of its own.
type node struct {
	*world
	name     string
	replicas map[uint32]*replica
	// A paused node does nothing. One that is stuck does all but stage the pushes in stuck.
	paused bool
	stuck  func(*wire.Push) bool
	// stuckShards, if set, are the only ones that are stuck.
	stuckShards []uint32
	// onlySlow says that it is at work on those pushes, and not failing.
	onlySlow bool
	// givesUp has it report those pushes as unreadable.
	givesUp bool
	// lacksContent has it say so of every push that it has staged.
	lacksContent bool
	// outdatedBytes is what each replica reports as such.
	outdatedBytes uint64
}

type location struct {
	repo       uint32
	path       string
	blob       int
	born, died uint64
}

func (l location) live(epoch uint64) bool { return l.born <= epoch && (l.died == 0 || epoch < l.died) }

// replica collects as eagerly as the rules allow, which is the hardest case for them.
type replica struct {
	applied, horizon uint64
	locations        []location
	content          map[int]bool
	pending          map[uint64]*wire.Push
	// staged is lost with the process.
	staged map[uint64][]op
}

func (r *replica) saved() *replica {
	return &replica{r.applied, r.horizon, slices.Clone(r.locations), maps.Clone(r.content), maps.Clone(r.pending), map[uint64][]op{}}
}

func (n *node) work() {
	if n.paused {
		return
	}
	report := &wire.NodeReport{Node: &wire.Node{Name: n.name, Machine: n.name}}
	maps.DeleteFunc(n.replicas, func(shard uint32, _ *replica) bool { return !n.meta().Cluster.Live().Has(shard) })
	for _, p := range read(n.world, func(v *state.View) *wire.Map { return v.Placement.Map() }).Placements {
		if slices.Contains(p.Nodes, n.name) {
			report.Replicas = append(report.Replicas, n.advance(p.Shard))
		} else {
			delete(n.replicas, p.Shard)
		}
	}
	n.leader.Report(n.now, report)
}

// advance stages what it can of the whole log, and applies as far as that allows.
func (n *node) advance(shard uint32) *wire.ReplicaReport {
	r := n.replicas[shard]
	floor := read(n.world, func(v *state.View) uint64 {
		return v.GetCheckpoints(&wire.GetCheckpointsRequest{Shard: shard}).LogFloor
	})
	if r == nil || r.applied < floor {
		r = n.restore(shard)
		n.replicas[shard] = r
	}
	updates := read(n.world, func(v *state.View) []*wire.Update {
		updates, err := v.Updates(r.applied)
		require.False(n.t, api.HasCode(err, api.CodeSnapshotExpired), "the log doesn't reach back to a checkpoint")
		return updates
	})
	known := maps.Clone(r.pending)
	for _, u := range updates {
		isKept := func(ancestor uint32) bool { return len(u.OnlyFor) == 0 || slices.Contains(u.OnlyFor, ancestor) }
		require.True(n.t, slices.ContainsFunc(n.lineageOf(shard), isKept), "entry %d has lost the pushes of shard %d", u.Epoch, shard)
		maps.Copy(known, touching(n.world, u, shard))
	}
	report := &wire.ReplicaReport{Shard: shard, Received: n.meta().Epoch, Pushes: map[uint64]wire.PushState{}}
	mayStick := n.stuck != nil && (n.stuckShards == nil || slices.Contains(n.stuckShards, shard))
	for _, seq := range slices.Sorted(maps.Keys(known)) {
		if _, done := r.staged[seq]; !done && mayStick && n.stuck(known[seq]) {
			report.Pushes[seq] = wire.PushState_FAILING
			if n.givesUp {
				report.Unreadable = append(report.Unreadable, &wire.LostPush{Seq: seq, Repo: known[seq].Repo})
			}
			if n.onlySlow {
				report.Pushes[seq] = wire.PushState_UNDER_WAY
			}
		} else if !done {
			r.staged[seq] = slices.DeleteFunc(slices.Clone(n.get(known[seq].Bundles[0].Object).([]op)), func(o op) bool { return !n.holds(shard, o.blob) })
		}
	}
	if n.lacksContent {
		for seq := range r.staged {
			report.Pushes[seq] = wire.PushState_LACKS_CONTENT
		}
	}
	isUnstaged := func(seq uint64) bool {
		return report.Pushes[seq] == wire.PushState_FAILING || report.Pushes[seq] == wire.PushState_UNDER_WAY
	}
	for _, u := range updates {
		if slices.ContainsFunc(u.Published, isUnstaged) {
			break
		}
		n.apply(r, u, shard)
	}
	report.Applied, report.OutdatedBytes = r.applied, n.outdatedBytes
	return report
}

func (w *world) lineageOf(shard uint32) []uint32 { return w.meta().Cluster.Live().Lineage(shard) }

func touching(w *world, u *wire.Update, shard uint32) map[uint64]*wire.Push {
	all, err := u.AcceptedShards()
	require.NoError(w.t, err)
	pushes := map[uint64]*wire.Push{}
	for i, push := range u.Accepted {
		if slices.ContainsFunc(w.lineageOf(shard), all[i].Contains) {
			pushes[push.Seq] = push
		}
	}
	return pushes
}

func (n *node) apply(r *replica, u *wire.Update, shard uint32) {
	maps.Copy(r.pending, touching(n.world, u, shard))
	for _, change := range u.Access {
		if change.Word != 0 {
			continue
		}
		maps.DeleteFunc(r.pending, func(_ uint64, p *wire.Push) bool { return p.Repo == change.Repo })
		for i, l := range r.locations {
			if l.repo == change.Repo && l.died == 0 {
				r.locations[i].died = u.Epoch
			}
		}
	}
	for _, seq := range u.Published {
		if push := r.pending[seq]; push != nil {
			delete(r.pending, seq)
			n.publish(r, push.Repo, r.staged[seq], u.Epoch)
		}
	}
	r.applied, r.horizon = u.Epoch, u.SnapshotHorizon
	r.locations = slices.DeleteFunc(r.locations, func(l location) bool { return l.died != 0 && l.died <= r.horizon })
	maps.DeleteFunc(r.content, func(blob int, _ bool) bool {
		return !slices.ContainsFunc(r.locations, func(l location) bool { return l.blob == blob })
	})
}

func (n *node) publish(r *replica, repo uint32, ops []op, epoch uint64) {
	for _, o := range ops {
		if o.remove {
			i := slices.IndexFunc(r.locations, func(l location) bool { return l.repo == repo && l.path == o.path && l.blob == o.blob && l.died == 0 })
			require.GreaterOrEqual(n.t, i, 0, "a remove found nothing to remove")
			r.locations[i].died = epoch
			continue
		}
		require.True(n.t, o.content || r.content[o.blob], "a push depends on blob %d, which is gone", o.blob)
		r.content[o.blob] = true
		r.locations = append(r.locations, location{repo, o.path, o.blob, epoch, 0})
	}
}

func (n *node) checkpoints(shard uint32) []*wire.Checkpoint {
	return read(n.world, func(v *state.View) []*wire.Checkpoint { return v.Checkpoints.Of(&shard) })
}

// restore takes the older checkpoint, which needs the most of the log. A half that has none cuts the older seed.
func (n *node) restore(shard uint32) *replica {
	kept := n.checkpoints(shard)
	if len(kept) == 0 {
		kept = read(n.world, func(v *state.View) []*wire.Checkpoint {
			return v.GetCheckpoints(&wire.GetCheckpointsRequest{Shard: shard}).Seeds
		})
	}
	if len(kept) == 0 {
		return &replica{content: map[int]bool{}, pending: map[uint64]*wire.Push{}, staged: map[uint64][]op{}}
	}
	var stored any
	for part := range kept[len(kept)-1].Parts() {
		stored = n.get(part)
	}
	r := stored.(*replica).saved()
	r.locations = slices.DeleteFunc(r.locations, func(l location) bool { return !n.holds(shard, l.blob) })
	maps.DeleteFunc(r.content, func(blob int, _ bool) bool { return !n.holds(shard, blob) })
	return r
}

// checkpoint uploads one, and returns the command that would commit it, or nil. Like
// a real one it has a segment, which it takes from its parent if it has seen that one before.
func (n *node) checkpoint(shard uint32) *wire.Command {
	r := n.replicas[shard]
	if r == nil || n.paused {
		return nil
	}
	head := n.meta().Epoch
	c := &wire.Checkpoint{Id: n.id(), Epoch: r.applied, Files: []*wire.CheckpointFile{{Name: n.name}}}
	if kept := n.checkpoints(shard); len(kept) > 0 {
		c.Parent = kept[0].Id
		if kept[0].Files[0].Name == n.name {
			c.Files[0] = kept[0].Files[0]
		}
	}
	if c.Files[0].Parts == nil {
		c.Files[0].Parts = []string{n.put("part", head, nil)}
	}
	c.Files = append(c.Files, &wire.CheckpointFile{Name: "manifest", Parts: []string{n.put("part", head, r.saved())}})
	return &wire.Command{Kind: &wire.Command_CommitCheckpoint{CommitCheckpoint: &wire.CommitCheckpoint{Shard: &shard, Checkpoint: c}}}
}
