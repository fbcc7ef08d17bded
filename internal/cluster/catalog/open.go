package catalog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

var errOtherCluster = errors.New("the disk belongs to another cluster")

// open opens this replica's database, restoring the newest checkpoint if it has none.
func (s *Server) open(ctx context.Context) (*state.State, error) {
	raw, err := s.config.Log.Anchor(ctx)
	if err != nil {
		return nil, err
	}
	anchor, err := state.DecodeAnchor(raw)
	if err != nil {
		return nil, err
	}
	cluster, err := clusterOf(ctx, s.config.Log, anchor)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(s.databaseDir()); errors.Is(err, fs.ErrNotExist) && len(anchor) > 0 {
		slog.Info("restoring the catalog", "epoch", anchor[0].Epoch)
		if err := checkpoint.Restore(ctx, s.config.Store, anchor, s.databaseDir()); err != nil {
			return nil, err
		}
	}
	st, err := state.Open(vfs.Default, s.databaseDir())
	if err != nil {
		return nil, err
	}
	if own := st.Meta().Cluster; own != nil && cluster != "" && own.Id != cluster {
		return nil, errors.Join(errOtherCluster, st.Close())
	}
	return st, nil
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
