package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

var (
	errOtherHistory = errors.New("the disk belongs to another cluster, or is from before a recovery, or followed an old copy of etcd")
	errOtherShape   = errors.New("flags can't change a cluster's shape")
	errGivenUp      = errors.New("`spur recover` has given up this host, whose disk has later writes, so it doesn't start the cluster. " +
		"Stop it, run `spur recover --gather` here, and decide again; or else start another catalog, or empty this one's folder")
	errNoSeed = errors.New("etcd has no data, and the object store lacks what `spur recover` left there; check --store")
)

// open opens this replica's database, restoring the newest checkpoint if it has none.
// founding says that neither the log nor the store has ever been used.
func (s *Server) open(ctx context.Context) (st *state.State, founding bool, err error) {
	if founding, err = s.prepareLog(ctx); err != nil {
		return nil, false, err
	}
	st, err = s.openDatabase(ctx)
	if err != nil {
		return nil, false, err
	}
	if founding && st.Meta().Epoch == 0 && s.config.CreateStore != nil {
		if err := s.config.CreateStore(); err != nil {
			return nil, false, errors.Join(err, st.Close())
		}
	}
	return st, founding, nil
}

// checkShape refuses flags that disagree with a cluster, which is nil until it has begun. A resize must stop no catalog, so after one they only get warnOfShape.
func (c *Config) checkShape(cluster *wire.Cluster) error {
	shards := cluster.Target()
	if cluster == nil || (cluster.Growth != nil || shards == c.Shards) && (cluster.Resized || cluster.Replicas == c.Replicas) {
		return nil
	}
	return fmt.Errorf("%w: give this cluster's, which are --shards %d --replicas %d", errOtherShape, shards, cluster.Replicas)
}

func (c *Config) warnOfShape(cluster *wire.Cluster) {
	if cluster.Target() != c.Shards {
		slog.Warn("--shards has no effect, since `spur resize` has set another number", "flag", c.Shards, "cluster", cluster.Target())
	}
	if cluster.Replicas != c.Replicas {
		slog.Warn("--replicas has no effect, since `spur resize` has set another number", "flag", c.Replicas, "cluster", cluster.Replicas)
	}
}

// prepareLog lets an empty log stay so only if the store is unused. It fills one from a recovery's seed.
func (s *Server) prepareLog(ctx context.Context) (founding bool, err error) {
	l := s.config.Log
	if head, err := l.Head(ctx); err != nil || head.Epoch > 0 {
		return false, err
	}
	seed, refusal := archive.ForEmptyLog(ctx, s.config.Store)
	// Another replica may have begun the cluster meanwhile, and used the store.
	if head, err := l.Head(ctx); err != nil || head.Epoch > 0 {
		return false, err
	}
	if refusal != nil && !errors.Is(refusal, objstore.ErrNoStore) {
		return false, refusal
	}
	if seed == nil && s.config.Existing {
		return false, errors.Join(errNoSeed, refusal)
	}
	if seed == nil {
		return true, nil
	}
	if slices.Contains(seed.Lost, s.config.Address) && s.hasEntriesAfter(seed.Recovered) {
		return false, errGivenUp
	}
	if mayYetMove(l) {
		return false, errTwoEtcds
	}
	anchor, err := state.EncodeAnchor(seed.Cluster, seed.Anchor...)
	if err != nil {
		return false, err
	}
	// The recovery may have been cut short just before it did so.
	if err := archive.EndEarlierGenerations(ctx, s.config.Store, seed); err != nil {
		return false, err
	}
	slog.Info("starting the log from a recovery", "recovered", seed.Recovered, "epoch", seed.After)
	return false, l.Start(ctx, archive.Entries(seed)[0], anchor)
}

// hasEntriesAfter reports whether this replica's disk is whole, and has come further than an epoch.
func (s *Server) hasEntriesAfter(epoch uint64) bool {
	if _, err := os.Stat(s.databaseDir()); err != nil {
		return false
	}
	st, err := state.Open(vfs.Default, s.databaseDir())
	if err != nil {
		return false
	}
	defer st.Close()
	return st.Meta().Epoch > epoch
}

func (s *Server) openDatabase(ctx context.Context) (*state.State, error) {
	raw, err := s.config.Log.Anchor(ctx)
	if err != nil {
		return nil, err
	}
	kept, err := state.DecodeAnchor(raw)
	if err != nil {
		return nil, err
	}
	anchor := kept.List
	cluster, err := clusterOf(ctx, s.config.Log, anchor)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(s.databaseDir()); errors.Is(err, fs.ErrNotExist) && len(anchor) > 0 {
		slog.Info("restoring the catalog", "epoch", anchor[0].Epoch)
		err := s.restore(ctx, anchor)
		unusable := errors.Is(err, checkpoint.ErrDamaged) || errors.Is(err, objstore.ErrUnread)
		switch {
		case unusable && s.logIsWhole(ctx):
			// A cluster's first checkpoint has no other beside it, but until the second the log is whole.
			slog.Warn("folding the whole log in place of a damaged checkpoint", "reason", err)
		case unusable:
			// If it is etcd that is out of date, its checkpoints were collected.
			return nil, cmp.Or(s.checkLogReachesStore(ctx, cluster), err)
		case err != nil:
			return nil, err
		}
	}
	st, err := state.Open(vfs.Default, s.databaseDir())
	if err != nil {
		return nil, err
	}
	meta := st.Meta()
	otherCluster := meta.Cluster != nil && cluster != "" && meta.Cluster.Id != cluster
	if otherCluster {
		return nil, errors.Join(errOtherHistory, st.Close())
	}
	if meta.Epoch > 0 && ofOtherGeneration(meta, kept) {
		// If it is etcd that is out of date, a recovery will want this disk where it is.
		return nil, errors.Join(cmp.Or(s.checkLogReachesStore(ctx, cluster), errOtherHistory), st.Close())
	}
	return st, nil
}

// ofOtherGeneration compares a disk with the log's anchor. The recoveries of release 8a4a678 have no
// id, so only the epochs that they skipped tell of them.
func ofOtherGeneration(disk *wire.Meta, anchor *wire.Checkpoints) bool {
	if len(anchor.List) == 0 {
		return false
	}
	if anchor.List[0].Epoch >= disk.Epoch+wire.GenerationGap {
		return true
	}
	if anchor.History == 0 {
		return disk.Cluster.Generation != 0
	}
	return anchor.History != disk.Cluster.History()
}

// logIsWhole reports whether etcd still has the first entry.
func (s *Server) logIsWhole(ctx context.Context) bool {
	entries, err := s.config.Log.Read(ctx, 1)
	return err == nil && len(entries) > 0 && entries[0].Epoch == 1
}

// restore uses the good files of a discarded database too. If a checkpoint is damaged, it has the leader take new ones.
func (s *Server) restore(ctx context.Context, anchor []*wire.Checkpoint) error {
	bad, err := checkpoint.Replace(ctx, s.config.Store, anchor, []string{s.discardedDir()}, s.databaseDir())
	switch {
	case len(bad) == 0:
	case err == nil:
		go s.reportBadFiles(ctx, bad) // The leader may be this very replica, once it is up.
	default:
		s.reportBadFiles(ctx, bad)
	}
	return err
}

// clusterOf returns the id of the cluster that a log belongs to, or "" if it is empty.
func clusterOf(ctx context.Context, l log.Log, anchor []*wire.Checkpoint) (string, error) {
	for _, c := range anchor {
		for part := range c.Parts() {
			cluster, _, _, _ := objstore.ParseName(part)
			return cluster, nil
		}
	}
	if head, err := l.Head(ctx); err != nil || head.Epoch == 0 {
		return "", err
	}
	first, done := &wire.Batch{}, errors.New("read the first entry")
	err := l.Follow(ctx, log.Position{}, func(entry log.Entry) error { return errors.Join(first.UnmarshalVT(entry.Payload), done) })
	if first.Cluster == nil {
		return "", fmt.Errorf("reading the first entry: %w", err)
	}
	return first.Cluster.Id, nil
}

// checkLogReachesStore needs no database. It returns follower.ErrBehindStore if the archive goes on past etcd's newest entry.
func (s *Server) checkLogReachesStore(ctx context.Context, cluster string) error {
	listing, err := archive.List(ctx, s.config.Store)
	if err != nil {
		return err
	}
	head, err := s.config.Log.Head(ctx)
	if err != nil {
		return err
	}
	newest := listing.Of(cluster).Newest()
	if newest.Last > head.Epoch {
		return fmt.Errorf("%w (it has %s)", follower.ErrBehindStore, newest.Name)
	}
	return nil
}
