package shard

import (
	"context"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// A larger run goes to a file. For a smaller one, the fsync would cost more than the build.
	maxRunInMemory = 1 << 20
	// Staging waits while the runs of pushes take over maxPushedInMemory, which is several times what they do while the disk keeps up.
	maxPushedInMemory = 24 * maxRunInMemory
	// maxRunsInMemory bounds all runs there. On a full disk it lets a replica delete or refile about a million files.
	maxRunsInMemory = 128 << 20
	// smallSlice takes about 10 ms to stage.
	smallSlice = 512 << 10
	// batchBytes and batchOps split a large slice among cores, in pieces of about half a second.
	batchBytes = 8 << 20
	batchOps   = 16384
	// maxLooseEvents bounds the time that publishing a push takes, to a few milliseconds.
	maxLooseEvents = 2048
	// While more slices are to come, so many may wait, in about 5 MB. Smaller runs would be merged, and their paths indexed again.
	maxWaitingEvents = 1 << 15
	// eventsPerRun take about 50 MB on their way into a run. It is for work that makes any number.
	eventsPerRun = 1 << 18
)

// largeBatches bounds the memory of the large batches that a process has begun. More at once would be no quicker.
var largeBatches = sync.OnceValue(func() *semaphore.Weighted { return semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0))) })

// Stager indexes the content of pushes as it comes, and keeps their events until Apply publishes them.
type Stager struct {
	state     *state
	maker     *partMaker
	retention *Retention
	policy    *policy
	merger    *merger
	preparer  *preparer

	// Under state.write.
	staged   map[uint64]*stagedPush
	awaiting map[uint64]*stagedPush // those of staged that have lacked content
}

// stagedPush is a push's part in this shard, until it is published. Its content is
// already in the version, where no search finds it for want of a location.
type stagedPush struct {
	seq  uint64
	repo uint32
	// isHuge means that it has several bundles.
	isHuge bool
	// slicesToCome counts its bundles, less the calls of Stage so far.
	slicesToCome atomic.Int32
	// pins are the blobs that it adds, which no merge may drop. Under state.write.
	pins map[blob.ID]struct{}
	// leavesWaste says that it was discarded, or staged in public partitions and published as private. It is under state.write.
	leavesWaste bool
	// awaited holds each blob that has been in unclassified. Under state.write.
	awaited map[blob.ID]bool

	// packing is held while its events are made into runs, and mu only briefly.
	packing sync.Mutex
	mu      sync.Mutex
	over    bool // published or discarded
	// Events have no epoch yet, and the Word that the repository had at first.
	word         access.Word
	owner        uint32
	loose        []locations.Event
	unclassified map[blob.ID][]locations.Event // their content hasn't come
	runs         []run
	// growth is its adds less its removes, so far.
	growth int
}

// batch is the ops of some blobs, with their content where the slice has it.
type batch struct {
	ops     []*wire.Op
	content map[blob.ID]*wire.Blob
	bytes   int
}

// byBlob yields the ops of each blob.
func (b *batch) byBlob() iter.Seq2[blob.ID, []*wire.Op] {
	return func(yield func(blob.ID, []*wire.Op) bool) {
		for rest := b.ops; len(rest) > 0; {
			id, count := blob.ID(rest[0].Blob), 1
			for count < len(rest) && blob.ID(rest[count].Blob) == id {
				count++
			}
			if !yield(id, rest[:count]) {
				return
			}
			rest = rest[count:]
		}
	}
}

// NamedBytes returns the size of the stored files that Stage may have to read for some ops, which a push can name by id.
// It stops at any damage, which Stage then meets too.
func (s *Stager) NamedBytes(ops []*wire.Op) (bytes int) {
	snap, err := s.state.snapshot()
	if err != nil {
		return 0
	}
	defer snap.Release()
	_ = locations.Guard(func() error {
		for _, op := range ops {
			bytes += snap.namedBytes(op)
		}
		return nil
	})
	return bytes
}

func (v *version) namedBytes(op *wire.Op) int {
	if op.Remove || len(op.Blob) != len(blob.ID{}) {
		return 0
	}
	id := blob.ID(op.Blob)
	index, doc, stored := v.Find(id)
	if !stored || !newClassifier(v, id).mayRead(op.Path, linguist.Attributes(op.Attributes)) {
		return 0
	}
	return int(v.contents[index].Info(doc).RawSize)
}

// IsFull reports whether too much content, or too many locations, wait in memory for a disk that is full or stalled.
// Nothing should be staged until Maintain has written some of it.
func (s *Stager) IsFull() bool {
	s.state.mu.Lock()
	defer s.state.mu.Unlock()
	v := s.state.current
	return v != nil && (v.unwritten > s.policy.maxUnwritten() || v.pushedInMemory > maxPushedInMemory)
}

// Stage indexes the content of one slice of a push, and keeps its ops for Apply to publish.
// Calls may come in any order and at once, and one that failed may be repeated. Blobs that
// no add in ops names are ignored, so a slice that several pushes share can be passed whole.
func (s *Stager) Stage(ctx context.Context, push *wire.Push, ops []*wire.Op, blobs []*wire.Blob) error {
	batches, err := split(ops, blobs)
	if err != nil {
		return err
	}
	return s.state.call(ctx, func(ctx context.Context) error {
		p := s.pin(push, ops)
		if p == nil {
			return nil
		}
		// If an earlier call couldn't write its events, this one adds none until they are written.
		if err := s.packEvents(ctx, p, true); err != nil {
			return err
		}
		if len(push.Bundles) <= 1 && len(batches) == 1 && batches[0].bytes <= smallSlice && s.NamedBytes(ops) <= smallSlice {
			return s.stageBatch(ctx, sched.Staging, p, batches[0])
		}
		if !p.isHuge {
			s.merger.largeStages.Add(1)
			defer s.merger.largeStages.Add(-1)
		}
		group, groupCtx := errgroup.WithContext(ctx)
		for _, b := range batches {
			group.Go(func() error {
				if err := largeBatches().Acquire(groupCtx, 1); err != nil {
					return err
				}
				defer largeBatches().Release(1)
				return locations.Guard(func() error { return s.stageBatch(groupCtx, sched.Bulk, p, b) })
			})
		}
		return group.Wait()
	})
}

// split groups ops into batches, keeping each blob's ops together.
func split(ops []*wire.Op, blobs []*wire.Blob) ([]*batch, error) {
	sent := make(map[string]*wire.Blob, len(blobs))
	for _, b := range blobs {
		sent[string(b.Id)] = b
	}
	var batches []*batch
	var b *batch
	ops = slices.SortedFunc(slices.Values(ops), func(a, b *wire.Op) int { return slices.Compare(a.Blob, b.Blob) })
	for i, op := range ops {
		if len(op.Blob) != len(blob.ID{}) {
			return nil, fmt.Errorf("an op's blob id has %d bytes", len(op.Blob))
		}
		id := blob.ID(op.Blob)
		if i == 0 || id != blob.ID(ops[i-1].Blob) && (b.bytes >= batchBytes || len(b.ops) >= batchOps) {
			b = &batch{content: map[blob.ID]*wire.Blob{}}
			batches = append(batches, b)
		}
		b.ops = append(b.ops, op)
		content, isSent := sent[string(op.Blob)]
		if _, seen := b.content[id]; !seen && !op.Remove && (isSent || op.Oversized || sharding.IsEmptyFile(id)) {
			b.content[id] = content
			b.bytes += len(content.GetContent())
		}
	}
	return batches, nil
}

// pin keeps the blobs that ops add from now on. It returns nil if the push is over.
func (s *Stager) pin(push *wire.Push, ops []*wire.Op) *stagedPush {
	s.state.write.Lock()
	defer s.state.write.Unlock()
	if push.Seq <= s.state.progress.LastPush && s.state.pending[push.Seq] == nil {
		return nil
	}
	p := s.staged[push.Seq]
	if p == nil {
		p = &stagedPush{seq: push.Seq, repo: push.Repo, pins: map[blob.ID]struct{}{}, awaited: map[blob.ID]bool{}, unclassified: map[blob.ID][]locations.Event{}}
		p.word, p.owner = wordFor(s.state.table, push.Repo, s.state.table.Epoch())
		s.staged[push.Seq] = p
		p.isHuge = len(push.Bundles) > 1
		p.slicesToCome.Store(int32(len(push.Bundles)))
		if p.isHuge {
			s.policy.hugePushes++
		}
	}
	p.slicesToCome.Add(-1)
	for _, op := range ops {
		id := blob.ID(op.Blob)
		if _, pinned := p.pins[id]; !pinned && !op.Remove {
			p.pins[id] = struct{}{}
			s.retention.pin(id)
		}
	}
	return p
}

// wordFor returns a Word for a repository's events. The table may not know the repository
// yet, or any more; a later access change then corrects or ends what is given here.
func wordFor(table *access.Table, repo uint32, epoch uint64) (access.Word, uint32) {
	w := table.Word(repo, epoch)
	if w == 0 {
		return access.Private(access.MaxID), 0
	}
	return w, table.Owner(w)
}

func (s *Stager) stageBatch(ctx context.Context, lane sched.Lane, p *stagedPush, b *batch) error {
	var helped []*stagedPush
	err := sched.Process.Sliced(ctx, lane, func(ctx context.Context) error {
		unclassified, err := s.indexBatch(ctx, p, b)
		if err != nil {
			return err
		}
		helped, err = s.classifyAwaited(ctx, p, unclassified, b.ops)
		if err != nil {
			return err
		}
		if p.isHuge {
			return s.merger.mergeKeptApart(ctx, wire.IsHistory(p.repo))
		}
		return s.merger.mergeBuffered(ctx, lane)
	})
	if err != nil {
		return err
	}
	for _, other := range helped {
		if err := s.packEvents(ctx, other, other == p); err != nil {
			return err
		}
	}
	return s.packEvents(ctx, p, true)
}

// indexBatch adds a batch's new content to the shard, and its events to the push. It returns those that lack their content.
func (s *Stager) indexBatch(ctx context.Context, p *stagedPush, b *batch) (unclassified []locations.Event, err error) {
	snap, err := s.state.snapshot() // After pin, so what it holds stays.
	if err != nil {
		return nil, err
	}
	defer snap.Release()

	var events []locations.Event
	added := newContent{store: func(ctx context.Context, docs []segment.Doc) error {
		return s.addSegment(ctx, docs, p.isHuge, wire.IsHistory(p.repo))
	}}
	index := func(id blob.ID, ops []*wire.Op) error {
		file := newClassifier(snap.version, id)
		defer file.free()
		content, sent := b.content[id]
		isNew := sent && !file.stored()
		if isNew {
			file.setText(file.decode(id, content))
		}
		earlier := earlierPatches{spans: file.spans}
		for _, op := range ops {
			if err := sched.Pause(ctx); err != nil {
				return err
			}
			e := p.event(op)
			earlier.handOn(&e)
			if e.Word != 0 && !file.classify(&e) {
				unclassified = append(unclassified, e)
				continue
			}
			events = append(events, e)
		}
		if err := sched.Pause(ctx); err != nil {
			return err
		}
		if isNew {
			return added.add(ctx, file.indexed(file.grammars), &file.textSpace)
		}
		if doc, needed := file.newCopy(); needed {
			return added.add(ctx, doc, &file.textSpace)
		}
		return nil
	}
	for id, ops := range b.byBlob() {
		if err := index(id, ops); err != nil {
			return nil, err
		}
	}
	if err := added.flush(ctx); err != nil {
		return nil, err
	}
	p.keep(events, unclassified)
	return unclassified, nil
}

// event copies the path, so that a staged push doesn't keep a whole slice in memory.
func (p *stagedPush) event(op *wire.Op) locations.Event {
	e := locations.Event{Blob: blob.ID(op.Blob), Path: slices.Clone(op.Path), Attributes: linguist.Attributes(op.Attributes), Repo: p.repo}
	if !op.Remove {
		e.Word, e.Owner, e.Date = p.word, p.owner, date.Date(op.Date)
	}
	return e
}

// addContent makes a segment of docs and adds it to the version.
func (s *Stager) addContent(ctx context.Context, docs []segment.Doc) error {
	return s.addSegment(ctx, docs, false, false)
}

func (s *Stager) addSegment(ctx context.Context, docs []segment.Doc, ofHugePush, ofPatches bool) error {
	if len(docs) == 0 {
		return nil
	}
	sortDocs(docs)
	size := 0
	for _, doc := range docs {
		size += len(doc.Text)
	}
	at := s.maker.newPlace(size > segment.BufferedText/2 || len(docs) > segment.BufferedDocs)
	at.ofHugePush, at.ofPatches = ofHugePush, ofPatches
	var seg *segment.Segment
	var err error
	if !at.onDisk && !ofHugePush && s.policy.isWorthKeepingSlots(size) {
		seg, err = segment.BuildSearched(ctx, docs)
	} else {
		seg, err = buildSegment(ctx, at.target(segmentExt), docs)
	}
	if err != nil {
		return err
	}
	c := at.content(seg)
	defer c.letGo()
	seg.Find(blob.ID{}) // The first call builds a table, which would otherwise be done under the lock.

	s.state.write.Lock()
	defer s.state.write.Unlock()
	// A blob that another push published meanwhile has its promotions on that push's copy.
	s.state.install(append(slices.Clip(s.state.current.contents), c), s.state.current.runs, nil)
	s.policy.touch()
	s.state.pushed.Add(int64(size))
	for _, doc := range docs {
		if s.retention.pins[doc.ID] == 0 { // The push ended meanwhile.
			s.retention.suspects.add(doc.ID)
		}
	}
	return nil
}

func sortDocs(docs []segment.Doc) {
	slices.SortFunc(docs, func(a, b segment.Doc) int { return a.Compare(b.Key) })
}

func buildSegment(ctx context.Context, file disk.Path, docs []segment.Doc) (*segment.Segment, error) {
	if file == disk.InMemory {
		return segment.Build(ctx, docs)
	}
	w, err := segment.Create(ctx, file)
	if err != nil {
		return nil, err
	}
	for _, doc := range docs {
		if err := w.Add(doc); err != nil {
			w.Abort()
			return nil, err
		}
	}
	return w.Finish()
}

// retained returns a copy of runs, for which letGo must be called too.
func retained(runs []run) []run {
	for _, r := range runs {
		r.hold()
		r.Retain()
	}
	return slices.Clone(runs)
}

func eventCount(runs []run) (events int) {
	for _, r := range runs {
		events += r.Len()
	}
	return events
}

func letGo(runs []run) {
	for _, r := range runs {
		r.letGo()
	}
}

// Discard forgets what was staged for a push. Its content goes with a later merge.
func (s *Stager) Discard(seq uint64) {
	s.state.write.Lock()
	defer s.state.write.Unlock()
	s.discard(seq)
}

func (s *Stager) discard(seq uint64) {
	if p := s.staged[seq]; p != nil {
		p.leavesWaste = true
	}
	s.unstage(seq)
}

// unstage ends a push, if it is staged. The caller holds write.
func (s *Stager) unstage(seq uint64) {
	p := s.staged[seq]
	if p == nil {
		return
	}
	delete(s.staged, seq)
	delete(s.awaiting, seq)
	s.preparer.drop(func(r *preparation) bool { return r.push == p })
	if p.isHuge {
		s.policy.hugePushes--
	}
	s.retention.unpin(p.pins)
	if p.leavesWaste {
		s.retention.suspects.addSet(p.pins)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	letGo(p.runs)
	p.over, p.runs, p.loose, p.unclassified = true, nil, nil, nil
}

// LeaveOutLacking lets a push of a damaged repository be published with what has been staged of it, less the files that lack their content.
func (s *Stager) LeaveOutLacking(push *wire.Push) {
	p := s.pin(push, nil)
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	clear(p.unclassified)
}

// LacksContent reports whether a staged push names content that hasn't come.
func (s *Stager) LacksContent(seq uint64) bool {
	p := s.find(seq)
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.unclassified) > 0
}

// find returns a staged push, or nil.
func (s *Stager) find(seq uint64) *stagedPush {
	s.state.write.Lock()
	defer s.state.write.Unlock()
	return s.staged[seq]
}
