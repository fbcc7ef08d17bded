package scan

import (
	"crypto/sha256"
	"fmt"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/wire"
)

// describeShare gives a piece the next of the file's best locations, and no lines. The file is one alias of a
// spread blob, so each location comes with what a gateway needs to rank and group it among those of the others.
func (d *describer) describeShare(out *wire.File, want *wire.Want, detail *wire.Detail) {
	limit := int(min(want.LocationsGiven+want.Share, detail.GetMaxLocations()))
	found := d.ranker.ranked(limit + 1)
	given := min(int(want.LocationsGiven), len(found))
	end := given + len(d.fit(found[given:max(given, min(limit, len(found)))]))
	out.Locations, out.MoreLocations = d.query.copyLocations(found[given:end]), end < len(found)
	if len(out.Locations) == 0 {
		return
	}
	// Parts are numbered as they first appear, so more locations would give these the same numbers.
	readings := map[locations.Ref]*wire.Reading{}
	for number, part := range d.partsOf(found[:end], detail) {
		reading := &wire.Reading{Part: uint32(number), Lines: d.digestOfLines(part[0], detail)}
		for _, at := range part {
			readings[at] = reading
		}
	}
	for i, at := range found[given:end] {
		out.Locations[i].Rank, out.Locations[i].Reading = d.rankOf(at), readings[at]
	}
}

// rankOf orders a file's locations as ranker.ranked does, up to their paths.
func (d *describer) rankOf(at locations.Ref) uint64 {
	if d.query.NewestFirst {
		return uint64(^at.Date())<<8 | uint64(d.file.tierOf(at))
	}
	class := rank.Other
	if len(d.ranker.classes) > 1 {
		class = d.ranker.classAt(at)
	}
	return uint64(RankOf(class, d.file.tierOf(at)))
}

// digestOfLines is the same for two locations of one content, on any shards, only if they show the same lines.
func (d *describer) digestOfLines(at locations.Ref, detail *wire.Detail) []byte {
	if !d.linesDependOnLocation() {
		return nil
	}
	lines, digest := d.linesToCompare(at, detail), sha256.New()
	digest.Write(lines.Lines)
	fmt.Fprint(digest, lines.MoreLines)
	if lines.Rest != nil { // They are too long to compare, so the locations must be read alike.
		fmt.Fprint(digest, d.termsShownAt(at))
		if d.query.readsCode() {
			fmt.Fprint(digest, grammarAt(at))
		}
		for _, term := range d.query.qualifiedTerms {
			fmt.Fprint(digest, d.file.ownedLinesAt(term, at))
		}
	}
	return digest.Sum(nil)[:16]
}
