package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
)

// A disk that hangs fails no call, so nothing else tells of it. Its process would go on reporting replicas that can't apply the log, and the
// leader would wait for them for ever. So a process falls silent while its disk hangs, and its replicas are built elsewhere as for any that is down.

const (
	diskProbeFile  = "probe"
	diskProbeEvery = 10 * time.Second
	// hungAfter is far above a sync on a disk that is only busy.
	hungAfter = 30 * time.Second
)

// diskWatch is safe for concurrent use.
type diskWatch struct{ isHung atomic.Bool }

// run calls probe now and then, until ctx ends. It doesn't wait for one that hangs.
func (w *diskWatch) run(ctx context.Context, probe func()) {
	for wait.Sleep(ctx, diskProbeEvery) {
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			probe()
		}()
		select {
		case <-ended:
			continue
		case <-time.After(hungAfter):
		}
		slog.Error("the disk hangs, so this process counts as down until it answers")
		w.isHung.Store(true)
		select {
		case <-ended:
			w.isHung.Store(false)
		case <-ctx.Done():
		}
	}
}

// probeDisk ignores errors, since a disk that gives any doesn't hang.
func (n *Node) probeDisk() {
	file, err := os.OpenFile(filepath.Join(n.Dir, diskProbeFile), os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o600)
	if err == nil {
		_, _ = file.Write([]byte{0})
		_ = file.Close()
	}
}
