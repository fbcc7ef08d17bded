package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// relocatedRepos are read at one snapshot, which is pinned meanwhile.
	relocatedRepos = 500
	// treesAtOnce hides the store's latency, and leaves most of its requests to pushes.
	treesAtOnce = 16
	// treeCache holds the indexes of the runs that are being read.
	treeCache = 16 << 20
	// treeAttempts outlast the store's failing over to another host.
	treeAttempts = 10
)

// relocation rebuilds a checkpoint's lost locations from the trees, as a lost tree is rebuilt from locations.
type relocation struct {
	*host
	from  *wire.Checkpoint
	trees *tree.Store
	// newest is the snapshot of the last page of repositories, and live its shards.
	newest uint64
	live   sharding.Span

	mu    sync.Mutex
	files *shard.Relocator
	// unlisted are the repositories whose trees can't be read.
	unlisted []uint32
}

// relocate returns the repositories that it couldn't put back whole.
func (h *host) relocate(ctx context.Context, engine *shard.Shard, from *wire.Checkpoint, loss *shard.Loss) (lost []uint32, err error) {
	slog.Warn("rebuilding a shard's lost locations from the trees", "shard", h.number)
	r := &relocation{host: h, from: from, trees: tree.NewStore(h.feed.Store, treeCache), files: engine.Relocate()}
	for after, more := uint32(0), true; more; {
		after, more, err = r.page(ctx, after)
		if err != nil {
			return nil, err
		}
	}
	lacking, err := r.files.Finish(ctx, r.newest)
	if loss.Content {
		return slices.Concat(r.unlisted, lacking), err
	}
	return r.unlisted, err
}

// page takes some of the repositories after an id, and returns the last.
func (r *relocation) page(ctx context.Context, after uint32) (last uint32, more bool, err error) {
	ctx, cancel := context.WithCancel(ctx) // Ends the pin.
	defer cancel()
	list, err := r.listPinned(ctx, after)
	if err != nil {
		return 0, false, err
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(treesAtOnce)
	for _, repo := range list.Repos {
		// The log has all the files of a repository that is newer than the checkpoint, or that a push will heal.
		if r.from.LastRepo != 0 && repo.Id > r.from.LastRepo && !wire.IsRef(repo.Id) {
			return wire.RefBit, true, reads.Wait() // Refs follow all repositories.
		}
		last = repo.Id
		isInLog := repos.IsRefMadeAfter(repo, r.from.Epoch) || slices.Contains(list.Damaged, repo.Id)
		if !isInLog && repos.ShardsOf(repo).In(r.live).Contains(r.number) {
			reads.Go(func() error { return r.readTree(ctx, repo, list.Epoch) })
		}
	}
	return last, list.More, reads.Wait()
}

// listPinned lists repositories at the visible epoch, and keeps their trees until ctx ends.
func (r *relocation) listPinned(ctx context.Context, after uint32) (*wire.ListReposResponse, error) {
	at, err := r.pinVisible(ctx)
	if err != nil {
		return nil, err
	}
	if at.Epoch < r.from.Epoch {
		return nil, fmt.Errorf("searches are at epoch %d, which doesn't follow the checkpoint's %d", at.Epoch, r.from.Epoch)
	}
	r.newest, r.live = max(r.newest, at.Epoch), at.Cluster.Live()
	if err := r.feed.advanced.Until(ctx, func() bool { return r.feed.table.Epoch() >= at.Epoch }); err != nil {
		return nil, err
	}
	return r.feed.Catalog.ListRepos(ctx, &wire.ListReposRequest{Snapshot: at.Epoch, After: after, Limit: relocatedRepos})
}

// pinVisible keeps the trees of the visible epoch, and all later ones, until ctx ends.
func (h *host) pinVisible(ctx context.Context) (wire.Point, error) {
	begun, err := h.feed.Catalog.Begin(ctx, &wire.BeginRequest{Credentials: &wire.Credentials{Admin: true}, BeforeRefilings: true})
	if err != nil {
		return wire.Point{}, err
	}
	at := begun.Snapshot()
	if at.Cluster.History() != h.feed.history {
		return at, errors.New("searches are in another history")
	}
	return at, h.feed.Catalog.HoldPin(ctx, &wire.PinRequest{Snapshot: at.Epoch, Objects: at.Epoch})
}

// readTree adds a repository's files. It waits out an outage of the store, and gives a tree up only if that alone keeps failing.
func (r *relocation) readTree(ctx context.Context, repo *wire.Repo, epoch uint64) error {
	for failures := 0; ; {
		unread, err := r.addFiles(ctx, repo, epoch)
		if unread == nil {
			return err
		}
		if errors.Is(unread, release.ErrTooNew) {
			return unread
		}
		if r.probeStore(ctx) == nil {
			failures++
		}
		if failures == treeAttempts || failures > 0 && objstore.IsDamage(unread) {
			slog.Error("a tree that a shard needs can't be read", "shard", r.number, "repo", repo.Name, "error", unread)
			r.mu.Lock()
			defer r.mu.Unlock()
			r.unlisted = append(r.unlisted, repo.Id)
			return nil
		}
		if !wait.Sleep(ctx, retryPause) {
			return ctx.Err()
		}
	}
}

// addFiles tells a failure to read the tree from one to take its files. A file may be added twice.
func (r *relocation) addFiles(ctx context.Context, repo *wire.Repo, epoch uint64) (unread, err error) {
	for file, unread := range r.trees.Open(repo.Indexed.GetTree()).Scan(ctx) {
		if unread != nil {
			return unread, nil
		}
		if !r.hashes.Holds(file.Blob) {
			continue
		}
		r.mu.Lock()
		err := r.files.Add(ctx, locations.Event{Blob: file.Blob, Path: file.Path, Attributes: file.Attributes, Date: file.Date, Repo: repo.Id}, epoch)
		r.mu.Unlock()
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}
