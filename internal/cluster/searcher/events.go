package searcher

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/search/advice"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// eventsTime is how long a page of events may take. Its cursor can't pass a patch that hasn't been searched, so it is then refused.
	eventsTime = api.MaxExportMS * time.Millisecond
	// An event and a line take about so much besides their texts.
	perEvent, perEventLine = 512, 128
	// A page is refused if over mostBehind histories need places, which take about 4 KiB of a cursor.
	// Those that have just become searchable keep theirs until they have been read, so a cursor may have more.
	mostBehind, mostPlaces = 250, 4000
)

// WatchStart gives a new watch its Start and HiddenFrom, and returns the advice for its query. That must have type:diff.
func (s *Searcher) WatchStart(ctx context.Context, who *wire.Credentials, text string, watch *wire.Watch) (advice.Advice, error) {
	d := s.newDriver(ctx, 2*exportWait)
	defer d.leave()
	j, err := s.enterAndStart(d, &wire.BeginRequest{Credentials: who, Query: text, ForWatch: true}, admit.Need{Work: cost.Request})
	if err != nil {
		return advice.Advice{}, err
	}
	if len(j.begin.HiddenFrom) > mostBehind {
		return advice.Advice{}, errTooManyBehind()
	}
	watch.Start, watch.HiddenFrom = j.begin.View.ContentEpoch, j.begin.HiddenFrom
	return j.adviseWith(ctx, advice.Facts{Empty: true, IsForWatch: true}), nil
}

func errTooManyBehind() error {
	return api.Errorf(api.CodeUnavailable, "No event is lost. Try again once they are pushed, or turn off those that won't be.",
		"over %d histories in scope have unread patches, and are withheld or damaged", mostBehind)
}

// firstPlace returns where a watch without a cursor begins. A long import's first parts become searchable only with its last.
func firstPlace(watch *wire.Watch) *wire.WatchPlace {
	first := &wire.WatchPlace{After: wire.EndOf(watch.Visible), Behind: map[uint32]*wire.Arrival{}}
	for history, epoch := range watch.HiddenFrom {
		first.Behind[history] = &wire.Arrival{Epoch: epoch}
	}
	return first
}

// Events reads a page of a watch, with the caller's present rights. The watch's query must have type:diff.
func (s *Searcher) Events(ctx context.Context, who *wire.Credentials, watch *wire.Watch, req api.EventsRequest) (*api.Events, error) {
	return s.readEvents(ctx, who, watch, &eventPage{request: req})
}

// Headlines returns a watch's newest events without their lines, so that they all fit, and each one's place.
func (s *Searcher) Headlines(ctx context.Context, who *wire.Credentials, watch *wire.Watch, limit int) (*api.Events, []*wire.Arrival, error) {
	page := &eventPage{request: api.EventsRequest{Limit: limit, Newest: true}, omitsLines: true}
	events, err := s.readEvents(ctx, who, watch, page)
	var places []*wire.Arrival
	for _, kept := range page.kept {
		places = append(places, &wire.Arrival{Epoch: kept.at.Epoch, Repo: kept.at.Repo})
	}
	return events, places, err
}

func (s *Searcher) readEvents(ctx context.Context, who *wire.Credentials, watch *wire.Watch, page *eventPage) (events *api.Events, err error) {
	req, cursor := page.request, &wire.WatchCursor{Watch: watch.Id, Read: firstPlace(watch)}
	if req.Cursor != "" {
		cursor = &wire.WatchCursor{}
		if !unseal(req.Cursor, cursor) || cursor.Read.GetAfter() == nil || len(cursor.Read.Behind) > mostPlaces || cursor.Watch != watch.Id {
			return nil, api.Errorf(api.CodeInvalidRequest, "Pass this watch's last cursor unchanged.", "the cursor is malformed, or belongs to another watch")
		}
	}
	page.cursor = cursor
	whole := &api.ExportRequest{Query: watch.Query, TimeoutMS: int(eventsTime.Milliseconds())}
	err = s.export(ctx, who, whole, page, 2*api.MaxEventsBytes, func(ctx context.Context, e *export) error {
		switch {
		case !e.gaps.missing.IsEmpty():
			return rpc.Unavailable("a shard is missing, and without its patches events would be skipped")
		case e.isUnfinished():
			return e.errUnfinished("Make a new watch. " + narrowing)
		}
		if err := page.checkNoneLost(ctx, e); err != nil {
			return err
		}
		events, err = page.answer(e.closing(reason{api.ReasonLines, page.isCut()}))
		// A watch that names a deleted repository would otherwise just fall silent.
		if err == nil && len(e.begin.Absent) > 0 {
			events.Hint = e.adviseWith(ctx, advice.Facts{}).Hint
		}
		return err
	})
	return events, err
}

// eventPage is the ExportOutput of a watch. No index is in order of arrival, so it takes the patches after a cursor in any
// order, and keeps the first, or the newest. Once it has had to drop one, it narrows the range that shards are asked for. So of
// n patches they read about limit × ln(n / limit), and pass over the rest by their locations alone.
//
// It always holds every patch in its range that it has been given. So if no shard is missing, the page has no gap.
//
// A history that is withheld or damaged mustn't hold up the others, nor lose its events: a long import is withheld until its last
// part. So the cursor keeps a place for it, from which it is read once it can be. It needs none if all of its patches have been read.
type eventPage struct {
	request    api.EventsRequest
	omitsLines bool
	cursor     *wire.WatchCursor
	// unsearched has the places of the histories that are withheld or damaged. Every cursor of the page keeps those.
	unsearched map[uint32]*wire.Arrival

	// kept is in order of arrival, and size is its memory. hasDropped says that some other patch matches too.
	kept       []*keptEvent
	size       int
	hasDropped bool
	// adding is the patch that is being given, or nil if that is out of range.
	adding *keptEvent

	// mu guards arrivals, which rounds read while patches are given. It is replaced, and never changed.
	mu       sync.Mutex
	arrivals *wire.Arrivals
}

type keptEvent struct {
	api.ExportFile
	id   string
	at   *wire.Arrival
	size int
	// own, unless it is empty, has the only lines of a merge's patch that are news. hasLines and hasOwn say whether any line, and any of those, has matched.
	own              patch.Lines
	hasLines, hasOwn bool
}

// begin gives an export the page's whole range.
func (p *eventPage) begin(begun *wire.BeginResponse, q *query.Query) error {
	history := begun.Cluster.History()
	if p.request.Cursor != "" && p.cursor.History != history {
		return api.Errorf(api.CodeSnapshotExpired, "Read the watch without a cursor, and skip the ids that you have seen.", "the cursor is from before the cluster was recovered")
	}
	p.cursor.History = history
	p.unsearched = map[uint32]*wire.Arrival{}
	for _, id := range begun.UnsearchedHistories {
		place := p.cursor.Read.Of(id).In(id)
		if last, isKnown := begun.LastArrivals[id]; !isKnown || last >= place.Epoch {
			p.unsearched[id] = place
		}
	}
	if len(p.unsearched) > mostBehind && !p.omitsLines { // A feed has no cursor to keep them in.
		return errTooManyBehind()
	}
	maps.DeleteFunc(p.cursor.Read.Behind, func(id uint32, _ *wire.Arrival) bool { return p.unsearched[id] != nil })
	p.arrivals = &wire.Arrivals{Read: p.cursor.Read, Through: wire.EndOf(begun.View.ContentEpoch)}
	if from, ok := q.FindsMergedLinesFrom(); ok {
		p.arrivals.SkipsRepeatsFrom = new(uint32(from))
	}
	begun.View.Arrivals = p.arrivals
	return nil
}

// wanted returns the range in which a patch could still enter the page.
func (p *eventPage) wanted() *wire.Arrivals {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.arrivals
}

// turnTo implements locatedOutput.
func (p *eventPage) turnTo(at *wire.Location, history *wire.RepoName) {
	p.adding = nil
	if p.wanted().Has(at.Arrived, at.Repo, at.GetPath) {
		p.adding = &keptEvent{id: eventID(at, history), at: wire.ArrivalOf(at.Arrived, at.Repo, at.Path), size: perEvent + 4*len(at.Path)}
		if record := patch.RecordOf(at.Path); p.wanted().SkipsRepeatsOf(record) {
			p.adding.own = record.Own
		}
	}
}

// BeginFile implements ExportOutput.
func (p *eventPage) BeginFile(_ uint32, head *api.ExportFile) {
	if p.adding != nil {
		p.adding.ExportFile = *head
		p.adding.MoreLines = false
	}
}

// AddLine implements ExportOutput.
func (p *eventPage) AddLine(line *api.Line) {
	event := p.adding
	if event == nil {
		return
	}
	number := int64(line.Number)
	if line.Sign == api.SignRemoved {
		number = -number
	}
	event.hasLines, event.hasOwn = true, event.hasOwn || event.own == "" || event.own.Has(number)
	switch {
	case p.omitsLines:
	case event.size >= api.MaxEventsBytes:
		event.MoreLines = true
	default:
		own := *line
		own.Text, own.Ranges = strings.Clone(line.Text), slices.Clone(line.Ranges)
		event.Lines = append(event.Lines, own)
		event.size += perEventLine + len(own.Text) + perPastRange*len(own.Ranges)
	}
}

// EndFile implements ExportOutput.
func (p *eventPage) EndFile(*api.ExportFile) error {
	if p.adding == nil || p.adding.hasLines && !p.adding.hasOwn {
		return nil
	}
	i, _ := slices.BinarySearchFunc(p.kept, p.adding.at, func(kept *keptEvent, at *wire.Arrival) int { return kept.at.Compare(at) })
	p.kept, p.size = slices.Insert(p.kept, i, p.adding), p.size+p.adding.size
	for len(p.kept) > p.request.Limit || len(p.kept) > 1 && p.size > api.MaxEventsBytes {
		p.dropOne()
	}
	return nil
}

// dropOne drops the event at the page's far end, and narrows the range to leave it out.
func (p *eventPage) dropOne() {
	p.mu.Lock()
	defer p.mu.Unlock()
	far := len(p.kept) - 1
	if p.request.Newest {
		far = 0
		p.arrivals = p.arrivals.Between(p.arrivals.Read.Past(p.kept[far].at), p.arrivals.Through)
	} else {
		p.arrivals = p.arrivals.Between(p.arrivals.Read, p.kept[far-1].at)
	}
	p.size, p.hasDropped = p.size-p.kept[far].size, true
	p.kept = slices.Delete(p.kept, far, far+1)
}

// Flush implements ExportOutput.
func (p *eventPage) Flush() error { return nil }

// DropLost implements ExportOutput. Nothing is sent while the page is made.
func (p *eventPage) DropLost(func(*roaring.Bitmap) (*roaring.Bitmap, error)) {}

// checkNoneLost fails if a history with events was closed or rewritten while the page was made, which may have taken long.
// The next request leaves it out from the start, and so keeps its place.
func (p *eventPage) checkNoneLost(ctx context.Context, e *export) error {
	if e.state.AccessLost {
		return ErrLostRepo()
	}
	histories := roaring.New()
	for _, event := range p.kept {
		histories.Add(event.at.Repo)
	}
	if histories.IsEmpty() {
		return nil
	}
	return e.checkStillReadable(ctx, histories)
}

func (p *eventPage) isCut() bool {
	return slices.ContainsFunc(p.kept, func(event *keptEvent) bool { return event.MoreLines })
}

func (p *eventPage) answer(done *api.ExportDone) (_ *api.Events, err error) {
	events := &api.Events{
		More: p.hasDropped && !p.request.Newest, Earlier: p.hasDropped && p.request.Newest,
		PartialReasons: done.PartialReasons, Withheld: done.Withheld, Damaged: done.Damaged, DamagedRepos: done.DamagedRepos,
		OversizedFiles: done.OversizedFiles, Lag: done.Lag, Stale: done.Stale, HistoryScope: done.HistoryScope,
	}
	for _, kept := range p.kept {
		cursor, err := p.cursorAfter(kept.at)
		if err != nil {
			return nil, err
		}
		events.Events = append(events.Events, api.Event{ID: kept.id, ExportFile: kept.ExportFile, Cursor: cursor})
	}
	events.Cursor, err = p.cursorAfter(p.wanted().Through)
	return events, err
}

func (p *eventPage) cursorAfter(at *wire.Arrival) (string, error) {
	read := p.cursor.Read.Past(at)
	behind := maps.Clone(p.unsearched)
	maps.Copy(behind, read.Behind)
	return formatCursor(&wire.WatchCursor{Watch: p.cursor.Watch, History: p.cursor.History, Read: &wire.WatchPlace{After: read.After, Behind: behind}})
}

// eventID leaves out what a rename, a repair or a rewrite could change of the same patch.
func eventID(at *wire.Location, history *wire.RepoName) string {
	record, path := patch.RecordOf(at.Path), patch.Path(at.Path)
	if record.Push == 0 {
		return record.EarlierID(history.Id, path)
	}
	return record.EventID(history.Parent, record.Arrival(at.Arrived)/wire.GenerationGap, path)
}
