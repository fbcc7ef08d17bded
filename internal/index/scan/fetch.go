package scan

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/spur-search/spur/internal/blob"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/shard/locations"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/query"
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
		for _, want := range req.Wants {
			id, err := WantedBlob(want)
			if err != nil {
				return err
			}
			if r.reading = byNumber[want.Shard]; r.reading == nil {
				continue
			}
			if r.file.start(id, nil, 0); !r.spend(costOfSeek) || len(r.file.best(reader, false, 1)) == 0 {
				continue
			}
			if file := r.file.describe(want, req.Detail); file != nil && r.err == nil {
				resp.Files = append(resp.Files, file)
			}
		}
		resp.Work = r.finishWork()
		if errors.Is(r.err, errBudget) {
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

// WantedBlob returns the id that a want names.
func WantedBlob(want *wire.Want) (blob.ID, error) {
	if len(want.Blob) != len(blob.ID{}) {
		return blob.ID{}, fmt.Errorf("a wanted blob's id has %d bytes", len(want.Blob))
	}
	return blob.ID(want.Blob), nil
}

// describe returns the file's locations and lines, or nil if it is no hit. want may be nil.
func (f *file) describe(want *wire.Want, detail *wire.Detail) *wire.File {
	if !f.locate() {
		return nil
	}
	out := &wire.File{Blob: bytes.Clone(f.id[:]), Lossy: f.cursors.segment.Info(f.doc).Flags&segment.Lossy != 0}
	f.addLines(out, want.GetAfterLine(), detail)

	limit := int(detail.GetMaxLocations())
	var found []locations.Ref
	if after := want.GetAfterLocation(); detail.GetUnranked() {
		f.audience, f.exact = reader, true
		last := locations.Event{Path: after.GetPath(), Attributes: linguist.Attributes(after.GetAttributes()), Repo: after.GetRepo()}
		found = f.spans.Page(f.view.ContentEpoch, f, last, limit+1, f.refs)
		if len(found) == 0 && len(f.best(reader, true, 1)) == 0 {
			return nil
		}
	} else if found = f.best(reader, true, limit+1); len(found) == 0 {
		return nil
	}
	out.MoreLocations = len(found) > limit
	out.Locations = copyLocations(found[:min(limit, len(found))])
	f.chargeAnswer(out)
	return out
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

func (f *file) addLines(out *wire.File, afterLine uint32, detail *wire.Detail) {
	if f.probe(); f.err != nil {
		return
	}
	whole := f.chooseBlocks()
	if len(f.matchers) == 0 {
		return
	}
	f.collector.Start(f.matchers, match.Options{
		MaxLines: detail.GetMaxLines(), AfterLine: afterLine, Unranked: detail.GetUnranked(), Yield: f.inText,
	})
	seg := f.cursors.segment
	if whole {
		f.read(wholeText)
		f.collect(1)
	} else {
		_, end := seg.Blocks(f.doc)
		for _, block := range f.blocks {
			if afterLine > 0 && block+1 < end && seg.FirstLine(block+1)-1 <= afterLine {
				continue
			}
			if f.read(block); f.collect(seg.FirstLine(block)) {
				break
			}
		}
	}
	result := f.collector.Finish()
	if len(f.lineTerms) == 1 && afterLine == 0 { // That spares reading the same text again.
		f.truth[f.lineTerms[0]] = tri(len(result.Lines) > 0 || result.More)
	}
	if f.err == nil && detail.GetContext() > 0 {
		f.err = match.AddContext(result.Lines, detail.GetContext(), f.chunkAt)
	}
	out.Lines, out.MoreLines, out.Definition = wire.PackLines(result.Lines), result.More, result.Definition
}

// chooseBlocks sets the matchers that may find lines, and the blocks where they may.
// It reports whether they need the whole text instead.
func (f *file) chooseBlocks() (whole bool) {
	f.matchers, f.blocks = f.matchers[:0], f.blocks[:0]
	for _, term := range f.lineTerms {
		if f.truth[term] != query.No {
			whole = whole || f.Terms[term].Pattern.Multiline
			f.matchers = append(f.matchers, f.patterns[term].matcher())
			f.blocks = append(f.blocks, f.cursors.term(term).blocks()[f.misses[term]:]...)
		}
	}
	if len(f.matchers) > 1 {
		slices.Sort(f.blocks)
		f.blocks = slices.Compact(f.blocks)
	}
	return whole
}

// collect gives the text buffer to the collector, and reports whether that is the end.
func (f *file) collect(firstLine uint32) (done bool) {
	full, err := f.collector.Add(match.Chunk{Text: f.text, FirstLine: firstLine})
	if f.err == nil {
		f.err = err
	}
	return !f.chargeShown() || full
}

// chunkAt returns the block that holds a line.
func (f *file) chunkAt(line uint32) (match.Chunk, error) {
	seg := f.cursors.segment
	first, end := seg.Blocks(f.doc)
	block := first + uint32(sort.Search(int(end-first-1), func(i int) bool { return seg.FirstLine(first+uint32(i)+1) > line }))
	f.read(block)
	f.chargeShown()
	chunk := match.Chunk{Text: f.text, FirstLine: seg.FirstLine(block)}
	if block+1 == end && line-chunk.FirstLine > uint32(bytes.Count(f.text[:len(f.text)-1], []byte("\n"))) {
		return match.Chunk{}, f.err
	}
	return chunk, f.err
}
