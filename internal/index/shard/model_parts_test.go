package shard

import (
	"bytes"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// linesMayDiffer reports whether the query can give identical files different lines.
func (q *modelQuery) linesMayDiffer() bool {
	var hasAndInOr func(e *query.Expr) bool
	hasAndInOr = func(e *query.Expr) bool {
		return slices.ContainsFunc(e.Kids, func(kid *query.Expr) bool { return e.Op == query.Or && kid.Op == query.And || hasAndInOr(kid) })
	}
	return hasAndInOr(q.Root) || slices.ContainsFunc(q.Terms, func(t query.Term) bool { return t.Kind == query.Symbol || t.Kind == query.Uses })
}

// checkParts requires that a ranked file has its best locations, each with its own lines, and no two parts with the same.
func checkParts(w *world, req *wire.SearchRequest, run scan.Run, q *modelQuery, hit *wire.Hit, want modelHit) {
	shown := want.places[:min(len(want.places), int(req.Detail.MaxLocations))]
	if len(shown) < 2 || !q.linesMayDiffer() {
		w.checkFile(req, run, hit, want)
		return
	}
	file := hit.File
	if file == nil {
		file = w.fetch(&wire.FetchRequest{View: req.View, Detail: req.Detail}, w.want(hit), run)
	}
	left, maxLines := slices.Clone(shown), int(req.Detail.MaxLines)
	for i, part := range file.Parts() {
		isInPart := func(p *modelPlace) bool {
			return slices.ContainsFunc(part.Locations, func(at *wire.Location) bool { return p.repo == at.Repo && p.path == string(at.Path) })
		}
		require.NotEmpty(w.t, left, req)
		wantedPart := modelHit{places: left[:1:1], isCut: len(shown) < len(want.places)}
		q.addLines(&wantedPart, left[0], false)
		for _, p := range left[1:] {
			if !isInPart(p) {
				continue
			}
			wantedPart.places = append(wantedPart.places, p)
			var own modelHit
			q.addLines(&own, p, false)
			if !slices.Equal(own.lines, wantedPart.lines) {
				require.Equal(w.t, own.shown(maxLines), wantedPart.shown(maxLines), "lines at %v of %v", p, req)
			}
		}
		w.checkFile(req, run, &wire.Hit{Key: hit.Key, File: part}, wantedPart)
		left = slices.DeleteFunc(left, isInPart)
		for _, earlier := range file.Parts()[:i] {
			require.False(w.t, earlier.MoreLines == part.MoreLines && bytes.Equal(earlier.Lines, part.Lines), "two parts are alike for %v", req)
		}
	}
	require.Empty(w.t, left, req)
}
