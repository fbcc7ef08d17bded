package scan

import (
	"bytes"

	"github.com/spur-search/spur/internal/index/lines"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/wire"
)

// describer chooses the locations and the lines that a hit shows.
type describer struct {
	query   *compiled
	meter   *meter.Meter
	file    *file
	ranker  *ranker
	chooser *lines.Chooser
	// room is the bytes of files that the response may still take.
	room int
}

// describe returns a piece of the file's locations and lines, or nil if it is no hit. want may be nil.
func (d *describer) describe(want *wire.Want, detail *wire.Detail) *wire.File {
	if !d.file.locate() {
		return nil
	}
	out := d.newPiece()
	isHit := true
	switch {
	case want.GetPending() != nil: // The piece that found them has verified the file.
		d.addPendingLines(out, want, detail)
	case want.GetShare() > 0:
		d.describeShare(out, want, detail)
	case detail.GetUnranked():
		isHit = d.describeUnranked(out, want, detail)
	default:
		isHit = d.describeRanked(out, want, detail)
	}
	if !isHit {
		return nil
	}
	d.meter.ChargeAnswer(out)
	return out
}

func (d *describer) newPiece() *wire.File {
	return &wire.File{Blob: bytes.Clone(d.file.id[:]), Lossy: d.file.cursors.segment.Info(d.file.doc).Flags&segment.Lossy != 0}
}

// describeUnranked gives a piece the next locations that have the same lines, and those lines.
func (d *describer) describeUnranked(out *wire.File, want *wire.Want, detail *wire.Detail) (isHit bool) {
	if !want.GetSkipLocations() && !d.addAnyLocations(out, want.GetAfterLocation(), detail) {
		return false
	}
	if !d.linesDependOnLocation() {
		d.addLines(out, want, detail, d.query.lineTerms, symbols.None)
		return true
	}
	for _, at := range d.locationsAfter(want.GetAfterLocation(), 1) {
		d.addLinesAt(at, out, want, detail)
	}
	return true
}

// describeRanked gives a piece the best locations, and their best lines.
func (d *describer) describeRanked(out *wire.File, want *wire.Want, detail *wire.Detail) (isHit bool) {
	limit := int(detail.GetMaxLocations())
	if want.GetSkipLocations() && want.GetPart() == 0 {
		limit = 0 // The lines are those of the best location.
	}
	found := d.ranker.ranked(limit + 1)
	if len(found) == 0 {
		return false
	}
	out.MoreLocations = len(found) > limit && !want.GetSkipLocations()
	if limit == 0 {
		d.addLinesAt(found[0], out, want, detail)
		return true
	}
	parts := d.partsOf(found[:min(limit, len(found))], detail)
	if int(want.GetPart()) >= len(parts) {
		return false
	}
	d.describePart(parts[want.GetPart()], out, want, detail)
	if isLaterPiece := want.GetSkipLocations() || want.GetLocationsGiven() > 0; isLaterPiece {
		return true
	}
	for number := 1; number < len(parts); number++ {
		piece := d.newPiece()
		piece.MoreLocations = out.MoreLocations
		d.describePart(parts[number], piece, &wire.Want{Part: uint32(number)}, detail)
		out.LaterParts = append(out.LaterParts, piece)
	}
	return true
}

// describePart gives a piece those of a part's locations that earlier pieces didn't, and then its lines.
func (d *describer) describePart(part []locations.Ref, out *wire.File, want *wire.Want, detail *wire.Detail) {
	if want.GetSkipLocations() {
		d.addLinesAt(part[0], out, want, detail)
		return
	}
	given := min(int(want.GetLocationsGiven()), len(part))
	out.Locations = d.query.copyLocations(d.fit(part[given:]))
	given += len(out.Locations)
	switch {
	case given < len(part):
		out.Rest = &wire.Want{Shard: d.file.shard.number, Blob: out.Blob, Part: want.GetPart(), LocationsGiven: uint32(given)}
	case want.GetPart() > 0 && d.room <= 0: // Only one line of a file may run over the room.
		out.Rest = &wire.Want{Shard: d.file.shard.number, Blob: out.Blob, Part: want.GetPart(), SkipLocations: true}
	default:
		d.addLinesAt(part[0], out, want, detail)
	}
}

// addLinesAt is addLines for one location.
func (d *describer) addLinesAt(at locations.Ref, out *wire.File, want *wire.Want, detail *wire.Detail) {
	terms := d.termsShownAt(at)
	d.file.chooseOwnedLines(at)
	d.addLines(out, want, detail, terms, grammarAt(at))
}

// locationsAfter returns the reader's first matching locations after one, which may be nil, in no order of rank.
func (d *describer) locationsAfter(after *wire.Location, limit int) []locations.Ref {
	last := locations.Event{Path: after.GetPath(), Attributes: linguist.Attributes(after.GetAttributes()), Repo: after.GetRepo()}
	return d.file.spans.Page(d.file.view.ContentEpoch, d.file.matchingFor(reader, true), last, limit, d.file.buffers.refs)
}

// addAnyLocations gives a file its locations after one, for as long as they have the same lines, and reports whether it is a hit.
func (d *describer) addAnyLocations(out *wire.File, after *wire.Location, detail *wire.Detail) bool {
	limit := int(detail.GetMaxLocations())
	found := d.locationsAfter(after, limit+1)
	if len(found) == 0 {
		return len(d.file.best(true, 1)) > 0
	}
	out.Locations = d.query.copyLocations(d.fit(d.withSameLines(found[:min(limit, len(found))])))
	out.MoreLocations = len(out.Locations) < len(found)
	return true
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

func (c *compiled) copyLocations(found []locations.Ref) []*wire.Location {
	values, pointers := make([]wire.Location, len(found)), make([]*wire.Location, len(found))
	var path []byte
	for i, at := range found {
		if !bytes.Equal(path, at.Path()) {
			path = bytes.Clone(at.Path())
		}
		pointers[i] = &values[i]
		values[i].Repo, values[i].Path, values[i].Language = at.Repo(), path, languageAt(at)
		values[i].Attributes, values[i].Date = uint64(at.Attributes()), uint32(at.Date())
		if c.isWatch {
			values[i].Arrived = at.Arrived()
		}
	}
	return pointers
}
