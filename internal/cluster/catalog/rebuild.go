package catalog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/catalog/janitor"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/store/scrub"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// Shards hold every path of a repository's indexed commit, so the leader can rebuild a bad tree from them.

const (
	// rebuildsAtOnce bounds memory: a tree of 2 M files takes about 60 MB on its way.
	rebuildsAtOnce = 4
	// maxRebuilds may wait. Any more are left for the next reader or the next scrub.
	maxRebuilds = 10_000
	// shardsAtOnce asks 2,000 shards in a second or so.
	shardsAtOnce = 32
	// listTimeout bounds the wait for a replica that is paused.
	listTimeout = 10 * time.Second
	// longestRebuildPause spaces the attempts while a shard is down.
	longestRebuildPause = 5 * time.Second
	// rebuildCache holds the indexes of one tree's runs.
	rebuildCache = 1 << 20
)

// rebuilds is the leader's repairs of trees that are under way, by repository.
type rebuilds struct {
	mu      sync.Mutex
	running map[uint32]*rebuild
	slots   chan struct{}
}

type rebuild struct {
	replica *replica
	repo    uint32
	// bad is the commit whose tree was found bad, which needn't be read again.
	bad *wire.Commit

	// commit or err is set before done is closed.
	done   chan struct{}
	commit *wire.Commit
	err    error
}

// RepairTree implements wire.CatalogServer. The repair goes on if the caller leaves.
func (s *Server) RepairTree(ctx context.Context, req *wire.RepairTreeRequest) (*wire.Commit, error) {
	r, err := s.replica()
	if err != nil {
		return nil, err
	}
	job, err := r.beginRebuild(req.Repo)
	if err != nil || req.InBackground {
		return &wire.Commit{}, err
	}
	select {
	case <-job.done:
		return job.commit, job.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (r *replica) beginRebuild(repo uint32) (*rebuild, error) {
	if !r.leads() {
		return nil, follower.ErrNotLeader
	}
	all := &r.rebuilds
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.running == nil {
		all.running, all.slots = map[uint32]*rebuild{}, make(chan struct{}, rebuildsAtOnce)
	}
	if job := all.running[repo]; job != nil {
		return job, nil
	}
	if len(all.running) >= maxRebuilds {
		return nil, rpc.Unavailable("%d trees are waiting to be rebuilt", maxRebuilds)
	}
	job := &rebuild{replica: r, repo: repo, done: make(chan struct{})}
	all.running[repo] = job
	go func() {
		job.commit, job.err = job.run()
		all.mu.Lock()
		defer all.mu.Unlock()
		delete(all.running, repo)
		close(job.done)
	}()
	return job, nil
}

// run tries until the tree is good, or can't be made so, or this replica stops leading.
func (j *rebuild) run() (*wire.Commit, error) {
	pauses := wait.Doubling(tick, longestRebuildPause)
	for j.replica.leads() {
		j.replica.rebuilds.slots <- struct{}{}
		commit, err := j.attempt()
		<-j.replica.rebuilds.slots
		if rpc.IsFinal(err) {
			return commit, err
		}
		pause := pauses.NextBackOff()
		if pause > time.Second {
			janitor.NoteFailure(j.replica.ctx, "rebuild", fmt.Errorf("the tree of repository %d: %w", j.repo, err))
		}
		if !wait.Sleep(j.replica.ctx, pause) {
			break
		}
	}
	return nil, follower.ErrNotLeader
}

func (j *rebuild) attempt() (*wire.Commit, error) {
	ctx, cancel := context.WithCancel(j.replica.ctx)
	defer cancel()
	var repo, visible *wire.Repo
	var meta *wire.Meta
	var layout *wire.Map
	var damaged bool
	var at wire.Point
	if err := j.replica.follower.Read(func(v *state.View) error {
		meta, layout = v.Meta(), v.Placement.Map()
		at = wire.Point{Cluster: meta.Cluster, Epoch: meta.Visible, Hash: v.Lineage.Hash(meta.Visible)}
		repo, visible, damaged = v.Repos.At(j.repo, meta.Epoch), v.Repos.At(j.repo, meta.Visible), v.Damage.Has(j.repo, meta.Visible)
		return nil
	}); err != nil {
		return nil, err
	}
	if repo.GetAcknowledged() == nil {
		return nil, api.Errorf(api.CodeNotFound, "Push it again.", "the repository was deleted")
	}
	commit, trees := repo.Acknowledged, tree.NewStore(j.replica.Store, rebuildCache)
	if !proto.Equal(commit, j.bad) {
		if bad, err := j.isBad(ctx, trees, commit); !bad {
			return commit, err
		}
		j.bad = proto.CloneOf(commit)
	}
	if damaged {
		return nil, api.Errorf(api.CodeBaseMismatch, "Send a full push.", "%s has lost both files and its list of them", repo.Name)
	}
	if visible.GetIndexed().GetNumber() != commit.Number {
		return nil, errors.New("its last push isn't searchable yet")
	}
	if err := j.replica.guard.ProveStore(ctx); err != nil {
		return nil, err
	}
	j.replica.pin(ctx, &wire.PinRequest{Snapshot: meta.Visible, Objects: meta.Epoch})
	files, err := j.listFiles(ctx, layout, repos.ShardsOf(repo).In(at.Cluster.Serving().Span), at)
	if err != nil {
		return nil, err
	}
	commit.Tree = nil
	if _, err := trees.Open(nil).Apply(ctx, files, func(run *tree.Encoded) error {
		refs, err := trees.Write(ctx, meta.Cluster.Id, meta.Epoch, []*tree.Encoded{run})
		commit.Tree = append(commit.Tree, refs...)
		return err
	}); err != nil {
		return nil, err
	}
	refusal, err := j.replica.command(ctx, moveTree(repo, commit))
	if refusal != nil {
		return nil, errors.New(refusal.Message)
	}
	if err == nil {
		slog.Info("rebuilt a tree from the shards", "repo", repo.Name)
	}
	return commit, err
}

// isBad reads a tree from the store itself, and not from any cache.
func (j *rebuild) isBad(ctx context.Context, trees *tree.Store, commit *wire.Commit) (bool, error) {
	if len(commit.Tree) == 0 {
		return false, nil
	}
	return scrub.Check(ctx, j.replica.Store, j.replica.state.Meta().Cluster.GetId(), scrub.Tree, commit.Tree[0].Object, func() error {
		for _, err := range trees.Open(commit.Tree).Scan(ctx) {
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// listFiles fails unless every one of these shards answers.
func (j *rebuild) listFiles(ctx context.Context, layout *wire.Map, shards *roaring.Bitmap, at wire.Point) (*tree.Changes, error) {
	var mu sync.Mutex
	files := &tree.Changes{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for shard := range roaring.Values(shards) {
		group.Go(func() error {
			ops, err := j.listShard(ctx, layout, &wire.ListFilesRequest{Shard: shard, Repo: j.repo, History: at.Cluster.History(), Epoch: at.Epoch, Hash: at.Hash})
			mu.Lock()
			defer mu.Unlock()
			for _, op := range ops {
				entry := tree.Entry{Path: op.Path, Blob: blob.ID(op.Blob), Oversized: op.Oversized, Attributes: linguist.Attributes(op.Attributes)}
				entry.Date = date.Date(op.Date)
				err = errors.Join(err, files.Add(entry))
			}
			return err
		})
	}
	return files, group.Wait()
}

// listShard asks one replica after another.
func (j *rebuild) listShard(ctx context.Context, layout *wire.Map, req *wire.ListFilesRequest) ([]*wire.Op, error) {
	failure := errors.New("none is up")
	for _, node := range layout.UpWith(req.Shard) {
		ops, err := listReplica(ctx, wire.NewReplicasClient(j.replica.Pool.Conn(node.Address)), req)
		if err == nil {
			return ops, nil
		}
		failure = err
	}
	return nil, rpc.Unavailable("no replica of shard %d answers: %v", req.Shard, failure)
}

func listReplica(ctx context.Context, replica wire.ReplicasClient, req *wire.ListFilesRequest) (ops []*wire.Op, err error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	stream, err := replica.ListFiles(ctx, req)
	for err == nil {
		var some *wire.Slice
		some, err = stream.Recv()
		ops = append(ops, some.GetOps()...)
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return ops, nil
}
