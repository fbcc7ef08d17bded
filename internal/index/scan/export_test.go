package scan

import (
	"context"

	"github.com/spur-search/spur/internal/wire"
)

// SearchSlowDisk searches as if reads had been slow, and reports whether it read ahead.
func SearchSlowDisk(ctx context.Context, shard Replica, req *wire.SearchRequest, run Run) (hits []*wire.Hit, readAhead bool, err error) {
	s := search{req: req, resp: new(wire.SearchResponse)}
	_, err = serve(ctx, []Replica{shard}, req.View, run, func(j *job) error {
		s.scan, j.run.Disk.Slow = j.newScan(newWindow(req.After, nil, false), 0), slowReads
		s.each(j.shards, func(e entry) bool {
			readAhead = readAhead || e.stream != nil && e.stream.scout != nil
			return s.visit(e)
		})
		return s.err
	})
	return s.resp.Hits, readAhead, err
}
