package searcher

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/wire"
)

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
