package recovery

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// parallelCopies leaves a small store room for its cluster. Most objects are under 24 MiB.
	parallelCopies = 8
	// heldPage is how many names are read from the catalog at a time.
	heldPage = 1000
	// maxPasses gives up on a destination that keeps losing what it took.
	maxPasses = 4
)

// errMoveOn means that the source lacks something, and that the backup should try a later state, which may not need it.
var errMoveOn = errors.New("some objects can't be had")

// copier copies the objects that a state needs, each only once its checksums have held.
type copier struct {
	BackupConfig
	cluster                                string
	asOf                                   time.Time
	repos                                  uint64
	copied, copiedBytes, replaced, removed atomic.Int64

	// has holds the target's names as last listed, as hashes: there may be 100 million.
	has map[[16]byte]struct{}
	// verifying is set for the first pass of a run with Verify.
	verifying bool
	// lacked holds what the source has lacked for any state so far.
	lacked map[string]error
	// lackedFiles holds the ids of the checkpoints' files among that.
	lackedFiles map[string]bool
	// shardOf holds the shard of each checkpoint, by its name in lacking.
	shardOf map[string]uint32

	mu sync.Mutex
	// lacking holds what it lacks in this pass, and why.
	lacking map[string]error
}

func newCopier(config BackupConfig) *copier {
	return &copier{BackupConfig: config, verifying: config.Verify, lacked: map[string]error{}, lackedFiles: map[string]bool{}, shardOf: map[string]uint32{}}
}

func (c *copier) result() *BackupResult {
	var damaged []string
	if c.Salvage {
		damaged = slices.Sorted(maps.Keys(c.lacked))
	}
	return &BackupResult{
		Cluster: c.cluster, Damaged: damaged, AsOf: c.asOf, Repos: c.repos,
		Copied: c.copied.Load(), CopiedBytes: c.copiedBytes.Load(), Replaced: c.replaced.Load(), Removed: c.removed.Load(),
	}
}

func hashOf(name string) [16]byte {
	sum := sha256.Sum256([]byte(name))
	return [16]byte(sum[:16])
}

func (c *copier) targetHas(name string) bool {
	_, ok := c.has[hashOf(name)]
	return ok
}

// copyAll makes passes until a fresh listing of the target shows all that h needs. It
// returns the catalog's own newest checkpoint if the target now has that whole.
func (c *copier) copyAll(ctx context.Context, h *history) (own *wire.Checkpoint, err error) {
	for range maxPasses {
		c.has, c.lacking = map[[16]byte]struct{}{}, map[string]error{}
		err = c.To.List(ctx, func(name string) error {
			c.has[hashOf(name)] = struct{}{}
			return nil
		})
		if err != nil {
			return nil, err
		}
		before := c.copied.Load()
		err = h.Read(func(v *state.View) (err error) {
			own, err = c.pass(ctx, v)
			if err != nil {
				return err
			}
			return c.forgiveBundles(ctx, v)
		})
		if err != nil {
			return nil, err
		}
		c.verifying = false
		if len(c.lacking) > 0 && !c.Salvage {
			return nil, c.judgeLacking()
		}
		maps.Copy(c.lacked, c.lacking)
		if c.copied.Load() == before {
			return own, nil
		}
	}
	return nil, errors.New("the destination doesn't list the objects that it has taken")
}

// judgeLacking gives up on a missing object once two successive states have both needed it.
// Garbage collection can't explain such an absence. A busy shard has another checkpoint
// in each state, so there it is the files that are compared.
func (c *copier) judgeLacking() error {
	for _, what := range slices.Sorted(maps.Keys(c.lacking)) {
		lackedBefore := slices.ContainsFunc(badFiles(c.lacking[what]), func(id string) bool { return c.lackedFiles[id] })
		if lackedBefore || c.lacked[what] != nil {
			cause := fmt.Errorf("the store lacks %d things that the cluster needs, so the backup stays as it was. One is %w", len(c.lacking), c.lacking[what])
			return &damageError{error: cause, cluster: c.cluster, suspects: c.suspects()}
		}
	}
	maps.Copy(c.lacked, c.lacking)
	for _, err := range c.lacking {
		for _, id := range badFiles(err) {
			c.lackedFiles[id] = true
		}
	}
	return errMoveOn
}

// note turns damage in the source into a record of it, so that the rest is still copied.
func (c *copier) note(what string, err error) error {
	if !unusable(err) {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lacking[what] = fmt.Errorf("%s: %w", what, err)
	return nil
}

// pass copies what a state needs and the target lacks. It returns the catalog's own newest checkpoint, if that is whole.
func (c *copier) pass(ctx context.Context, v *state.View) (own *wire.Checkpoint, err error) {
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(parallelCopies)
	// The catalog's own checkpoint only saves storing its files anew each time, so the backup can do without it.
	if kept := v.Checkpoints(nil); len(kept) > 0 {
		copies.Go(func() error {
			err := c.copyCheckpoints(ctx, kept[:1])
			if err == nil {
				own = kept[0]
			}
			if unusable(err) {
				return nil
			}
			return err
		})
	}
	for shard := range v.Meta().Cluster.Shards {
		if kept := v.Checkpoints(&shard); len(kept) > 0 {
			what := fmt.Sprintf("checkpoint %s of shard %d", kept[0].Id, shard)
			c.shardOf[what] = shard
			copies.Go(func() error { return c.note(what, c.copyCheckpoints(ctx, kept)) })
		}
	}
	pending := pendingRuns(v)
	page := v.HeldObjects("", heldPage)
	for len(page) > 0 && ctx.Err() == nil {
		for _, name := range page {
			if c.targetHas(name) && !c.verifying {
				continue
			}
			if check := checkerOf(v, name, pending[name]); check != nil {
				copies.Go(func() error { return c.note(name, c.copyObject(ctx, name, check)) })
			}
		}
		page = v.HeldObjects(page[len(page)-1], heldPage)
	}
	err = copies.Wait()
	return own, err
}

// forgiveBundles takes off the list of what is lacking each bundle whose bad slices no shard would read. The
// cluster repairs a bundle by making those slices needless, and holds it for as long as any other is needed.
func (c *copier) forgiveBundles(ctx context.Context, v *state.View) error {
	for name := range c.lacking {
		salt, held := v.BundleSalt(name)
		if !held || !isBundle(name) {
			continue
		}
		data, err := c.From.Get(ctx, name, 0, -1)
		if err != nil && !unusable(err) {
			return err
		}
		bad, _ := bundle.Check(data, salt) // With no slice named, any may be bad.
		if v.NeedsSlices(name, bad) {
			continue
		}
		delete(c.lacking, name)
		if len(bad) > 0 && !c.targetHas(name) {
			if err := c.put(ctx, name, data); err != nil {
				return err
			}
		}
	}
	return nil
}

func isBundle(name string) bool {
	_, kind, _, _ := objstore.ParseName(name)
	return kind == "bundle"
}

// pendingRuns returns, by object, the trees of the pushes that are yet to be published.
func pendingRuns(v *state.View) map[string][]*wire.Run {
	runs := map[string][]*wire.Run{}
	for _, queue := range v.Pending() {
		for _, push := range queue {
			for _, run := range push.Commit.Tree {
				runs[run.Object] = append(runs[run.Object], run)
			}
		}
	}
	return runs
}

// checkerOf returns the check of a held object's bytes, or nil if it isn't copied by itself.
// A checkpoint's parts go with their file, and a tree that only old snapshots use isn't needed.
func checkerOf(v *state.View, name string, pending []*wire.Run) func([]byte) error {
	if isBundle(name) {
		salt, _ := v.BundleSalt(name)
		return func(data []byte) error {
			_, err := bundle.Check(data, salt)
			return err
		}
	}
	runs := slices.Concat(append(slices.Collect(maps.Values(v.RunsIn(name))), pending)...)
	if len(runs) == 0 {
		return nil
	}
	return func(data []byte) error {
		for _, run := range runs {
			if _, err := tree.CheckRun(run, data); err != nil {
				return err
			}
		}
		return nil
	}
}

// copyObject replaces a damaged copy in the target only with a good one, as parts of it may be the last that are good.
func (c *copier) copyObject(ctx context.Context, name string, check func([]byte) error) error {
	if c.targetHas(name) {
		data, err := c.To.Get(ctx, name, 0, -1)
		if err == nil {
			err = check(data)
		}
		if !c.noteReplacing(name, err) {
			return err
		}
	}
	data, err := c.From.Get(ctx, name, 0, -1)
	if err != nil {
		return err
	}
	damage := check(data)
	if damage != nil && !c.Salvage {
		return damage
	}
	// Each slice and run has its own checksum, so a cluster can use those that are still good.
	if err := c.put(ctx, name, data); err != nil {
		return err
	}
	return damage
}

// noteReplacing takes the outcome of checking the target's copy, and reports whether that is damaged.
func (c *copier) noteReplacing(name string, outcome error) bool {
	if !unusable(outcome) {
		return false
	}
	slog.Warn("the backup has a damaged object", "object", name, "reason", outcome)
	c.replaced.Add(1)
	return true
}

func (c *copier) put(ctx context.Context, name string, data []byte) error {
	c.copied.Add(1)
	c.copiedBytes.Add(int64(len(data)))
	return c.To.PutAs(ctx, name, data)
}

// checkpointDamage says that none of a folder's checkpoints is whole.
type checkpointDamage struct {
	cause error
	// files holds the ids of those that the newest lacks.
	files []string
}

func (d *checkpointDamage) Error() string { return d.cause.Error() }

func (d *checkpointDamage) Unwrap() error { return d.cause }

// badFiles returns the files that an error of copyCheckpoints blames, and none for any other error.
func badFiles(err error) []string {
	damage, ok := errors.AsType[*checkpointDamage](err)
	if !ok {
		return nil
	}
	return damage.files
}

// copyCheckpoints copies all that is good of one folder's checkpoints. One of them whole is enough.
func (c *copier) copyCheckpoints(ctx context.Context, kept []*wire.Checkpoint) error {
	outcomes := map[string]error{}
	var damage error
	whole := false
	for _, one := range kept {
		var failures error
		for _, file := range one.Files {
			err, tried := outcomes[file.ID()]
			if !tried {
				err = c.copyFile(ctx, file)
				outcomes[file.ID()] = err
			}
			if err != nil && !unusable(err) {
				return err
			}
			failures = errors.Join(failures, err)
		}
		whole = whole || failures == nil
		damage = errors.Join(damage, failures)
	}
	if whole {
		return nil
	}
	var files []string
	for _, file := range kept[0].Files {
		if outcomes[file.ID()] != nil {
			files = append(files, file.ID())
		}
	}
	return &checkpointDamage{cause: damage, files: files}
}

// copyFile relies on EachPart: a file whose last part is in the target was checked whole.
func (c *copier) copyFile(ctx context.Context, file *wire.CheckpointFile) error {
	check := func(store objstore.Store) error {
		return checkpoint.EachPart(ctx, store, file, func(int, []byte) error { return nil })
	}
	if c.targetHasAll(file) {
		if !c.verifying {
			return nil
		}
		if err := check(c.To); !c.noteReplacing(file.ID(), err) {
			return err
		}
	}
	// A part is unchecked as it is copied, and must not replace one that is good.
	if slices.ContainsFunc(file.Parts, c.targetHas) {
		if err := check(c.From); err != nil {
			return err
		}
	}
	err := checkpoint.EachPart(ctx, c.From, file, func(i int, part []byte) error { return c.To.PutAs(ctx, file.Parts[i], part) })
	if err == nil {
		c.copied.Add(int64(len(file.Parts)))
		c.copiedBytes.Add(int64(file.Size))
	}
	return err
}

func (c *copier) targetHasAll(file *wire.CheckpointFile) bool {
	return !slices.ContainsFunc(file.Parts, func(name string) bool { return !c.targetHas(name) })
}
