package shard

import (
	"bytes"

	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/wire"
)

// earlierPatches are one blob's live locations in one history that arrived before patch.RecordFormat.
// Nothing but those locations says when that was. So if a push gives one a new date or a new key, the shard hands its arrival on.
type earlierPatches struct {
	spans locations.Spans
	// byID is nil until a push needs it.
	byID map[string]locations.Ref
}

// handOn takes each of a push's events for the blob.
func (p *earlierPatches) handOn(e *locations.Event) {
	if !wire.IsHistory(e.Repo) || e.Word == 0 || len(p.spans) == 0 {
		return
	}
	id := earlierID(e.Repo, e.Path)
	if id == "" {
		return
	}
	if p.byID == nil {
		p.byID = map[string]locations.Ref{}
		p.spans.Each(locations.Forever-1, locations.Everything{}, func(at locations.Ref) {
			if at.Repo() == e.Repo {
				p.byID[earlierID(e.Repo, at.Path())] = at
			}
		})
	}
	// A refill adds a location just as it was. Twins must agree on its arrival, and one may have lost it.
	if at, isLive := p.byID[id]; isLive && (at.Date() != e.Date || !bytes.Equal(at.Path(), e.Path)) {
		e.Arrived = at.Arrived()
	}
}

// earlierID returns "" for a later patch, and for a mark.
func earlierID(history uint32, key []byte) string {
	if record := patch.RecordOf(key); !patch.IsMark(key) && record.Push == 0 {
		return record.EarlierID(history, patch.Path(key))
	}
	return ""
}
