package recovery

import (
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

// Nearly all of a run's work is to copy good objects that the target has never had. copyAbsent does that in batches, which this
// machine and any assistants take in turn. It judges nothing: what it leaves, the pass that follows mends, does without, or reports.

const (
	// batchesAtOnce keeps a machine busy while others of its batches wait for their notes.
	batchesAtOnce = 4
	// A batch has a share of the bytes so far, within these bounds. So a little work is spread too, and a lot needs few notes.
	leastBatchBytes, mostBatchBytes, batchShare = 64 << 20, 1 << 30, 32
)

// taker copies a batch, and reports whether it would take another.
type taker func([]item) (more bool, _ error)

// dealer hands each batch to the taker that has been free for longest.
type dealer struct {
	takers sync.WaitGroup
	// dealing ends when there are no more batches, or with the first failure. Batches that are under way then go on.
	dealing context.Context
	stop    context.CancelFunc
	freed   wait.Signal

	mu      sync.Mutex
	free    []taker
	failure error
}

func (d *dealer) addTaker(take taker) {
	d.mu.Lock()
	d.free = append(d.free, take)
	d.mu.Unlock()
	d.freed.Fire()
}

// nextTaker returns nil if none is free.
func (d *dealer) nextTaker() (take taker) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.free) > 0 {
		take, d.free = d.free[0], d.free[1:]
	}
	return take
}

func (d *dealer) fail(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil && d.failure == nil {
		d.failure = err
		d.stop()
	}
}

func (d *dealer) deal(batch []item) bool {
	var take taker
	err := d.freed.Until(d.dealing, func() bool {
		take = d.nextTaker()
		return take != nil
	})
	if err != nil || d.dealing.Err() != nil {
		return false
	}
	d.takers.Go(func() {
		more, err := take(batch)
		d.fail(err)
		if more {
			d.addTaker(take)
		}
	})
	return true
}

func (c *copier) copyAbsent(ctx context.Context, v *state.View) error {
	next, stop := iter.Pull(inBatches(c.absentItems(ctx, v)))
	defer stop()
	batch, more := next()
	if !more {
		return nil
	}
	d := new(dealer)
	d.dealing, d.stop = context.WithCancel(ctx)
	crew := c.watchAssistants(ctx, d)
	for more && d.deal(batch) {
		batch, more = next()
	}
	d.stop()
	crew.finish()
	if d.failure != nil {
		return d.failure
	}
	return ctx.Err()
}

// absentItems yields those that a state needs, of which the target has no trace.
func (c *copier) absentItems(ctx context.Context, v *state.View) iter.Seq[item] {
	return func(yield func(item) bool) {
		var yielded nameSet // The halves of a shard share files, and so do its checkpoints.
		isNew := func(it item) bool {
			known := yielded.has(it.Name) || c.held.wasGoodBefore(it.Name) || c.held.checked.has(it.Name) || c.held.spoilt.has(it.Name)
			return !known && len(it.objects()) > 0 && !slices.ContainsFunc(it.objects(), c.held.has)
		}
		for file := range c.changes.checkpointFiles(v) {
			it := item{Name: file.ID(), File: file}
			if isNew(it) && !yield(it) {
				return
			}
			yielded.add(it.Name)
		}
		pending := pendingRuns(v)
		for name := range c.changes.objectsToCopy(ctx, v) {
			if !isNew(item{Name: name}) {
				continue
			}
			if it, isNeeded := itemOf(v, name, pending); isNeeded && !yield(it) {
				return
			}
		}
	}
}

func (ch *changes) checkpointFiles(v *state.View) iter.Seq[*wire.CheckpointFile] {
	return func(yield func(*wire.CheckpointFile) bool) {
		yieldAll := func(kept []*wire.Checkpoint) bool {
			for _, one := range kept {
				if slices.ContainsFunc(one.Files, func(file *wire.CheckpointFile) bool { return !yield(file) }) {
					return false
				}
			}
			return true
		}
		if !yieldAll(ch.catalogToCopy(v)) {
			return
		}
		for shard := range ch.shardsToCopy(v) {
			if !yieldAll(v.Checkpoints.Of(&shard)) {
				return
			}
		}
	}
}

func inBatches(items iter.Seq[item]) iter.Seq[[]item] {
	return func(yield func([]item) bool) {
		var batch []item
		var objects int
		var bytes, allBytes uint64
		for it := range items {
			batch, objects = append(batch, it), objects+len(it.objects())
			bytes, allBytes = bytes+it.File.GetSize(), allBytes+it.File.GetSize()
			if objects < namesInANote && bytes < min(max(leastBatchBytes, allBytes/batchShare), mostBatchBytes) {
				continue
			}
			if !yield(batch) {
				return
			}
			batch, objects, bytes = nil, 0, 0
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}

func objectsIn(batch []item) (names []string) {
	for _, it := range batch {
		names = append(names, it.objects()...)
	}
	return names
}

// copyHere copies a batch on this machine.
func (c *copier) copyHere(ctx context.Context, batch []item) error {
	return c.announcing(ctx, objectsIn(batch), func() error {
		return c.transfers.copyAll(ctx, batch, destination{
			put: func(it item, name string, data []byte) error { return c.putPart(ctx, it.Name, name, data) },
			copied: func(i int, size int64) error {
				c.noteItem(batch[i], size)
				return c.progress.saveIfDue(ctx)
			},
			skips: func(err error) bool { return c.isObjectsFault(ctx, err) },
		})
	})
}

func (c *copier) noteItem(it item, size int64) {
	c.noteCopied(it.Name, it.objects(), size)
	c.progress.add(it.Name)
}
