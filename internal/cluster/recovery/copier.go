package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// parallelCopies is for the objects that are read again, mended or removed. Most are under 24 MiB.
	parallelCopies = 8
	// heldPage is how many names are read from the catalog at a time.
	heldPage = 1000
	// maxPasses gives up on a destination that keeps losing what it took.
	maxPasses = 4
	// probeEvery spaces the checks that the source works. With one of its hosts down, every object that was collected is unread.
	probeEvery = time.Second
)

// copier copies the objects that a state needs, each only once its checksums have held.
type copier struct {
	BackupConfig
	cluster string
	began   time.Time
	// archive is the source's, and summary describes the state, that is being copied.
	archive archive.Listing
	summary BackupResult
	pin     sourcePin

	copied, copiedBytes, replaced, removed atomic.Int64
	transfers                              *transfers
	// assistants has the ids of those that have copied anything.
	assistants sync.Map

	// lastGiven is when the source was last seen to work.
	lastGiven atomic.Pointer[time.Time]

	held holdings
	// marksAtListing are those that the target had just before its last listing. reliedOn holds the good copies that the pass since then has found or made,
	// and unanswered the objects with a write that may still be on its way: see overlap.go.
	marksAtListing       archive.Listing
	reliedOn, unanswered nameSet
	// changes narrows the passes of a follower. It is nil while all of a state is looked at.
	changes *changes
	// ownMarks holds the spans of the marks that this run has stored, and basedAt is the epoch of its last base.
	ownMarks *nameSet
	basedAt  uint64
	// reliesOnAll stands in for reliedOn in a follower's base, which makes no pass. onRemoved is told of each object that is pruned.
	reliesOnAll bool
	onRemoved   func(name string)
	// storedStandIns are those that the target is known to have.
	storedStandIns standIns
	progress       *progress
	lacks          lacks
}

func newCopier(config BackupConfig, cluster string) *copier {
	return &copier{
		BackupConfig: config, cluster: cluster, began: time.Now(),
		pin:      sourcePin{source: config.From, cluster: cluster},
		held:     holdings{verifying: config.Verify, spoilt: &spoilt{target: config.To, cluster: cluster}},
		progress: &progress{target: config.To, cluster: cluster, began: time.Now(), savedAt: time.Now()},
		ownMarks: &nameSet{}, onRemoved: func(string) {}, storedStandIns: standIns{},
		transfers: newTransfers(config.From), lacks: lacks{salvaged: map[string]error{}, shardOf: map[string]uint32{}},
	}
}

func (c *copier) result() *BackupResult {
	result := c.summary
	if c.Restore {
		damaged := maps.Clone(c.lacks.salvaged)
		maps.Copy(damaged, c.lacks.causes)
		result.Damaged = slices.Sorted(maps.Keys(damaged))
	}
	result.Copied, result.CopiedBytes, result.Replaced, result.Removed = c.copied.Load(), c.copiedBytes.Load(), c.replaced.Load(), c.removed.Load()
	for range c.assistants.Range {
		result.Assistants++
	}
	return &result
}

// copyAll makes passes until a fresh listing of the target shows all that h needs. It
// returns the catalog's own newest checkpoint if the target now has that whole.
func (c *copier) copyAll(ctx context.Context, h *history) (own *wire.Checkpoint, err error) {
	for range maxPasses {
		before := c.copied.Load()
		own, err = c.listAndCopy(ctx, h)
		for errors.Is(err, errListingOutdated) {
			if err := checkUnfollowed(ctx, c.To, c.cluster, c.follower); err != nil {
				return nil, err
			}
			own, err = c.listAndCopy(ctx, h)
		}
		if err != nil {
			return nil, err
		}
		c.held.verifying = false
		if len(c.lacks.causes) > 0 && !c.Restore {
			return nil, c.errLacking()
		}
		if err := c.judgeForRestore(ctx); err != nil {
			return nil, err
		}
		if c.copied.Load() == before {
			return own, nil
		}
	}
	return nil, errors.New("the destination doesn't list the objects that it has taken")
}

// listAndCopy makes one pass, and leaves in lacks what h needs and neither store has.
func (c *copier) listAndCopy(ctx context.Context, h *history) (own *wire.Checkpoint, err error) {
	c.reliedOn, c.held.added = nameSet{}, nameSet{}
	c.marksAtListing, err = archive.List(ctx, c.To)
	if err != nil {
		return nil, err
	}
	c.held.listed, err = objstore.TakeInventory(ctx, c.To)
	if err != nil {
		return nil, err
	}
	return c.copyState(ctx, h)
}

// copyState is listAndCopy, by what is known of the target already.
func (c *copier) copyState(ctx context.Context, h *history) (own *wire.Checkpoint, err error) {
	c.lacks.causes, c.lacks.flawed, c.lacks.shardOf = map[string]error{}, nil, map[string]uint32{}
	err = h.Read(func(v *state.View) (err error) {
		if err := c.copyAbsent(ctx, v); err != nil {
			return err
		}
		own, err = c.pass(ctx, v)
		if err != nil {
			return err
		}
		if err := c.copyKeptFiles(ctx, v); err != nil {
			return err
		}
		return c.forgive(ctx, v)
	})
	return own, err
}

// lackIn lists a store, and returns what a cluster that started from h would miss there.
// That is what a restore into it would have to fetch, so it makes a pass from a source that has nothing.
func (h *history) lackIn(ctx context.Context, store objstore.Store, spare standIns) (lack state.Lack, err error) {
	c := newCopier(BackupConfig{From: emptySource{}, To: store, Restore: true}, h.Meta().Cluster.Id)
	c.held.onlyLists, c.held.standIns = true, spare
	c.lacks.causes = map[string]error{}
	c.held.listed, err = objstore.TakeInventory(ctx, store)
	if err != nil {
		return lack, err
	}
	err = h.Read(func(v *state.View) error {
		for name, isCutShort := range v.ObjectsLackingIn(c.held.listed) {
			if isCutShort {
				c.held.hollow.add(name)
			}
		}
		if _, err := c.pass(ctx, v); err != nil {
			return err
		}
		return c.forgive(ctx, v)
	})
	for _, what := range slices.Sorted(maps.Keys(c.lacks.causes)) {
		if c.held.hollow.has(what) {
			what = "the end of " + what
		}
		lack.Add(what)
	}
	return lack, err
}

// emptySource is a store that is only read, and has no object.
type emptySource struct{ objstore.Store }

func (emptySource) Get(context.Context, string, int64, int64) ([]byte, error) {
	return nil, objstore.ErrNotFound
}

// errLacking describes what the last pass lacked.
func (c *copier) errLacking() error {
	first := slices.Min(slices.Collect(maps.Keys(c.lacks.causes)))
	cause := fmt.Errorf("the store lacks %d things that the cluster needs, so the backup stays as it was. One is %w%s", len(c.lacks.causes), c.lacks.causes[first], c.pin.explain(c.began))
	return &damageError{error: cause, cluster: c.cluster, suspects: c.lacks.suspects()}
}

// judgeForRestore returns nil if a restore may go on without what is lacking. It must not give up what a backup
// that ran meanwhile has pruned, or what the source's store may yet give. Only a tree can be rebuilt from the rest.
func (c *copier) judgeForRestore(ctx context.Context) error {
	if len(c.lacks.causes) == 0 {
		return nil
	}
	now, err := archive.List(ctx, c.From)
	if err != nil {
		return err
	}
	if !slices.Contains(now, c.archive.Newest()) {
		return fmt.Errorf("a later backup has replaced the state that was being restored; run this again%s", c.pin.explain(c.began))
	}
	for what, err := range c.lacks.causes {
		if errors.Is(err, objstore.ErrUnread) && kindOf(what) != tree.Kind {
			return fmt.Errorf("%w\nNo other object has its data. Run this again once the backup's store is well. "+
				"If the object is lost for good, delete it from the backup", err)
		}
	}
	return nil
}

// isObjectsFault reports whether a read of the source failed because of its object, and not because the store is down.
func (c *copier) isObjectsFault(ctx context.Context, err error) bool {
	if !errors.Is(err, objstore.ErrUnread) {
		return unusable(err)
	}
	if given := c.lastGiven.Load(); given != nil && time.Since(*given) < probeEvery {
		return true
	}
	// The source may be a backup, or closed to writes, so it is the end of its archive that shows it to work.
	listing, err := archive.List(ctx, c.From)
	works := err == nil && slices.ContainsFunc(listing[max(0, len(listing)-2):], func(o archive.Object) bool {
		_, err := c.From.Get(ctx, o.Name, 0, -1)
		return err == nil || objstore.IsDamage(err)
	})
	if works {
		c.lastGiven.Store(new(time.Now()))
	}
	return works
}

// note turns a bad object in the source into a record of it, so that the rest is still copied.
func (c *copier) note(ctx context.Context, what string, err error) error {
	if !c.isObjectsFault(ctx, err) {
		return err
	}
	c.lacks.mu.Lock()
	defer c.lacks.mu.Unlock()
	c.lacks.causes[what] = fmt.Errorf("%s: %w", what, err)
	return nil
}

// pass copies what a state needs and the target lacks. It returns the catalog's own newest checkpoint, if that is whole.
func (c *copier) pass(ctx context.Context, v *state.View) (own *wire.Checkpoint, err error) {
	own, err = c.copyAllCheckpoints(ctx, v)
	if err != nil {
		return nil, err
	}
	return own, c.copyBundlesAndTrees(ctx, v)
}

func (c *copier) copyAllCheckpoints(ctx context.Context, v *state.View) (own *wire.Checkpoint, err error) {
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(parallelCopies)
	if kept := c.changes.catalogToCopy(v); len(kept) > 0 {
		copies.Go(func() error {
			_, err := c.copyCheckpoints(ctx, kept)
			if err == nil {
				own = kept[0]
			}
			if c.isObjectsFault(ctx, err) {
				return nil
			}
			return err
		})
	}
	for shard := range v.Meta().Cluster.Live().All() {
		c.noteUnstored(v, shard)
	}
	for shard := range c.changes.shardsToCopy(v) {
		if kept := v.Checkpoints.Of(&shard); len(kept) > 0 {
			what := fmt.Sprintf("checkpoint %s of shard %d", kept[0].Id, shard)
			c.lacks.mu.Lock()
			c.lacks.shardOf[what] = shard
			c.lacks.mu.Unlock()
			copies.Go(func() error {
				flawed, err := c.copyCheckpoints(ctx, kept)
				if flawed {
					c.lacks.noteFlawed(shard)
				}
				return c.note(ctx, what, err)
			})
		}
	}
	err = copies.Wait()
	return own, err
}

// objectChecks holds the checks of some objects' bytes, by their names.
type objectChecks map[string]func([]byte) error

func (c *copier) copyBundlesAndTrees(ctx context.Context, v *state.View) error {
	pending, batch := pendingRuns(v), objectChecks{}
	for name := range c.changes.objectsToCopy(ctx, v) {
		if c.held.has(name) && c.held.trusts(name) {
			c.reliedOn.add(name)
			continue
		}
		if it, isNeeded := itemOf(v, name, pending); isNeeded {
			batch[name] = it.check
		}
		if len(batch) == namesInANote {
			if err := c.copyBatch(ctx, batch); err != nil {
				return err
			}
			clear(batch)
		}
	}
	return cmp.Or(c.copyBatch(ctx, batch), ctx.Err())
}

func (c *copier) copyBatch(ctx context.Context, batch objectChecks) error {
	names := slices.Sorted(maps.Keys(batch))
	return c.announcing(ctx, names, func() error {
		copies, ctx := errgroup.WithContext(ctx)
		copies.SetLimit(parallelCopies)
		for _, name := range names {
			copies.Go(func() error {
				if err := c.copyObject(ctx, name, batch[name]); err != nil {
					return c.note(ctx, name, err)
				}
				c.reliedOn.add(name)
				return c.progress.saveIfDue(ctx)
			})
		}
		return copies.Wait()
	})
}

// heldObjects yields all that a state holds, until ctx ends.
func heldObjects(ctx context.Context, v *state.View) iter.Seq[string] {
	return func(yield func(string) bool) {
		page := v.Objects.HeldObjects("", heldPage)
		for len(page) > 0 && ctx.Err() == nil {
			for _, name := range page {
				if !yield(name) {
					return
				}
			}
			page = v.Objects.HeldObjects(page[len(page)-1], heldPage)
		}
	}
}

// copyKeptFiles copies the segments that may yet heal a repository, as far as the source gives them. Some are known to be lost.
func (c *copier) copyKeptFiles(ctx context.Context, v *state.View) error {
	for shard := range c.changes.shardsToCopy(v) {
		for _, file := range v.Checkpoints.KeptFiles(shard) {
			if wire.ListsFile(v.Checkpoints.Of(&shard), file.ID()) {
				continue
			}
			if err := c.copyFile(ctx, file); err != nil && !c.isObjectsFault(ctx, err) {
				return err
			}
		}
	}
	return nil
}

// noteUnstored fails a backup if a shard has content that this one's objects may lack, as just after a refill.
func (c *copier) noteUnstored(v *state.View, shard uint32) {
	unstored, kept := v.Checkpoints.Renewal(&shard).GetUnstored(), v.Checkpoints.Of(&shard)
	if c.Restore || unstored == 0 || len(kept) > 0 && kept[0].Epoch >= unstored {
		return
	}
	what := fmt.Sprintf("a checkpoint of shard %d from epoch %d on", shard, unstored)
	c.lacks.mu.Lock()
	defer c.lacks.mu.Unlock()
	c.lacks.shardOf[what], c.lacks.causes[what] = shard, errors.New(what)
}

func kindOf(name string) string {
	_, kind, _, _ := objstore.ParseName(name)
	return kind
}

func isBundle(name string) bool { return kindOf(name) == "bundle" }

// treeRuns holds runs by the object that they lie in, and by repository.
type treeRuns map[string]map[uint32][]*wire.Run

// pendingRuns returns the trees of the pushes that are yet to be published.
func pendingRuns(v *state.View) treeRuns {
	runs := treeRuns{}
	for _, queue := range v.Pending() {
		for _, push := range queue {
			for _, run := range push.Commit.Tree {
				if runs[run.Object] == nil {
					runs[run.Object] = map[uint32][]*wire.Run{}
				}
				runs[run.Object][push.Push.Repo] = append(runs[run.Object][push.Push.Repo], run)
			}
		}
	}
	return runs
}

// neededRuns returns, by repository, the runs of an object that a restored cluster would read.
func neededRuns(v *state.View, name string, pending treeRuns) map[uint32][]*wire.Run {
	runs := v.Objects.RunsIn(name)
	for repo, more := range pending[name] {
		runs[repo] = append(runs[repo], more...)
	}
	return runs
}

func checkRuns(runs []*wire.Run, data []byte) error {
	for _, run := range runs {
		if _, err := tree.CheckRun(run, data); err != nil {
			return err
		}
	}
	return nil
}

func checkObject(ctx context.Context, store objstore.Store, name string, check func([]byte) error) error {
	data, err := objstore.Read(ctx, store, name, 0, -1)
	if err != nil {
		return err
	}
	return check(data)
}

func checkFile(ctx context.Context, store objstore.Store, file *wire.CheckpointFile) error {
	return checkpoint.EachPart(ctx, store, file, func(int, []byte) error { return nil })
}

// copyObject replaces a damaged copy in the target only with a good one, as parts of it may be the last that are good.
func (c *copier) copyObject(ctx context.Context, name string, check func([]byte) error) error {
	if c.held.has(name) {
		err := checkObject(ctx, c.To, name, check)
		if !c.noteSpoilt(name, err) {
			return err
		}
	}
	data, err := objstore.ReadUnchecked(ctx, c.From, name)
	if err != nil {
		return err
	}
	damage := check(data)
	if damage != nil && !c.Restore {
		return damage
	}
	// Each slice and run has its own checksum, so a cluster can use those that are still good.
	if err := c.put(ctx, name, data); err != nil {
		return err
	}
	if damage == nil {
		c.progress.add(name)
		return nil
	}
	c.lacks.mu.Lock()
	defer c.lacks.mu.Unlock()
	c.lacks.salvaged[name] = damage
	return damage
}

// noteSpoilt takes the outcome of checking the target's copy, and reports whether that must be replaced.
func (c *copier) noteSpoilt(name string, outcome error) bool {
	if outcome == nil {
		c.held.spoilt.remove(name)
		c.held.checked.add(name)
		c.progress.add(name)
	}
	if !unusable(outcome) && !errors.Is(outcome, objstore.ErrUnread) {
		return false
	}
	slog.Warn("the backup has a damaged object", "object", name, "reason", outcome)
	c.held.spoilt.add(name)
	return true
}

// noteCopied counts an object, or a checkpoint's file, that the target has taken.
func (c *copier) noteCopied(name string, objects []string, bytes int64) {
	c.copied.Add(int64(len(objects)))
	c.copiedBytes.Add(bytes)
	c.held.checked.add(name)
	if c.held.spoilt.remove(name) && c.held.has(name) {
		c.replaced.Add(1)
	}
	for _, object := range objects {
		c.held.added.add(object)
		c.held.hollow.remove(object)
	}
}

func (c *copier) put(ctx context.Context, name string, data []byte) error {
	if err := c.putPart(ctx, name, name, data); err != nil {
		return err
	}
	c.noteCopied(name, []string{name}, int64(len(data)))
	return nil
}

// putPart stores an object of what is copied. A write that fails may leave a name that is listed and can't be read, so the next run must check it.
func (c *copier) putPart(ctx context.Context, what, name string, data []byte) error {
	if c.held.wasGoodBefore(what) || c.held.checked.has(what) {
		if err := c.held.spoilt.noteAhead(ctx, what); err != nil {
			return err
		}
	}
	c.held.vouched.remove(name)
	c.held.hollow.remove(name)
	err := putAndReadBack(ctx, c.To, name, data, func() { c.unanswered.add(name) })
	if err != nil {
		c.held.spoilt.add(what)
	}
	return err
}

// putAndReadBack calls unanswered if a write of the object may still be on its way.
func putAndReadBack(ctx context.Context, to objstore.Store, name string, data []byte, unanswered func()) error {
	err := readingBack{to}.PutAs(objstore.OnUnanswered(ctx, unanswered), name, data)
	if err != nil {
		unanswered()
	}
	return err
}
