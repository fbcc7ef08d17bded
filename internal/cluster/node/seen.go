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

	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

const (
	seenFile = "seen"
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
	// Writer tells the entry from another at its epoch when the log no longer has hashes so old.
	Writer uint64 `json:"writer"`
	// Store is the objstore.Fingerprint of the process's store at that time. Earlier releases noted none.
	Store uint32 `json:"store,omitempty"`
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

// keepSeen notes each advance of a table that is proved, and does so once more when ctx ends. A slow disk holds up only this.
func (f *feed) keepSeen(ctx context.Context) {
	complaints := rate.Sometimes{Interval: saveEvery}
	save := func(note seen) {
		note.Store = objstore.Fingerprint(f.Store)
		if err := f.saveSeen(note); err != nil {
			complaints.Do(func() { slog.Warn("can't note how far the log has come", "error", err) })
		}
	}
	note := f.loadSeen()
	// A table that was fetched whole, or saved by an earlier release, came with no update to note.
	if f.provedAt.GetEpoch() > 0 {
		note = note.movedTo(f.provedAt)
		save(note)
	}
	var noted *wire.Update
	for running := true; running; {
		running = f.advanced.Until(ctx, func() bool { return f.cache.Last() != noted }) == nil
		noted = f.cache.Last()
		if noted.GetHistory() != f.history {
			continue
		}
		note = note.movedTo(noted)
		save(note)
	}
}

// isBefore reports whether an update is newer, and of the same history if one is noted. Those of earlier releases name none.
func (s seen) isBefore(u *wire.Update) bool {
	return u.History != 0 && (s.Epoch == 0 || u.History == s.History) && u.Epoch > s.Epoch
}

func (s seen) movedTo(u *wire.Update) seen {
	left := slices.Clone(s.Left)
	if s.Epoch > 0 && s.History != u.History {
		left = append(left, s.History)
	}
	left = slices.DeleteFunc(left, func(history uint64) bool { return history == u.History })
	return seen{History: u.History, Epoch: u.Epoch, Hash: u.Hash, Writer: u.Writer, Store: s.Store, Left: left[max(0, len(left)-maxLeft):]}
}

func (n *Node) saveSeen(note seen) error {
	data, err := json.Marshal(note)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(n.Dir, seenFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	sealed := frame.Seal(fmt.Appendf(nil, "%-*s", seenBytes, data), 0)
	_, err = file.Write(sealed)
	return errors.Join(err, file.Truncate(int64(len(sealed))), file.Close())
}

// isLostIn reports whether a log shows that it lacks the entry. store is the fingerprint of the process's store now.
func (s seen) isLostIn(log *wire.GetCheckpointsResponse, store uint32) bool {
	if log.History != s.History {
		// A history on another store, such as a drill's, has replaced nothing in this one.
		return slices.Contains(s.Left, log.History) && s.Store == store
	}
	if s.Epoch > log.Head || s.Writer != 0 && s.Epoch > log.WriterEnd {
		return true
	}
	behind := log.Head - s.Epoch
	return behind < uint64(len(log.Hashes)) && log.Hashes[uint64(len(log.Hashes))-1-behind] != s.Hash
}

// reportRollback returns nil once the process may join the log. If that lacks what the process has seen, the catalogs stop instead.
// table is the access table from its disk, or nil. Neither file is synced, so after a power cut either may be the newer.
func (n *Node) reportRollback(ctx context.Context, table *access.Cache) error {
	last := n.loadSeen()
	if table != nil && last.isBefore(table.Last()) {
		last = last.movedTo(table.Last())
	}
	n.seenAtLoad.Store(&last)
	report, err := n.reportOfLoss(ctx, last)
	if report != nil {
		slog.Error("the log lacks an entry that this process was given, so it was rolled back; the cluster stops until `spur recover`", "epoch", last.Epoch)
		_, err = n.Catalog.Submit(ctx, report)
	}
	if err == nil {
		n.seenAtLoad.Store(&seen{})
	}
	return err
}

// reportOfLoss returns the command that reports an entry, or nil if the log isn't shown to lack it.
func (n *Node) reportOfLoss(ctx context.Context, last seen) (*wire.Command, error) {
	if last.Epoch == 0 {
		return nil, nil
	}
	log, err := n.Catalog.GetCheckpoints(ctx, &wire.GetCheckpointsRequest{WithHashes: true, Writer: last.Writer})
	if err != nil || !last.isLostIn(log, objstore.Fingerprint(n.Store)) {
		return nil, err
	}
	lost := &wire.Command_ReportLostEntry{ReportLostEntry: &wire.ReportLostEntry{Epoch: last.Epoch, Hash: last.Hash, Writer: last.Writer}}
	return &wire.Command{Kind: lost, History: log.History}, nil
}

// CheckLog implements wire.TablesServer. It doesn't wait for its report to be logged, since the log may take no write.
func (n *Node) CheckLog(ctx context.Context, _ *wire.Empty) (*wire.LogVerdict, error) {
	atLoad, last := n.seenAtLoad.Load(), n.loadSeen()
	if atLoad != nil && atLoad.Epoch > 0 {
		last = *atLoad
	}
	report, err := n.reportOfLoss(ctx, last)
	if err == nil && report == nil && atLoad == nil {
		return nil, rpc.Unavailable("this process has yet to read its access table, which may be newer than its note")
	}
	return &wire.LogVerdict{RolledBack: report != nil}, err
}
