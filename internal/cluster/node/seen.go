package node

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/wire"
)

const seenFile = "seen"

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

// saveSeen notes how far a table that is proved has come.
func (f *feed) saveSeen() error {
	last := f.loadSeen()
	if last.Epoch > 0 && last.History != f.history {
		last.Left = append(last.Left, last.History)
	}
	last.Left = slices.DeleteFunc(last.Left, func(history uint64) bool { return history == f.history })
	last.History = f.history
	last.Epoch, last.Hash = f.table.Position()
	data, err := json.Marshal(last)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(f.Dir, seenFile), frame.Seal(data, 0))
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
