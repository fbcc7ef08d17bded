package searcher

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// An export reads exportGroups runs of shards, exportWorkers at a time, in rounds of exportHits files.
	exportGroups  = 32
	exportWorkers = 4
	exportHits    = 500
	// A round brings this much of each file. The rest comes in pages of exportPage.
	exportLines     = 200
	exportLocations = 50
	exportPage      = 10_000
	// exportRound is how long a shard works before it reports, and exportSlack how much longer it may take.
	exportRound = 2 * time.Second
	exportSlack = 20 * time.Second
	// exportBytes is about a minute of verifying.
	exportBytes = 32 << 30
	// An export holds about exportMemory, and waits up to exportWait for that.
	exportMemory = 12 << 20
	exportWait   = 10 * time.Second
	// pinAfter spares a quick export the call. It is far less than any snapshot's life.
	pinAfter = 200 * time.Millisecond
)

// export streams every match of one snapshot.
type export struct {
	*job
	each func(*api.ExportFile) error
	// mu guards each, gaps and the counts.
	mu       sync.Mutex
	files    int
	verified uint64
}

// Export passes each every matching location, one at a time, and returns the closing line.
// A file is valid only during its call.
func (s *Searcher) Export(ctx context.Context, who *wire.Credentials, query string, each func(*api.ExportFile) error) (*api.ExportDone, error) {
	patience, stop := context.WithTimeout(ctx, exportWait)
	defer stop()
	ticket, err := s.Queue.Enter(patience, s.Queue.Caller(who), admit.Need{Memory: exportMemory})
	if err != nil {
		return nil, err
	}
	defer ticket.Leave()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	j, err := s.start(ctx, &wire.BeginRequest{Credentials: who, Query: query})
	if err != nil {
		return nil, err
	}
	view := j.begin.View
	view.Background = true
	// If the pin fails, the snapshot may expire, and the export then ends with that error.
	defer time.AfterFunc(pinAfter, func() { _ = s.Catalog.HoldPin(ctx, &wire.PinRequest{Snapshot: view.ContentEpoch}) }).Stop()
	e := &export{job: j, each: each}
	workers, draining := errgroup.WithContext(ctx)
	workers.SetLimit(exportWorkers)
	for shards := range slices.Chunk(j.shards, len(j.shards)/exportGroups+1) {
		workers.Go(func() error { return e.drain(draining, shards) })
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	done := j.closing()
	done.Files = e.files
	advice := j.advise(ctx, e.files == 0)
	done.Hint, done.Suggestion = advice.Hint, advice.Suggestion
	return done, nil
}

// drain exports a run of shards, in blob order. They work on one round while the last is written.
func (e *export) drain(ctx context.Context, shards []uint32) error {
	writer, ctx := errgroup.WithContext(ctx)
	writer.SetLimit(1)
	err := e.rounds(ctx, shards, func(hits []*wire.Hit) { writer.Go(func() error { return e.emitAll(ctx, hits) }) })
	return cmp.Or(writer.Wait(), err)
}

func (e *export) rounds(ctx context.Context, shards []uint32, each func([]*wire.Hit)) error {
	req := &wire.SearchRequest{
		View: e.begin.View, Shards: shards, Limit: exportHits, Inline: exportHits, Unranked: true, CountOversized: true,
		BudgetMs: uint32(exportRound.Milliseconds()),
		Detail:   &wire.Detail{MaxLines: exportLines, MaxLocations: exportLocations, Unranked: true},
	}
	for len(req.Shards) > 0 {
		round, cancel := context.WithTimeout(ctx, 2*time.Duration(req.BudgetMs)*time.Millisecond+exportSlack)
		resp, err := e.Shards.Search(round, req)
		cancel()
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		each(resp.Hits)
		silent := unheard(req.Shards, resp.Answered)
		if !e.account(resp, silent) || len(resp.Covered) == 0 {
			break
		}
		next := &wire.SearchRequest{
			View: req.View, Shards: resp.Answered, After: resp.Covered, Limit: req.Limit, Inline: req.Inline, Unranked: true,
			BudgetMs: req.BudgetMs, Detail: req.Detail,
		}
		if bytes.Compare(resp.Covered, req.After) <= 0 {
			next.After, next.BudgetMs = req.After, 2*req.BudgetMs // One file takes longer than a round.
		}
		req = next
	}
	return ctx.Err()
}

// account notes a round, and reports whether the export may go on.
func (e *export) account(resp *wire.SearchResponse, silent *roaring.Bitmap) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.gaps.missing.Or(silent)
	e.gaps.oversized += countOversized(resp)
	e.gaps.obstacles |= query.Obstacles(resp.Obstacles)
	e.verified += resp.Work.GetVerifiedBytes()
	if e.verified > exportBytes && len(resp.Covered) > 0 {
		e.gaps.outOfBudget = true
	}
	return !e.gaps.outOfBudget
}

func (e *export) emitAll(ctx context.Context, hits []*wire.Hit) error {
	var whole []*wire.File
	for _, hit := range hits {
		if file := hit.File; file != nil && !file.MoreLines && !file.MoreLocations {
			whole = append(whole, file)
		} else if err := e.emitLarge(ctx, e.want(hit.Blob()), file); err != nil {
			return err
		}
	}
	return e.emit(ctx, whole...)
}

// emitLarge gathers all of a file's lines, then streams its locations a page at a time.
// It goes on from file, the part that came with the hit, if any did.
func (e *export) emitLarge(ctx context.Context, want *wire.Want, file *wire.File) (err error) {
	var all []byte
	for ; ; file = nil {
		if file == nil {
			if file, err = e.fetch(ctx, want); file == nil {
				return err
			}
		}
		lines, err := wire.UnpackLines(file.Lines, nil)
		if err != nil {
			return err
		}
		if all = append(all, file.Lines...); len(lines) > 0 {
			want = &wire.Want{Shard: want.Shard, Blob: want.Blob, AfterLine: uint32(lines[len(lines)-1].Number), AfterLocation: want.AfterLocation}
		}
		if file.MoreLines {
			continue
		}
		if len(file.Locations) > 0 {
			want = &wire.Want{Shard: want.Shard, Blob: want.Blob, AfterLine: want.AfterLine, AfterLocation: file.Locations[len(file.Locations)-1]}
		}
		file.Lines = all
		if err := e.emit(ctx, file); err != nil || !file.MoreLocations {
			return err
		}
	}
}

// fetch returns nil, and counts the shard as missing, if it doesn't answer.
func (e *export) fetch(ctx context.Context, want *wire.Want) (*wire.File, error) {
	round, cancel := context.WithTimeout(ctx, exportSlack)
	defer cancel()
	resp, err := e.Shards.Fetch(round, &wire.FetchRequest{
		View: e.begin.View, Wants: []*wire.Want{want}, Detail: &wire.Detail{MaxLines: exportPage, MaxLocations: exportPage, Unranked: true},
	})
	if err != nil {
		return nil, err
	}
	if len(resp.Files) == 0 {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.gaps.missing.Add(want.Shard)
		return nil, ctx.Err()
	}
	return resp.Files[0], nil
}

func (e *export) emit(ctx context.Context, files ...*wire.File) error {
	names, err := e.describe(ctx, files)
	if err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	var lines []api.Line
	for _, file := range files {
		if lines, err = wire.UnpackLines(file.Lines, lines); err != nil {
			return err
		}
		id := hex.EncodeToString(file.Blob)
		for _, location := range file.Locations {
			at := locate(location, names)
			e.files++
			if err := e.each(&api.ExportFile{
				Repo: at.Repo, Commit: at.Commit, Path: at.Path, PathBase64: at.PathBase64, Blob: id, Lines: lines, Lossy: file.Lossy,
			}); err != nil {
				return err
			}
		}
	}
	return nil
}
