package searcher

import (
	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/wire"
)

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
	req.Snapshot = epoch
	j, err := s.enterAndStart(d, req, need)
	if err == nil && snapshot != FormatSnapshot(j.begin.Cluster, epoch) {
		err = api.Errorf(api.CodeInvalidRequest, "Search again, and pass that answer's snapshot.", "the snapshot is not one of this cluster's")
	}
	return j, err
}
