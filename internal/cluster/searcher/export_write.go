package searcher

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/wire"
)

// ExportOutput takes an export's lines, one at a time.
type ExportOutput interface {
	Output
	// BeginFile and EndFile take all but the lines. EndFile returns the first error of any write.
	BeginFile(repo uint32, file *api.ExportFile)
	EndFile(*api.ExportFile) error
	// DropLost takes a question to ask before each write but the first. The lines of the repositories that it returns aren't sent.
	// Its error counts as that write's.
	DropLost(lostAmong func(repos *roaring.Bitmap) (*roaring.Bitmap, error))
}

// locatedOutput is an ExportOutput that keeps patches, and needs more of each than its line says.
type locatedOutput interface {
	// turnTo comes before each BeginFile.
	turnTo(*wire.Location, *wire.RepoName)
}

// allDetail asks for all of a file's lines. Its locations come a thousand at a time.
var allDetail = &wire.Detail{MaxLines: 1 << 30, MaxLocations: 1000, Unranked: true}

// writeRound writes a round's files, and moves the run's place past them.
func (e *export) writeRound(ctx context.Context, resp *wire.SearchResponse, place *wire.ExportPlace) error {
	var files []*wire.File
	for _, hit := range resp.Hits {
		if hit.File != nil {
			files = append(files, hit.File)
		}
	}
	names, err := e.describeReadable(ctx, files)
	if err != nil {
		return err
	}
	for _, hit := range resp.Hits {
		// An earlier request passed this file while the caller couldn't read it. Going back would lose the place.
		if bytes.Compare(hit.Blob(), place.Partly.GetBlob()) < 0 {
			continue
		}
		if err := e.writeHit(ctx, hit, names, place); err != nil {
			return err
		}
		place.After, place.Partly = hit.Key, nil
	}
	if bytes.Compare(resp.Covered, place.After) > 0 {
		place.After = resp.Covered
		e.moved.Store(true)
	}
	place.Done = len(resp.Covered) == 0
	return nil
}

// describeReadable is describe, but names no repository that the caller has lost since the export began.
// The files keep their lost locations, since the next ones are fetched from the last.
func (e *export) describeReadable(ctx context.Context, files []*wire.File) (map[uint32]*wire.RepoName, error) {
	repos := roaring.New()
	var locations []*wire.Location
	for _, file := range files {
		for _, location := range file.Locations {
			if repos.CheckedAdd(location.Repo) {
				locations = append(locations, location)
			}
		}
	}
	if repos.IsEmpty() {
		return map[uint32]*wire.RepoName{}, nil
	}
	lost, err := e.noteLost(ctx, repos)
	if err != nil {
		return nil, err
	}
	locations = slices.DeleteFunc(locations, func(location *wire.Location) bool { return lost.Contains(location.Repo) })
	names, err := patiently(ctx, e, func() (map[uint32]*wire.RepoName, error) {
		return e.describe(ctx, []*wire.File{{Locations: locations}})
	})
	maps.DeleteFunc(names, func(repo uint32, _ *wire.RepoName) bool { return lost.Contains(repo) })
	return names, err
}

// noteLost is lostRepos for repositories whose matches are about to be sent. So any that it returns makes the export partial.
func (e *export) noteLost(ctx context.Context, repos *roaring.Bitmap) (*roaring.Bitmap, error) {
	lost, err := patiently(ctx, e, func() (*roaring.Bitmap, error) { return e.lostRepos(ctx, repos) })
	if err == nil && !lost.IsEmpty() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.state.AccessLost = true
	}
	return lost, err
}

// writeHit writes a line for each of a file's locations that no earlier request gave.
func (e *export) writeHit(ctx context.Context, hit *wire.Hit, names map[uint32]*wire.RepoName, place *wire.ExportPlace) (err error) {
	file := hit.File
	want := e.want(hit.Blob())
	if bytes.Equal(place.Partly.GetBlob(), want.Blob) {
		// An earlier request stopped among this file's locations.
		file = nil
		want.AfterLocation = place.Partly.AfterLocation
	}
	for {
		if file == nil {
			file, err = e.fetch(ctx, want)
			if file == nil {
				return err
			}
			names, err = e.describeReadable(ctx, []*wire.File{file})
			if err != nil {
				return err
			}
		}
		line := api.ExportFile{Blob: e.begin.Snapshot().Spread.Blob(blob.ID(file.Blob)).String(), Lossy: file.Lossy}
		for _, location := range file.Locations {
			if names[location.Repo] == nil {
				want.AfterLocation = location
				continue
			}
			line = exportedAt(location, names, line)
			if err := e.writeLine(ctx, location, names[location.Repo], &line, file); err != nil {
				return err
			}
			want.AfterLocation = location
			place.Partly = want
			if line.MoreLines {
				return nil // The shard is missing, and the other locations with it.
			}
		}
		if !file.MoreLocations || len(file.Locations) == 0 {
			return nil
		}
		file = nil // The next locations must be fetched.
	}
}

// exportedAt gives a file's line a location.
func exportedAt(location *wire.Location, names map[uint32]*wire.RepoName, line api.ExportFile) api.ExportFile {
	at := locate(location, names)
	line.Repo, line.Commit, line.Path, line.PathBase64 = at.Repo, at.Commit, at.Path, at.PathBase64
	line.Ref, line.Date, line.Mainline = at.Ref, at.Date, at.Mainline
	line.WebURL = api.WebURL(names[location.Repo].WebUrl)
	return line
}

// writeLine writes one location with all the lines of its file, of which it has the first piece.
// A line that has begun can't be taken back, so if it can't be finished, it ends with MoreLines.
func (e *export) writeLine(ctx context.Context, at *wire.Location, repo *wire.RepoName, line *api.ExportFile, piece *wire.File) error {
	e.writing.Lock()
	defer e.writing.Unlock()
	if err := cmp.Or(ctx.Err(), e.checkDeadline()); err != nil {
		return err
	}
	if err := e.payToWrite(ctx, len(line.Repo)+len(line.Path)+len(piece.Lines)); err != nil {
		return err
	}
	if out, isLocated := e.out.(locatedOutput); isLocated {
		out.turnTo(at, repo)
	}
	e.out.BeginFile(at.Repo, line)
	whole, err := e.writePieces(ctx, piece)
	line.MoreLines = !whole
	e.hasWritten = true
	e.moved.Store(true)
	return cmp.Or(err, e.out.EndFile(line))
}

// writePieces writes a file's lines from its first piece on, and reports whether it reached the last.
// The other pieces are fetched again for each location, so that no more than one is ever held.
func (e *export) writePieces(ctx context.Context, piece *wire.File) (whole bool, err error) {
	for {
		e.lines, err = wire.UnpackLines(piece.Lines, e.lines)
		if err != nil {
			return false, err
		}
		for i := range e.lines {
			e.out.AddLine(&e.lines[i])
		}
		if piece.Rest == nil {
			return true, nil
		}
		if err := e.out.Flush(); err != nil {
			return false, err
		}
		piece, err = e.fetch(ctx, piece.Rest)
		if piece == nil {
			return false, err
		}
	}
}

// fetch returns nil, and counts the shard as missing, if it doesn't answer.
func (e *export) fetch(ctx context.Context, want *wire.Want) (*wire.File, error) {
	turn, err := e.takeTurn(ctx, pieceWork, 3*exportSlack)
	if err != nil {
		return nil, err
	}
	defer turn.leave()
	// A hedge that has lost may still be sending its request when the caller changes want.
	req := &wire.FetchRequest{View: e.begin.View, Wants: []*wire.Want{proto.CloneOf(want)}, Detail: allDetail, MaxBytes: pieceBytes}
	resp, _, err := roundTrip(turn, inLines, []uint32{want.Shard}, e.Shards.Fetch, req)
	if err != nil {
		return nil, err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.state.AccessLost = e.state.AccessLost || len(resp.Work.GetLostRepos()) > 0
	if len(resp.Files) == 0 {
		e.gaps.missing.Add(want.Shard)
		return nil, ctx.Err()
	}
	return resp.Files[0], nil
}
