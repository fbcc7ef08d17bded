package scan

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/wire"
)

// describer chooses the locations and the lines that a hit shows.
type describer struct {
	*ranker
	*lineBuffers
	// room is the bytes of files that the response may still take.
	room int
}

// describe returns a piece of the file's locations and lines, or nil if it is no hit. want may be nil.
func (d *describer) describe(want *wire.Want, detail *wire.Detail) *wire.File {
	if !d.locate() {
		return nil
	}
	out := &wire.File{Blob: bytes.Clone(d.id[:]), Lossy: d.cursors.segment.Info(d.doc).Flags&segment.Lossy != 0}
	if want.GetPending() != nil { // The piece that found them has verified the file.
		d.addPendingLines(out, want, detail)
		d.chargeAnswer(out)
		return out
	}

	// A piece has one set of lines. Its definitions are those of its first location.
	grammar := symbols.None
	if detail.GetUnranked() {
		if !want.GetSkipLocations() && !d.addAnyLocations(out, want.GetAfterLocation(), detail) {
			return nil
		}
		if d.readsCode() {
			for _, at := range d.locationsAfter(want.GetAfterLocation(), 1) {
				grammar = grammarAt(at)
				d.chooseOwnedLines(at)
			}
		}
	} else {
		limit := int(detail.GetMaxLocations())
		if want.GetSkipLocations() {
			limit = 0
		}
		found := d.ranked(limit + 1)
		if len(found) == 0 {
			return nil
		}
		grammar = grammarAt(found[0])
		d.chooseOwnedLines(found[0])
		out.MoreLocations = len(found) > limit && !want.GetSkipLocations()
		d.addBestLocations(out, found[:min(limit, len(found))], int(want.GetLocationsGiven()))
	}
	if out.Rest == nil {
		d.addLines(out, want, detail, grammar)
	}
	d.chargeAnswer(out)
	return out
}

// locationsAfter returns the reader's first matching locations after one, which may be nil, in no order of rank.
func (d *describer) locationsAfter(after *wire.Location, limit int) []locations.Ref {
	last := locations.Event{Path: after.GetPath(), Attributes: linguist.Attributes(after.GetAttributes()), Repo: after.GetRepo()}
	return d.spans.Page(d.view.ContentEpoch, d.matchingFor(reader, true), last, limit, d.refs)
}

// addAnyLocations gives a file its locations after one, for as long as they have the same lines, and reports whether it is a hit.
func (d *describer) addAnyLocations(out *wire.File, after *wire.Location, detail *wire.Detail) bool {
	limit := int(detail.GetMaxLocations())
	found := d.locationsAfter(after, limit+1)
	if len(found) == 0 {
		return len(d.best(true, 1)) > 0
	}
	out.Locations = copyLocations(d.fit(d.withSameLines(found[:min(limit, len(found))])))
	out.MoreLocations = len(out.Locations) < len(found)
	return true
}

// withSameLines cuts locations off at the first whose lines may differ. Only those of symbol: and uses: depend on the location.
func (d *describer) withSameLines(found []locations.Ref) []locations.Ref {
	for i := 1; i < len(found) && d.readsCode(); i++ {
		if !d.defineAlike(found[i-1], found[i]) {
			return found[:i]
		}
	}
	return found
}

func (d *describer) defineAlike(a, b locations.Ref) bool {
	if grammarAt(a) != grammarAt(b) {
		return false
	}
	return bytes.Equal(a.Path(), b.Path()) || !slices.ContainsFunc(d.qualifiedTerms, func(term int) bool {
		return !slices.Equal(d.ownedLinesAt(term, a), d.ownedLinesAt(term, b))
	})
}

// addBestLocations gives a file those of its locations that earlier pieces didn't.
func (d *describer) addBestLocations(out *wire.File, found []locations.Ref, given int) {
	out.Locations = copyLocations(d.fit(found[min(given, len(found)):]))
	given += len(out.Locations)
	if given < len(found) {
		out.Rest = &wire.Want{Shard: d.Shard, Blob: out.Blob, LocationsGiven: uint32(given)}
	}
}

// fit returns the first locations, up to the one that uses up the response's room.
func (d *describer) fit(found []locations.Ref) []locations.Ref {
	const perLocation = 64
	for i, at := range found {
		d.room -= perLocation + len(at.Path())
		if d.room <= 0 {
			return found[:i+1]
		}
	}
	return found
}

func copyLocations(found []locations.Ref) []*wire.Location {
	values, pointers := make([]wire.Location, len(found)), make([]*wire.Location, len(found))
	var path []byte
	for i, at := range found {
		if !bytes.Equal(path, at.Path()) {
			path = bytes.Clone(at.Path())
		}
		pointers[i] = &values[i]
		values[i].Repo, values[i].Path, values[i].Language = at.Repo(), path, at.Language()
		values[i].Attributes = uint64(at.Attributes())
	}
	return pointers
}
