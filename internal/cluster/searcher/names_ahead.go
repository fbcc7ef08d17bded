package searcher

import (
	"context"
	"slices"

	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

// nameAhead has the catalog's client learn the names of the hits so far.
func (j *job) nameAhead(ctx context.Context, parts []*fanout.Found, limit int) {
	var hits []*wire.Hit
	for _, part := range parts {
		for _, scan := range part.Scans {
			hits = append(hits, scan.Hits...)
		}
	}
	hits = inOrder(hits)
	var ids []uint32
	for _, hit := range hits[:min(limit, len(hits))] {
		for _, location := range hit.File.GetLocations() {
			ids = append(ids, location.Repo)
		}
	}
	if len(ids) == 0 || len(j.begin.Named) > 0 {
		return
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	done := make(chan struct{})
	j.namedAhead, j.aheadIDs = done, ids
	go func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leastCatalogTime)
		defer cancel()
		_, _ = j.Catalog.Describe(ctx, j.begin, ids[:min(len(ids), describeBatch)])
	}()
}
