package scan

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/wire"
)

// Fetch gives the locations and lines of the wanted files that are in these shards, in the
// order asked. It leaves out a file that is no hit for the view. Otherwise it is like Search.
func Fetch[R Replica](ctx context.Context, shards []R, req *wire.FetchRequest, run Run) (*wire.FetchResponse, error) {
	resp := new(wire.FetchResponse)
	answered, err := serve(ctx, shards, req.View, run, func(r *request) error {
		byNumber := make(map[uint32]*shardView, len(r.shards))
		for _, s := range r.shards {
			byNumber[s.Shard] = s
		}
		r.room = roomFor(req.MaxBytes)
		for _, want := range req.Wants {
			id, err := WantedBlob(want)
			if err != nil {
				return err
			}
			r.reading = byNumber[want.Shard]
			if r.reading == nil {
				continue
			}
			if r.room <= 0 {
				resp.Files = append(resp.Files, &wire.File{Blob: want.Blob, Rest: want})
				continue
			}
			r.file.start(id, found{})
			if !r.spend(costOfSeek) || len(r.file.best(false, 1)) == 0 {
				continue
			}
			if file := r.file.describe(want, req.Detail); file != nil && r.err == nil {
				resp.Files = append(resp.Files, file)
			}
		}
		resp.Work = r.finishWork()
		if r.stoppedEarly() {
			resp.OutOfBudget = true
			return nil
		}
		return r.err
	})
	if err != nil {
		return nil, err
	}
	resp.Answered = answered
	return resp, nil
}

// roomFor reads a request's limit on bytes, for which zero is none.
func roomFor(limit uint32) int { return cmp.Or(int(limit), math.MaxInt) }

// WantedBlob returns the id that a want names.
func WantedBlob(want *wire.Want) (blob.ID, error) {
	if len(want.Blob) != len(blob.ID{}) {
		return blob.ID{}, fmt.Errorf("a wanted blob's id has %d bytes", len(want.Blob))
	}
	return blob.ID(want.Blob), nil
}

// describe returns a piece of the file's locations and lines, or nil if it is no hit. want may be nil.
func (f *file) describe(want *wire.Want, detail *wire.Detail) *wire.File {
	if !f.locate() {
		return nil
	}
	out := &wire.File{Blob: bytes.Clone(f.id[:]), Lossy: f.cursors.segment.Info(f.doc).Flags&segment.Lossy != 0}
	if want.GetPending() != nil { // The piece that found them has verified the file.
		f.addPendingLines(out, want, detail)
		f.chargeAnswer(out)
		return out
	}

	// A piece has one set of lines. Its definitions are those of its first location.
	grammar := symbols.None
	if detail.GetUnranked() {
		if !want.GetSkipLocations() && !f.addAnyLocations(out, want.GetAfterLocation(), detail) {
			return nil
		}
		if f.hasSymbol {
			for _, at := range f.locationsAfter(want.GetAfterLocation(), 1) {
				grammar = grammarAt(at)
				f.chooseOwnedLines(at)
			}
		}
	} else {
		limit := int(detail.GetMaxLocations())
		if want.GetSkipLocations() {
			limit = 0
		}
		found := f.ranked(limit + 1)
		if len(found) == 0 {
			return nil
		}
		grammar = grammarAt(found[0])
		f.chooseOwnedLines(found[0])
		out.MoreLocations = len(found) > limit && !want.GetSkipLocations()
		f.addBestLocations(out, found[:min(limit, len(found))], int(want.GetLocationsGiven()))
	}
	if out.Rest == nil {
		f.addLines(out, want, detail, grammar)
	}
	f.chargeAnswer(out)
	return out
}

// locationsAfter returns the reader's first matching locations after one, which may be nil, in no order of rank.
func (f *file) locationsAfter(after *wire.Location, limit int) []locations.Ref {
	f.audience, f.exact = reader, true
	last := locations.Event{Path: after.GetPath(), Attributes: linguist.Attributes(after.GetAttributes()), Repo: after.GetRepo()}
	return f.spans.Page(f.view.ContentEpoch, f, last, limit, f.refs)
}

// addAnyLocations gives a file its locations after one, for as long as they have the same lines, and reports whether it is a hit.
func (f *file) addAnyLocations(out *wire.File, after *wire.Location, detail *wire.Detail) bool {
	limit := int(detail.GetMaxLocations())
	found := f.locationsAfter(after, limit+1)
	if len(found) == 0 {
		return len(f.best(true, 1)) > 0
	}
	out.Locations = copyLocations(f.fit(f.withSameLines(found[:min(limit, len(found))])))
	out.MoreLocations = len(out.Locations) < len(found)
	return true
}

// withSameLines cuts locations off at the first whose lines may differ. Only a symbol: term's depend on the location.
func (f *file) withSameLines(found []locations.Ref) []locations.Ref {
	for i := 1; i < len(found) && f.hasSymbol; i++ {
		if !f.defineAlike(found[i-1], found[i]) {
			return found[:i]
		}
	}
	return found
}

func (f *file) defineAlike(a, b locations.Ref) bool {
	if grammarAt(a) != grammarAt(b) {
		return false
	}
	return bytes.Equal(a.Path(), b.Path()) || !slices.ContainsFunc(f.qualifiedTerms, func(term int) bool {
		return !slices.Equal(f.ownedLinesAt(term, a), f.ownedLinesAt(term, b))
	})
}

// addBestLocations gives a file those of its locations that earlier pieces didn't.
func (f *file) addBestLocations(out *wire.File, found []locations.Ref, given int) {
	out.Locations = copyLocations(f.fit(found[min(given, len(found)):]))
	given += len(out.Locations)
	if given < len(found) {
		out.Rest = &wire.Want{Shard: f.reading.Shard, Blob: out.Blob, LocationsGiven: uint32(given)}
	}
}

// fit returns the first locations, up to the one that uses up the response's room.
func (f *file) fit(found []locations.Ref) []locations.Ref {
	const perLocation = 64
	for i, at := range found {
		f.room -= perLocation + len(at.Path())
		if f.room <= 0 {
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
