package scan

import (
	"context"
	"slices"

	"github.com/spur-search/spur/internal/wire"
)

// FollowsReaders reports whether a scan would go through what its caller can read, and not the query's lists.
func FollowsReaders(ctx context.Context, shard Replica, view *wire.View, run Run) (chosen bool, err error) {
	_, err = serve(ctx, []Replica{shard}, view, run, func(r *request) error {
		r.reading = r.shards[0]
		_, chosen = r.readableSources(r.newCoverer(r.reading).cover(r.Root).cost())
		return nil
	})
	return chosen, err
}

// SearchSlowDisk searches as if reads had been slow, and reports whether it read ahead.
func SearchSlowDisk(ctx context.Context, shard Replica, req *wire.SearchRequest, run Run) (hits []*wire.Hit, readAhead bool, err error) {
	s := scan{window: newWindow(req.After, nil, false), resp: new(wire.SearchResponse)}
	_, err = serve(ctx, []Replica{shard}, req.View, run, func(r *request) error {
		s.request, r.slow = r, slowReads
		return s.serve(req)
	})
	return s.resp.Hits, slices.ContainsFunc(s.streams, func(st *stream) bool { return st.scout != nil }), err
}
