package searcher

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/panics"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// An export reads exportRuns runs of shards, exportWorkers at a time. A round brings
	// up to exportHits files, or exportRoundBytes of them.
	exportRuns       = 32
	exportWorkers    = 4
	exportHits       = 2000
	exportRoundBytes = 384 << 10
	// exportRound is how long a shard works before it reports, and exportSlack how much longer it may take.
	exportRound = 2 * time.Second
	exportSlack = 20 * time.Second
	// exportWork is what a shard process may do in a round. A caller's own searches may have to wait for that.
	exportWork = 50 * time.Millisecond
	// Each worker holds the round that it writes and the next. An export waits up to exportWait for that memory.
	exportMemory = exportWorkers * 2 * exportRoundBytes
	exportWait   = 10 * time.Second
	// exportGrace is how long past the deadline the line that has begun may take.
	exportGrace = 5 * time.Minute
)

// errDeadline stops a run of shards at a place from which it can be resumed.
var errDeadline = errors.New("the export's deadline has passed")

// export streams every match of one snapshot.
type export struct {
	*job
	deadline time.Time
	timeout  time.Duration

	// writing guards out, lines, unpaid and hasWritten. It is held from a line's beginning to its end.
	writing sync.Mutex
	out     ExportOutput
	lines   []api.Line // scratch space
	// unpaid is the bytes written since the caller was last charged for writing.
	unpaid     int
	hasWritten bool

	// mu guards gaps, state.AccessLost and shardsWork.
	mu         sync.Mutex
	shardsWork time.Duration
	// Each of state's places belongs to the worker of its run of shards.
	state *wire.ExportCursor
	// moved says that this request has made progress. Until then it ignores its deadline, so that resuming always ends.
	moved atomic.Bool
}

// Export gives out every matching location, or those that it reaches by its deadline, and returns the closing line.
// Only the output knows that line's Files.
func (s *Searcher) Export(ctx context.Context, who *wire.Credentials, req *api.ExportRequest, out ExportOutput) (*api.ExportDone, error) {
	if query.IsPast(req.Query) {
		return s.exportPast(ctx, who, req, out)
	}
	var done *api.ExportDone
	err := s.export(ctx, who, req, out, 0, func(ctx context.Context, e *export) (err error) {
		done, err = e.close(ctx)
		return err
	})
	return done, err
}

// export gives out the matches, and then calls finish. It holds memory until then, and so much more for an output that keeps them.
func (s *Searcher) export(ctx context.Context, who *wire.Credentials, req *api.ExportRequest, out ExportOutput, kept int64, finish func(context.Context, *export) error) error {
	timeout := time.Duration(cmp.Or(req.TimeoutMS, api.MaxExportMS)) * time.Millisecond
	deadline := time.Now().Add(timeout)
	state, err := parseExportCursor(req)
	if err != nil {
		return err
	}
	request := ctx // The closing line is sent after this has returned.
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(exportGrace))
	defer cancel()
	// This driver only holds the export's memory. Each round takes a turn of its own.
	memory := s.newDriver(ctx, 2*exportWait)
	defer memory.leave()
	page, isWatch := out.(*eventPage)
	begin := &wire.BeginRequest{Credentials: who, Query: req.Query, Snapshot: state.Search.Epoch, ForWatch: isWatch}
	begin.FirstPageEpoch = s.firstPageEpoch(req.Query, state.Search)
	j, err := s.enterAt(memory, req.Snapshot, begin, admit.Need{Memory: exportMemory + kept})
	if err != nil {
		return err
	}
	if err := j.resume(state.Search); err != nil {
		return err
	}
	if req.Cursor != "" && !s.Signer.Signed(admission(req.Query, state), state.Signature) {
		return errCursor("was not made by this cluster")
	}
	if err := j.checkExportAge(state); err != nil {
		return err
	}
	if state.Switched > j.begin.Cluster.GetSplits().GetSwitched() {
		return errCursor("is malformed")
	}
	j.gaps.oversized = int(state.Oversized)
	j.begin.View.Background = true
	j.due = nil // It finishes its line whatever the time.
	if isWatch {
		if err := page.begin(j.begin, j.query); err != nil {
			return err
		}
		j.arrivals = page.wanted
	}
	unpin := s.pinSnapshot(ctx, j.begin.View.ContentEpoch, pinExportAfter, req.Cursor != "" || req.Snapshot != "")
	defer unpin()

	e := &export{job: j, deadline: deadline, timeout: timeout, out: out, state: state}
	out.DropLost(func(repos *roaring.Bitmap) (*roaring.Bitmap, error) { return e.noteLost(request, repos) })
	if req.Cursor == "" {
		state.Switched = j.begin.Cluster.GetSplits().GetSwitched()
		if err := e.checkAffordable(ctx); err != nil {
			return err
		}
	}
	if err := e.drainAll(ctx); err != nil {
		return err
	}
	if err := e.checkStillKept(ctx, begin); err != nil {
		return err
	}
	return finish(ctx, e)
}

// drainAll works through the runs of shards. They go by number, so that they are the same for every request.
// A shard that has been split since the first leaves its place in a run to its descendants.
func (e *export) drainAll(ctx context.Context) error {
	var runs [exportRuns][]uint32
	first := e.begin.Cluster.LayoutAfter(e.state.Switched)
	for _, shard := range e.shards {
		run := first.Index(first.Covering(shard)) / (first.Len()/exportRuns + 1)
		if !e.gaps.missing.Contains(shard) {
			runs[run] = append(runs[run], shard)
		}
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(exportWorkers)
	for i, place := range e.state.Places {
		place.Done = place.Done || len(runs[i]) == 0
		if place.Done {
			continue
		}
		workers.Go(panics.Catching(func() error {
			err := e.drain(ctx, runs[i], place)
			if errors.Is(err, errDeadline) {
				return nil
			}
			return err
		}))
	}
	return workers.Wait()
}

// close returns the closing line. If there is more, it keeps the snapshot for the next request.
func (e *export) close(ctx context.Context) (done *api.ExportDone, err error) {
	if e.hasWritten {
		e.state.Found = true
		if err := e.out.Flush(); err != nil { // It may find that a repository is lost.
			return nil, err
		}
	}
	more := e.isUnfinished()
	done = e.closing(reason{api.ReasonBudget, more}, reason{api.ReasonAccessLost, e.state.AccessLost})
	if !more {
		advice := e.advise(ctx, !e.state.Found)
		done.Hint, done.Suggestion = advice.Hint, advice.Suggestion
		if e.query.NewestFirst && !e.query.History && e.state.Found {
			done.Hint = cmp.Or(done.Hint, "An export has no order, whatever sort: says. Each of its lines has its date.")
		}
		done.Refs, done.MoreRefs, err = e.searchedRefs(ctx)
		return done, err
	}
	_ = e.Catalog.HoldPin(ctx, &wire.PinRequest{Snapshot: e.begin.View.ContentEpoch, Linger: true}) // At worst, resuming gets 410.
	done.Hint = "The export reached its deadline. Send the same query with this cursor, within 5 minutes, for the rest."
	e.state.Search, e.state.Oversized = e.signedPosition(nil), uint32(e.gaps.oversized)
	e.state.Signature = e.Signer.Sign(admission(e.begin.View.Query, e.state))
	done.Cursor, err = formatCursor(e.state)
	return done, err
}

func (e *export) isUnfinished() bool {
	return slices.ContainsFunc(e.state.Places, func(place *wire.ExportPlace) bool { return !place.Done })
}

// errUnfinished is for an output that must have every match.
func (e *export) errUnfinished(ifTooBroad string) error {
	if e.exportsEnd.Load() {
		return rpc.Unavailable("the gateway is stopping")
	}
	return e.errUnfinishedSum(e.shardsWork, e.timeout, ifTooBroad)
}

// EndExports brings every export to its deadline, so that it closes with a cursor that another gateway can resume.
func (s *Searcher) EndExports() { s.exportsEnd.Store(true) }

// checkDeadline returns errDeadline if it is time to stop.
func (e *export) checkDeadline() error {
	isDue := time.Now().After(e.deadline) || e.exportsEnd.Load()
	if e.moved.Load() && isDue {
		return errDeadline
	}
	return nil
}

// drain exports a run of shards, in blob order. They work on one round while the last is written.
func (e *export) drain(ctx context.Context, shards []uint32, place *wire.ExportPlace) error {
	writer, ctx := errgroup.WithContext(ctx)
	rounds := make(chan *wire.SearchResponse)
	after := place.After
	writer.Go(panics.Catching(func() error {
		for resp := range rounds {
			if err := e.writeRound(ctx, resp, place); err != nil {
				return err
			}
		}
		return nil
	}))
	err := panics.Catch(func() error { return e.rounds(ctx, shards, after, place, rounds) })
	close(rounds)
	return cmp.Or(writer.Wait(), err)
}

// rounds asks a run of shards for one round after another, and passes on each answer.
func (e *export) rounds(ctx context.Context, shards []uint32, after []byte, place *wire.ExportPlace, out chan<- *wire.SearchResponse) error {
	budget, work, expected := exportRound, exportWork, exportWork
	for {
		if err := e.checkDeadline(); err != nil {
			return err
		}
		resp, missing, err := e.search(ctx, expected, &wire.SearchRequest{
			Shards: shards, After: after, Unranked: true, CountOversized: !place.Counted,
			Limit: exportHits, Inline: exportHits, InlineBytes: exportRoundBytes, Detail: allDetail,
			BudgetMs: uint32(budget.Milliseconds()), BudgetUs: uint64(work.Microseconds()),
		})
		if err != nil {
			return err
		}
		expected = max(cost.Allowance, cost.Charged(resp.Work))
		e.account(resp, missing)
		place.Counted = true
		select {
		case out <- resp:
		case <-ctx.Done():
			return ctx.Err()
		}
		shards = resp.Answered
		switch {
		case len(resp.Covered) == 0:
			return nil
		case bytes.Compare(resp.Covered, after) <= 0:
			budget, work = 2*budget, 0 // One file takes longer than a round.
		default:
			after, budget, work = resp.Covered, exportRound, exportWork
		}
	}
}

// joinScans joins a round's scans, down to the key that all have covered. So one key says how far a run of shards has got.
func joinScans(found *fanout.Found) *wire.SearchResponse {
	joined := &wire.SearchResponse{Answered: found.Answered, Work: found.Work, Oversized: map[uint32]uint32{}}
	for _, scan := range found.Scans {
		joined.Hits = append(joined.Hits, scan.Hits...)
		if len(scan.Covered) > 0 && (joined.Covered == nil || bytes.Compare(scan.Covered, joined.Covered) < 0) {
			joined.Covered = scan.Covered
		}
		maps.Copy(joined.Oversized, scan.Oversized)
		joined.Obstacles |= scan.Obstacles
	}
	if joined.Covered != nil {
		joined.Hits = slices.DeleteFunc(joined.Hits, func(hit *wire.Hit) bool { return bytes.Compare(hit.Key, joined.Covered) > 0 })
	}
	joined.Hits = inOrder(joined.Hits)
	return joined
}

// account notes a round's gaps.
func (e *export) account(resp *wire.SearchResponse, silent *roaring.Bitmap) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.gaps.missing.Or(silent)
	e.shardsWork += cost.Charged(resp.Work)
	e.state.AccessLost = e.state.AccessLost || len(resp.Work.GetLostRepos()) > 0
	for _, files := range resp.Oversized {
		e.gaps.oversized += int(files)
	}
	e.gaps.obstacles |= query.Obstacles(resp.Obstacles)
}
