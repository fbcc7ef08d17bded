package node

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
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
	// tableSilence is how long another process may send nothing of its table before a catalog is asked.
	tableSilence = 3 * time.Second
	// tableWait is how long a process that has no table yet keeps others waiting for it.
	tableWait = time.Minute
)

var tablesFetched = promauto.NewCounter(prometheus.CounterOpts{
	Name: "spur_shard_access_tables_fetched_total", Help: "Access tables fetched whole, because the one on disk was absent, damaged, too old or from another history.",
})

// loadTable returns a feed whose access table is proved, and at least as new as the log was when it was called.
// The table comes from this process's disk, or else another's, or else a catalog: 1,000 copies are too many for the catalogs.
func (n *Node) loadTable(ctx context.Context) (*feed, error) {
	path := filepath.Join(n.Dir, tableFile)
	// The other process is known from the first assignment on.
	if err := n.assigned.Until(ctx, func() bool { return n.assignment.Load() != nil }); err != nil {
		return nil, err
	}
	cache, err := access.OpenCache(path)
	if err := n.reportRollback(ctx, cache); err != nil {
		return nil, err
	}
	var f *feed
	if err == nil {
		f, err = n.prove(ctx, cache)
		// A catalog that doesn't answer is no reason to give the file up.
		if !errors.Is(err, errUnfitTable) {
			return f, err
		}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("can't use the access table on disk", "reason", err)
	}
	tablesFetched.Inc()
	if source := n.briefing.Load().TableSource; source != "" {
		table, err := n.copyTable(ctx, source)
		if err == nil {
			f, err = n.prove(ctx, access.NewCache(path, table))
		}
		if err == nil {
			return f, nil
		}
		slog.Warn("can't copy another process's access table", "process", source, "reason", err)
	}
	table, err := n.Catalog.AccessTable(ctx)
	if err != nil {
		return nil, err
	}
	return n.prove(ctx, access.NewCache(path, table))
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
	for began := time.Now(); time.Since(began) < tableWait; {
		if table := n.table.Load(); table != nil {
			return table.Copy(stream.Send)
		}
		if err := stream.Send(&wire.AccessPage{}); err != nil {
			return err
		}
		wait.Sleep(stream.Context(), 2*changePause)
	}
	return rpc.Unavailable("this process has no access table yet")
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
