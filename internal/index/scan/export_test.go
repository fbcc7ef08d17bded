package scan

import (
	"context"
	"slices"

	"github.com/spur-search/spur/internal/wire"
)

// SearchSlowDisk searches as if reads had been slow, and reports whether it read ahead.
func SearchSlowDisk(ctx context.Context, shard Replica, req *wire.SearchRequest, run Run) (hits []*wire.Hit, readAhead bool, err error) {
	s := scan{window: newWindow(req.After, nil, false), resp: new(wire.SearchResponse)}
	_, err = serve(ctx, []Replica{shard}, req.View, run, func(r *request) error {
		s.request, r.run.Disk.Slow = r, slowReads
		return s.serve(req)
	})
	return s.resp.Hits, slices.ContainsFunc(s.streams, func(st *stream) bool { return st.scout != nil }), err
}
