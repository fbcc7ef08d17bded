package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/internal/wire"
)

const shardPrefix = "shard-"

func (n *Node) shardDir(shard uint32) string {
	return filepath.Join(n.Dir, shardPrefix+strconv.Itoa(int(shard)))
}

// dropStrays removes the folders of replicas that now live elsewhere.
func (f *feed) dropStrays(ctx context.Context, cluster string, hosted map[uint32]*host) {
	entries, err := os.ReadDir(f.Dir)
	for _, entry := range entries {
		digits, ours := strings.CutPrefix(strings.TrimSuffix(entry.Name(), filepath.Ext(entry.Name())), shardPrefix)
		number, bad := strconv.ParseUint(digits, 10, 32)
		if ours && bad == nil && hosted[uint32(number)] == nil && err == nil {
			err = f.dropStray(ctx, filepath.Join(f.Dir, entry.Name()), cluster, uint32(number))
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && ctx.Err() == nil {
		slog.Warn("can't remove replicas that have moved", "error", err)
	}
}

// dropStray sets a folder aside instead if it may have something that the cluster lacks.
func (f *feed) dropStray(ctx context.Context, dir, cluster string, number uint32) error {
	contents, _ := shard.Inspect(dir) // Without a manifest its files are of no use.
	if contents == nil {
		return os.RemoveAll(dir)
	}
	if f.foreign(contents.Position, cluster, number) || f.predatesRecovery(contents.Position) {
		return aside.Move(dir)
	}
	kept, err := f.askCatalog(ctx, &wire.GetCheckpointsRequest{Shard: number})
	if err != nil {
		return err
	}
	if kept.Renewal != nil || kept.LastLoss > contents.Epoch {
		return aside.Move(dir)
	}
	if !kept.AnyDamaged {
		if err := os.RemoveAll(aside.Rescued(dir)); err != nil {
			return err
		}
	}
	return os.RemoveAll(dir)
}
