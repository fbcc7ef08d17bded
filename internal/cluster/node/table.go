package node

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

const (
	tableFile = "access"
	// tableSilence is how long a feeder may send nothing of its table before a catalog is asked.
	tableSilence = 3 * time.Second
)

var tablesFetched = promauto.NewCounter(prometheus.CounterOpts{
	Name: "spur_shard_access_tables_fetched_total", Help: "Access tables fetched whole, because the one on disk was absent, damaged, too old or from another history.",
})

var (
	errUnfitTable = errors.New("the log doesn't lead on from it")
	errAtHead     = errors.New("the table has reached the log's head")
)

// loadTable returns an access table that is at least as new as the log was when it was called. It
// comes from this process's disk, or else its feeder, or else a catalog: 1,000 copies are too many for the catalogs.
func (n *Node) loadTable(ctx context.Context) (*access.Cache, error) {
	path := filepath.Join(n.Dir, tableFile)
	// The feeders are known from the first assignment on.
	if err := n.assigned.Until(ctx, func() bool { return n.assignment.Load() != nil }); err != nil {
		return nil, err
	}
	cache, hash, err := access.OpenCache(path)
	if err == nil {
		// A catalog that doesn't answer is no reason to give the file up.
		if err = n.catchUp(ctx, cache, &hash); !errors.Is(err, errUnfitTable) {
			return cache, err
		}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("can't use the access table on disk", "reason", err)
	}
	tablesFetched.Inc()
	feeders := n.briefing.Load().Feeders
	feeders = feeders[:min(len(feeders), 2)] // The others only stand in.
	if len(n.Relays) == 0 && len(feeders) > 0 && !slices.Contains(feeders, n.Self.Address) {
		table, err := n.copyTable(ctx, feeders[0])
		if err == nil {
			cache = access.NewCache(path, table)
			err = n.catchUp(ctx, cache, nil)
		}
		if err == nil {
			return cache, nil
		}
		slog.Warn("can't copy the feeder's access table", "feeder", feeders[0], "reason", err)
	}
	table, err := n.Catalog.AccessTable(ctx)
	return access.NewCache(path, table), err
}

// catchUp brings a table to the log's head. If hash is given, it checks that the table's last entry is the log's.
func (n *Node) catchUp(ctx context.Context, cache *access.Cache, hash *uint64) error {
	log, err := n.Catalog.GetCheckpoints(ctx, &wire.GetCheckpointsRequest{})
	if err != nil {
		return err
	}
	switch at := cache.Table().Epoch(); {
	case at > log.Head, at < log.LogFloor, log.Head >= at+wire.GenerationGap, at == log.Head && hash != nil && *hash != log.HeadHash:
		return errUnfitTable
	case at == log.Head:
		return nil
	}
	err = n.follow(ctx, &wire.FollowRequest{After: cache.Table().Epoch()}, func(u update) error {
		if hash != nil && u.Parent != *hash {
			return errUnfitTable
		}
		hash = &u.Hash
		cache.Apply(u.Update)
		if u.Epoch >= log.Head {
			return errAtHead
		}
		return nil
	})
	switch {
	case errors.Is(err, errAtHead):
		return nil
	case isExpired(err):
		return errUnfitTable
	}
	return err
}

func (n *Node) copyTable(ctx context.Context, address string) (*access.Table, error) {
	table := access.NewTable()
	err := rpc.Listen(ctx, tableSilence, func(ctx context.Context) (grpc.ServerStreamingClient[wire.AccessPage], error) {
		return wire.NewTablesClient(n.Pool.Conn(address)).GetAccess(ctx, &wire.GetAccessRequest{})
	}, func(page *wire.AccessPage) error {
		table.Load(page)
		return nil
	})
	if errors.Is(err, io.EOF) {
		return table, nil
	}
	return nil, err
}

// GetAccess implements wire.TablesServer. Until this process has its own table, it sends empty pages as signs of life.
func (n *Node) GetAccess(_ *wire.GetAccessRequest, stream grpc.ServerStreamingServer[wire.AccessPage]) error {
	for {
		if table := n.table.Load(); table != nil {
			return table.Copy(stream.Send)
		}
		if err := stream.Send(&wire.AccessPage{}); err != nil {
			return err
		}
		wait.Sleep(stream.Context(), 2*changePause)
	}
}

// keepTable saves the table soon, then now and again, and once more when ctx ends.
func keepTable(ctx context.Context, cache *access.Cache) {
	for pause, running := time.Second, true; running; pause = saveEvery {
		running = wait.Sleep(ctx, jitter(pause))
		if err := cache.Save(); err != nil {
			upkeepFailures.WithLabelValues("save").Inc()
			slog.Warn("can't save the access table", "error", err)
		}
	}
}
