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

// shardOfFolder takes the name of a shard's folder, or of one that was made beside it or set aside.
func shardOfFolder(name string) (shard uint32, ok bool) {
	digits, ours := strings.CutPrefix(strings.TrimSuffix(name, filepath.Ext(name)), shardPrefix)
	number, err := strconv.ParseUint(digits, 10, 32)
	return uint32(number), ours && err == nil
}

// dropStrays removes the folders of replicas that now live elsewhere.
func (f *feed) dropStrays(ctx context.Context, cluster string, hosted map[uint32]*host) {
	entries, err := os.ReadDir(f.Dir)
	for _, entry := range entries {
		number, ours := shardOfFolder(entry.Name())
		if ours && hosted[number] == nil && err == nil {
			err = f.dropStray(ctx, filepath.Join(f.Dir, entry.Name()), cluster, number)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && ctx.Err() == nil {
		slog.Warn("can't remove replicas that have moved", "error", err)
	}
}

// dropStray keeps what a folder may have and the cluster lack.
func (f *feed) dropStray(ctx context.Context, dir, cluster string, number uint32) error {
	contents, _ := shard.Inspect(dir) // It is nil if the manifest is lost.
	if isLeftover := dir != f.shardDir(number); isLeftover && contents == nil {
		return os.RemoveAll(dir)
	}
	if contents != nil && (f.foreign(contents.Position, cluster, number) || f.predatesRecovery(contents.Position)) {
		return setAside(dir, f.shardDir(number))
	}
	kept, err := f.askCatalog(ctx, &wire.GetCheckpointsRequest{Shard: number})
	if err != nil {
		return err
	}
	switch {
	case kept.Renewal != nil:
		return setAside(dir, f.shardDir(number)) // Any of its files may stand in for one of a checkpoint.
	case mayHaveLastCopy(contents, kept):
		return discard(dir, f.shardDir(number))
	}
	return errors.Join(os.RemoveAll(aside.Rescued(dir)), os.RemoveAll(dir))
}

// mayHaveLastCopy takes nil for a folder that has lost its manifest. While a repository is damaged, any
// folder's segments may have a part of it that no checkpoint has.
func mayHaveLastCopy(contents *shard.Contents, kept *wire.GetCheckpointsResponse) bool {
	return kept.Renewal != nil || kept.AnyDamaged || contents != nil && kept.LastLoss > contents.Epoch
}
