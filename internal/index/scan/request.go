package scan

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/shard/locations"
	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// Run is what a node adds to a request.
type Run struct {
	// Reader and Ranker are the View's callers, decoded. Ranker counts only if the View has one.
	Reader, Ranker access.Reader
	// Yield, if set, is called between slices of work. Its error ends the request.
	Yield func() error
	// Disk, if set, counts the request's reads of lists and text.
	Disk *disk.Meter
}

// Work is reckoned in rough nanoseconds, which say when to look at the clock.
const (
	costOfTest   = 50
	costOfSeek   = 1000
	costOfByte   = 1
	clockEvery   = 25_000
	sliceOfWork  = 150 * time.Microsecond
	maxKeptBytes = 1 << 20 // of a pooled text buffer
)

var errBudget = errors.New("out of budget")

// request is the state of one Search or Fetch. It belongs to one goroutine.
type request struct {
	*compiled
	*buffers
	ctx  context.Context
	run  Run
	view *wire.View

	shards []*shardView
	// reading is the shard whose bytes are being read, to blame for damage.
	reading *shardView
	file    file

	// err is why the work must stop. Loops that can't return it leave early, and
	// their callers check it before they trust what they got.
	err        error
	spent      int
	sliceBegan time.Time
	deadline   time.Time // zero for none
	budget     uint64    // zero for none
	work       *wire.Work
	inText     func() error // yieldInText, bound once

	reads, slow int // blocks: see timedRead
}

// buffers are reused from one request to the next.
type buffers struct {
	text      []byte
	blocks    []uint32
	refs      []locations.Ref
	matchers  []*match.Matcher
	collector match.Collector
}

var bufferPool = sync.Pool{New: func() any { return new(buffers) }}

// shardView is one shard as a request sees it.
type shardView struct {
	Snapshot
	// probes holds cursors for docs that come from elsewhere than a scan of their segment.
	// Such docs come in order of id, so each tier of a segment has its own.
	probes map[probeKey]*cursors
}

type probeKey struct {
	content int
	tier    uint8
}

// serve runs work over the shards that can answer for a view, and returns those that did.
func serve[R Replica](ctx context.Context, shards []R, view *wire.View, run Run, work func(*request) error) (answered []uint32, err error) {
	c, err := compile(view.GetQuery())
	if err != nil {
		return nil, err
	}
	r := &request{compiled: c, buffers: bufferPool.Get().(*buffers), ctx: ctx, run: run, view: view, sliceBegan: time.Now(), work: new(wire.Work)}
	r.file = file{request: r, truth: make([]query.Tri, len(c.Terms)), inPath: make([]query.Tri, len(c.Terms)), misses: make([]int, len(c.Terms))}
	r.inText = r.yieldInText
	if view.Ranker == nil {
		r.run.Ranker = run.Reader
	}
	defer r.close()
	for _, s := range shards {
		snap, err := s.Snapshot(view)
		if err != nil {
			continue
		}
		if snap.Answers(view.ContentEpoch, view.AccessEpoch) {
			r.shards = append(r.shards, &shardView{Snapshot: snap})
		} else {
			snap.Release()
		}
	}
	if err := locations.Guard(func() error { return work(r) }); err != nil {
		return nil, r.blame(err)
	}
	for _, s := range r.shards {
		if s.Answers(view.ContentEpoch, view.AccessEpoch) {
			answered = append(answered, s.Shard)
		}
	}
	return answered, nil
}

func (r *request) blame(err error) error {
	if r.reading == nil {
		return err
	}
	if err = r.reading.Stack.Diagnose(err); errors.Is(err, segment.ErrDamaged) {
		return &DamageError{r.reading.Shard, err}
	}
	return err
}

func (r *request) close() {
	for _, s := range r.shards {
		s.Release()
	}
	if cap(r.text) <= maxKeptBytes {
		clear(r.refs[:cap(r.refs)])
		clear(r.matchers)
		bufferPool.Put(r.buffers)
	}
}

// spend counts work, pauses if a slice of it is done, and reports whether to go on.
func (r *request) spend(cost int) bool {
	if r.spent += cost; r.spent >= clockEvery && r.err == nil {
		r.pause()
	}
	return r.err == nil
}

func (r *request) pause() {
	r.spent = 0
	if time.Since(r.sliceBegan) < sliceOfWork {
		return
	}
	if r.err = r.ctx.Err(); r.err == nil && r.run.Yield != nil {
		r.err = r.run.Yield()
	}
	r.sliceBegan = time.Now()
	if r.err == nil && !r.deadline.IsZero() && r.sliceBegan.After(r.deadline) {
		r.err = errBudget
	}
}

// mayVerify reports whether the budget allows for more text.
func (r *request) mayVerify() bool {
	if r.budget != 0 && r.work.VerifiedBytes >= r.budget && r.err == nil {
		r.err = errBudget
	}
	return r.err == nil
}

// yieldInText is called by matchers inside a huge text.
func (r *request) yieldInText() error {
	if r.mayVerify() {
		r.pause()
	}
	return r.err
}

// name returns the id that a repo: or org: term names, or 0.
func (r *request) name(term int) uint32 {
	if term < len(r.view.Names) {
		return r.view.Names[term]
	}
	return 0
}

// holdsAt tests a term on a location alone. For a Text term that is its path.
func (r *request) holdsAt(term int, at locations.Ref) bool {
	switch t := &r.Terms[term]; t.Kind {
	case query.Text, query.Path:
		return r.patterns[term].matcher().MatchPath(at.Path())
	case query.Repo:
		return at.Repo() == r.name(term)
	case query.Org:
		return at.Owner() == r.name(term) && at.Owner() != 0
	case query.Language:
		return slices.Contains(r.dialects[term], at.Language())
	case query.Content:
		return false
	default:
		return at.Is(propertyOf[t.Kind])
	}
}

// propertyOf gives what each is: term asks of a location.
var propertyOf = [...]locations.Kind{
	query.Vendored: locations.IsVendored, query.Generated: locations.IsGenerated, query.Test: locations.IsTest,
	query.Fork: locations.IsFork, query.Archived: locations.IsArchived,
	query.Binary: locations.IsBinary, query.BinarySource: locations.IsBinarySource,
	query.Lossy: locations.IsLossy, query.CROnly: locations.IsCROnly,
}

// positions returns a superset of a run's positions for which holdsAt is true.
func (r *request) positions(term int, in *locations.Run) segment.Iterator {
	var list locations.List
	switch t := &r.Terms[term]; t.Kind {
	case query.Text, query.Path:
		return in.WithPath(r.patterns[term].inPaths, r.run.Disk)
	case query.Repo:
		list = in.With(locations.ByRepo, r.name(term))
	case query.Org:
		list = in.With(locations.ByOwner, r.name(term))
	case query.Language:
		return withLanguages(in, r.dialects[term])
	case query.Content:
		return segment.Empty
	default:
		list = in.With(propertyOf[t.Kind], 0)
	}
	return &list
}

func withLanguages(in *locations.Run, names []string) segment.Iterator {
	var lists []segment.Iterator
	for _, name := range names {
		if list := in.WithLanguage(name); len(list) > 0 {
			lists = append(lists, &list)
		}
	}
	return segment.Or(lists...)
}
