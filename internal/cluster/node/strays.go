package node

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/internal/wire"
)

const (
	shardPrefix = "shard-"
	// longestDropPause spaces the attempts to remove a folder whose shard has no replica that is well.
	longestDropPause = 30 * time.Second
)

func (n *Node) shardDir(shard uint32) string { return shardDirIn(n.Dir, shard) }

func shardDirIn(dir string, shard uint32) string {
	return filepath.Join(dir, shardPrefix+strconv.Itoa(int(shard)))
}

// shardOfFolder takes the name of a shard's folder, or of one that was made beside it or set aside.
func shardOfFolder(name string) (shard uint32, ok bool) {
	digits, ours := strings.CutPrefix(strings.TrimSuffix(name, filepath.Ext(name)), shardPrefix)
	number, err := strconv.ParseUint(digits, 10, 32)
	return uint32(number), ours && err == nil
}

// shardsIn returns the shards that have a folder in dir.
func shardsIn(dir string) *roaring.Bitmap {
	shards := roaring.New()
	entries, _ := os.ReadDir(dir) // What can't be listed can't be lent or removed either.
	for _, entry := range entries {
		if number, ok := shardOfFolder(entry.Name()); ok {
			shards.Add(number)
		}
	}
	return shards
}

// startDroppingStrays repeats dropStrays until it succeeds. No other shard may be hosted until stop has returned.
func (f *feed) startDroppingStrays(ctx context.Context, cluster string, hosted map[uint32]*host) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var task sync.WaitGroup
	task.Go(func() {
		pauses := wait.Doubling(retryPause, longestDropPause)
		for {
			err := f.dropStrays(ctx, cluster, hosted)
			if err == nil || !wait.Sleep(ctx, pauses.NextBackOff()) {
				return
			}
			slog.Warn("can't yet remove replicas that have moved", "error", err)
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}

// dropStrays removes the folders of replicas that now live elsewhere. It goes on past a failure, and returns the first.
func (f *feed) dropStrays(ctx context.Context, cluster string, hosted map[uint32]*host) error {
	entries, err := os.ReadDir(f.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if number, ours := shardOfFolder(entry.Name()); ours && hosted[number] == nil {
			err = cmp.Or(err, f.dropStray(ctx, filepath.Join(f.Dir, entry.Name()), cluster, number))
		}
	}
	return err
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
	waiting := f.awaitHandover(ctx, number) // Before the log is asked, which then knows of any push that was given up.
	kept, err := f.askCatalog(ctx, &wire.GetCheckpointsRequest{Shard: number})
	if err != nil {
		return err
	}
	switch {
	case kept.Renewal != nil:
		return setAside(dir, f.shardDir(number)) // Any of its files may stand in for one of a checkpoint.
	case waiting != nil:
		return waiting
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
