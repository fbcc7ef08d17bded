package catalog

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/catalog/janitor"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/wire"
)

// One catalog runs the janitor: a follower if there is one.

const (
	claimEvery = time.Second
	claimLife  = 10 * claimEvery
	// sweepsPerAge makes a dead object outstay the object horizon by a quarter at most.
	sweepsPerAge = 4
	// maxArchiveWait is time for two objects, with one to spare.
	maxArchiveWait = 3 * archiveEvery
)

// scrubClaim is the leader's note of which catalog scrubs.
type scrubClaim struct {
	mu      sync.Mutex
	holder  string
	renewed time.Time
	// claimants has, by address, when each catalog last asked. All keep asking, so it tells which ones run.
	claimants map[string]time.Time
}

// running returns the addresses of the catalogs that have asked lately.
func (c *scrubClaim) running() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.claimants, func(_ string, at time.Time) bool { return time.Since(at) > claimLife })
	return slices.Collect(maps.Keys(c.claimants))
}

// ClaimScrub implements wire.CatalogServer.
func (s *Server) ClaimScrub(_ context.Context, req *wire.Scrubber) (*wire.Scrubber, error) {
	r, err := s.replica()
	if err != nil {
		return nil, err
	}
	if !r.leads() {
		return nil, follower.ErrNotLeader
	}
	return r.scrubClaim.grant(req, r.name), nil
}

// grant gives the claim to a catalog that asks, unless another follower holds it. leader is the leader's own name.
func (c *scrubClaim) grant(req *wire.Scrubber, leader string) *wire.Scrubber {
	c.mu.Lock()
	defer c.mu.Unlock()
	address, _, _ := strings.Cut(req.Name, nameSeparator)
	c.claimants[address] = time.Now()
	if c.holder == req.Name || c.holder == leader || time.Since(c.renewed) > claimLife {
		c.holder, c.renewed = req.Name, time.Now()
	}
	return &wire.Scrubber{Name: c.holder}
}

// tendStore runs the janitor while this replica holds the claim.
func (r *replica) tendStore() {
	j := &janitor.Janitor{
		Store: r.Store, SweepEvery: r.ObjectAge / sweepsPerAge, ScrubEvery: r.ScrubEvery, CheckpointEvery: r.CheckpointEvery,
		Meta: r.state.Meta, Read: r.follower.Read, CatchUp: r.follower.CatchUp, Submit: r.submitToLeader, Delete: r.deleteAll,
		RepairTree: func(ctx context.Context, req *wire.RepairTreeRequest) (*wire.Commit, error) {
			return callLeader(ctx, r, wire.CatalogClient.RepairTree, req)
		},
	}
	for r.awaitClaim(true) {
		ctx, stop := context.WithCancel(r.ctx)
		var running sync.WaitGroup
		running.Go(func() { j.Run(ctx) })
		r.awaitClaim(false)
		stop()
		running.Wait()
	}
}

// awaitClaim claims the scrub until the leader says that this replica has it, or that it doesn't.
func (r *replica) awaitClaim(held bool) bool {
	for wait.Sleep(r.ctx, claimEvery) {
		holder, err := r.claim()
		if err == nil {
			r.sought.noteLeaderReached(time.Now())
		}
		if err == nil && (holder.Name == r.name) == held {
			return true
		}
	}
	return false
}

func (r *replica) claim() (holder *wire.Scrubber, err error) {
	own := &wire.Scrubber{Name: r.name}
	if r.leads() {
		return r.scrubClaim.grant(own, r.name), nil
	}
	return callLeader(r.ctx, r, wire.CatalogClient.ClaimScrub, own)
}

// trimArchive deletes the objects of the log's archive that both checkpoints and every backup have passed, and the disks that were gathered before the cluster last started.
// It is the leader's job, as only that knows how far the archive has come.
func (r *replica) trimArchive() {
	r.every(r.ObjectAge/sweepsPerAge, "collect", func(ctx context.Context) error {
		listing, err := archive.List(ctx, r.Store)
		if err != nil {
			return err
		}
		dead, err := archive.GatheredBefore(ctx, r.Store, r.state.Meta().Cluster.GetId(), r.archiver.Secured())
		if err != nil {
			return err
		}
		pinned, err := archive.PinnedFrom(ctx, r.Store, r.state.Meta().Cluster.GetId())
		if err != nil {
			return err
		}
		unpinned := listing.Where(func(o archive.Object) bool { return o.Last < pinned })
		if err := r.follower.Read(func(v *state.View) error {
			for _, o := range v.Outgrown(unpinned, r.archiver.Secured()) {
				dead = append(dead, o.Name)
			}
			return nil
		}); err != nil {
			return err
		}
		_, err = r.deleteAll(ctx, dead)
		return err
	})
}

// deleteAll deletes objects that the state has released, unless another history may need them. It
// returns those that are gone.
//
// No archived state needs these objects, since the snapshot horizon stays behind the archive. But
// an archived state may still list them as held, so deleteAll first gives the archive time to
// catch up. It goes ahead when that time is up, because a full store accepts no archive object
// until something is deleted. A follower doesn't know how far the archive has come, so it always
// waits the full time.
func (r *replica) deleteAll(ctx context.Context, names []string) (deleted []string, err error) {
	decided, deadline := r.state.Meta().Epoch, time.Now().Add(maxArchiveWait)
	for len(names) > 0 && r.archiver.Secured() < decided && time.Now().Before(deadline) {
		if !wait.Sleep(ctx, tick) {
			return nil, ctx.Err()
		}
	}
	if _, err := r.guard.Compare(ctx); err != nil {
		return nil, err
	}
	return janitor.DeleteEach(ctx, r.pacedStore(), names)
}

// markerEvery is how soon a lost copy of the marker is replaced. Each look lists the whole archive.
const markerEvery = time.Minute

// keepMarker has the store's marker kept in good repair, and deletes the earlier markers.
func (r *replica) keepMarker() {
	r.every(min(markerEvery, r.CheckpointEvery), "archive", func(ctx context.Context) error {
		needless, err := r.guard.TendMarker(ctx)
		if err == nil && len(needless) > 0 {
			_, err = r.deleteAll(ctx, needless)
		}
		return err
	})
}
