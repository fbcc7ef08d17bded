package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/wire"
)

const (
	seenFile = "seen"
	// seenEvery is how far back a rollback may go, after a crash, without a process noticing.
	seenEvery = time.Second
	// The file has one size, and fits a sector, so it is overwritten in place and never synced. That leaves room for maxLeft histories.
	seenBytes = 500
	maxLeft   = 16
)

// seen is the newest entry of the log that a process has noted on its disk. A log that lacks it was rolled
// back, and has lost answered writes. A recovery loses entries too, but begins another history.
type seen struct {
	History uint64 `json:"history"`
	Epoch   uint64 `json:"epoch"`
	Hash    uint64 `json:"hash"`
	// Left lists the histories that the process followed before. No recovery returns to one.
	Left []uint64 `json:"left,omitempty"`
}

// loadSeen returns the zero seen if the file is absent or damaged, since that proves nothing.
func (n *Node) loadSeen() seen {
	data, err := os.ReadFile(filepath.Join(n.Dir, seenFile))
	if err == nil {
		data, err = frame.Unseal(data)
	}
	var last seen
	if err != nil || json.Unmarshal(data, &last) != nil {
		return seen{}
	}
	return last
}

// keepSeen notes how far a table that is proved has come, and does so once more when ctx ends.
func (f *feed) keepSeen(ctx context.Context) {
	complaints := rate.Sometimes{Interval: saveEvery}
	for running := true; running; {
		running = wait.Sleep(ctx, seenEvery)
		if err := f.saveSeen(); err != nil {
			complaints.Do(func() { slog.Warn("can't note how far the log has come", "error", err) })
		}
	}
}

func (f *feed) saveSeen() error {
	last := f.loadSeen()
	if last.Epoch > 0 && last.History != f.history {
		last.Left = append(last.Left, last.History)
	}
	last.Left = slices.DeleteFunc(last.Left, func(history uint64) bool { return history == f.history })
	last.Left, last.History = last.Left[max(0, len(last.Left)-maxLeft):], f.history
	last.Epoch, last.Hash = f.table.Position()
	data, err := json.Marshal(last)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(f.Dir, seenFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	sealed := frame.Seal(fmt.Appendf(nil, "%-*s", seenBytes, data), 0)
	_, err = file.Write(sealed)
	return errors.Join(err, file.Truncate(int64(len(sealed))), file.Close())
}

// isLostIn reports whether a log shows that it lacks the entry.
func (s seen) isLostIn(log *wire.GetCheckpointsResponse) bool {
	if log.History != s.History {
		return slices.Contains(s.Left, log.History)
	}
	if s.Epoch > log.Head {
		return true
	}
	behind := log.Head - s.Epoch
	return behind < uint64(len(log.Hashes)) && log.Hashes[uint64(len(log.Hashes))-1-behind] != s.Hash
}

// reportRollback returns nil once the process may join the log. If that lacks what the process has seen, the catalogs stop instead.
func (n *Node) reportRollback(ctx context.Context) error {
	last := n.loadSeen()
	if last.Epoch == 0 {
		return nil
	}
	log, err := n.Catalog.GetCheckpoints(ctx, &wire.GetCheckpointsRequest{WithHashes: true})
	if err != nil || !last.isLostIn(log) {
		return err
	}
	slog.Error("the log lacks an entry that this process was given, so it was rolled back; the cluster stops until `spur recover`", "epoch", last.Epoch)
	report := &wire.Command_ReportLostEntry{ReportLostEntry: &wire.ReportLostEntry{Epoch: last.Epoch, Hash: last.Hash}}
	_, err = n.Catalog.Submit(ctx, &wire.Command{Kind: report, History: log.History})
	return err
}
