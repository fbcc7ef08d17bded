package searcher

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/wire"
)

// An answer pins its snapshot only once it has taken so long, which spares a quick one the call. Both are far less than a snapshot outlasts its promise.
const (
	pinExportAfter = 200 * time.Millisecond
	pinAnswerAfter = 2 * time.Second
)

// pinSnapshot keeps a snapshot from expiring, from some time on. If the pin fails, the snapshot may expire all the same.
// Only a lingering pin has a greatest age, so a request whose caller may have chosen the snapshot holds no other kind.
func (s *Searcher) pinSnapshot(ctx context.Context, epoch uint64, after time.Duration, chosen bool) (unpin func()) {
	ctx, cancel := context.WithCancel(ctx)
	pin := &wire.PinRequest{Snapshot: epoch, Linger: chosen}
	pinning := time.AfterFunc(after, func() { s.holdPin(ctx, pin) })
	return func() {
		pinning.Stop()
		cancel()
	}
}

// holdPin tries until the pin is held or refused. Without it, a split may retire a shard that the answer still asks.
func (s *Searcher) holdPin(ctx context.Context, pin *wire.PinRequest) {
	_ = askThroughOutage(ctx, func() error { return s.Catalog.HoldPin(ctx, pin) }, func() bool { return true })
}

// FormatSnapshot names a point of the log for callers. It has the entry's hash, since a log that is rolled back gives its epochs anew.
func FormatSnapshot(at wire.Point) string {
	return fmt.Sprintf("%s-%d-%016x", at.Cluster.Id, at.Epoch, at.Hash)
}

// ParseSnapshot returns a snapshot's epoch. Whatever is read there must pass CheckSnapshot.
func ParseSnapshot(snapshot string) (uint64, error) {
	_, rest, _ := strings.Cut(snapshot, "-")
	number, _, _ := strings.Cut(rest, "-")
	epoch, err := strconv.ParseUint(number, 10, 64)
	if err != nil || epoch == 0 {
		return 0, api.Errorf(api.CodeInvalidRequest, "Pass the snapshot of a search's answer unchanged.", "that is not a snapshot")
	}
	return epoch, nil
}

// CheckSnapshot fails unless a snapshot names the point that the catalog has at its epoch.
func CheckSnapshot(snapshot string, at wire.Point) error {
	switch {
	case snapshot == FormatSnapshot(at):
		return nil
	case strings.HasPrefix(snapshot, at.Cluster.Id+"-"):
		return errOtherEntry()
	}
	return api.Errorf(api.CodeInvalidRequest, "Search again, and pass that answer's snapshot.", "the snapshot is not one of this cluster's")
}

func errOtherEntry() error {
	return api.Errorf(api.CodeSnapshotExpired, "Search again from the first page.", "that snapshot is from before the cluster was upgraded, or put back to an earlier state")
}

// enterAt is enterAndStart at the snapshot that a request names, unless that is "". Like a
// cursor, a snapshot only chooses the epoch of the content: the catalog decides the rights.
func (s *Searcher) enterAt(d *driver, snapshot string, req *wire.BeginRequest, need admit.Need) (*job, error) {
	if snapshot == "" {
		return s.enterAndStart(d, req, need)
	}
	epoch, err := ParseSnapshot(snapshot)
	if err != nil {
		return nil, err
	}
	if req.Snapshot != 0 && req.Snapshot != epoch {
		return nil, errCursor("belongs to another snapshot")
	}
	req.NewQuery, req.Snapshot = req.Snapshot == 0, epoch
	j, err := s.enterAndStart(d, req, need)
	if err == nil {
		err = CheckSnapshot(snapshot, j.begin.Snapshot())
	}
	return j, err
}

// checkStillKept is for an answer that lacks shards. They refuse a snapshot that has expired since the request
// began, and that isn't their fault. Only one that the caller chose can be so old.
func (j *job) checkStillKept(ctx context.Context, req *wire.BeginRequest) error {
	if req.Snapshot == 0 || j.gaps.missing.IsEmpty() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, leastRound)
	defer cancel()
	if _, err := j.Catalog.Begin(ctx, req); api.HasCode(err, api.CodeSnapshotExpired) {
		return err
	}
	return nil
}
