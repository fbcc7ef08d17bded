package state

import (
	"iter"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// A bundle that shards went on without may be given by the store again. Any repository may have named its content by id,
// so it is offered to every refill, and held until none is damaged or replaceKept ends that. Its rows are under the repositories that it came with.

func keptKey(repo uint32, bundle string) key { return in(tableKept).id(repo).raw([]byte(bundle)) }

func keptHold(repo uint32, bundle string) key { return holdsOn(bundle).id(repo) }

// unkept returns the bundles of a lost push that are still held, and not yet for its repository.
func (v *View) unkept(push *wire.LostPush) (bundles []string) {
	for _, bundle := range slices.Compact(slices.Sorted(slices.Values(push.Bundles))) {
		if _, kept := v.bytes(keptKey(push.Repo, bundle)); !kept && v.held(bundle) {
			bundles = append(bundles, bundle)
		}
	}
	return bundles
}

func (t *txn) keepLost(push *wire.LostPush) {
	for _, bundle := range t.unkept(push) {
		salt, _ := t.BundleSalt(bundle)
		t.keep(push.Repo, bundle, uint32(salt))
	}
}

func (t *txn) keep(repo uint32, bundle string, salt uint32) {
	t.set(keptKey(repo, bundle), nil)
	t.hold(keptHold(repo, bundle), &wire.Hold{Salt: salt})
}

// noRepo stands for the repositories of a kept bundle whose pushes' rows don't name them.
const noRepo = 0

// keepBundlesOf keeps every bundle that has a slice for a shard which was just salvaged. The shard
// doesn't read them all again: a lost manifest takes with it the list of the pushes that were pending.
func (t *txn) keepBundlesOf(shard uint32) {
	all := &wire.LostPush{Repo: noRepo}
	for push := range t.pushesWithBundles() {
		touched, err := push.ShardsIn(t.meta.Cluster.Live())
		if err != nil {
			t.check(err)
			return
		}
		if !touched.Contains(shard) {
			continue
		}
		for _, ref := range push.Bundles {
			all.Bundles = append(all.Bundles, ref.Object)
		}
	}
	t.keepLost(all)
	t.releaseKeptLater() // Any damage may show only as the shard replays the log.
}

// pushesWithBundles yields each push whose bundles are held for shards. Of a settled one it knows only those and its shards.
func (v *View) pushesWithBundles() iter.Seq[*wire.Push] {
	return func(yield func(*wire.Push) bool) {
		for _, queue := range v.Pending() {
			for _, row := range queue {
				if !yield(row.Push) {
					return
				}
			}
		}
		for _, table := range []byte{tableSettled, tableFiled} {
			for _, row := range v.under(in(table)) {
				push := &wire.Push{}
				v.decode(row, push)
				if !yield(push) {
					return
				}
			}
		}
	}
}

// releaseKeptLater is called when the log floor has passed the end of a repository's damage. The snapshot horizon has too, so
// each push that named content of a kept bundle is published by now. Its own loss shows only when a shard applies it, so the floor must pass it.
func (t *txn) releaseKeptLater() {
	if t.isEmpty(tableDamage) && !t.isEmpty(tableKept) {
		t.later(tableAtFloor, choreReleaseKept, nil)
	}
}

// releaseKept ends the holds at the snapshot horizon, since the checkpoints that make the bundles needless may not be archived yet.
func (t *txn) releaseKept() {
	if !t.isEmpty(tableDamage) {
		return // The end of that damage brings it back.
	}
	for repo, bundle := range t.allKept() {
		t.unkeep(repo, bundle)
	}
}

func (t *txn) unkeep(repo uint32, bundle string) {
	t.delete(keptKey(repo, bundle))
	t.later(tableAtHorizon, choreRelease, keptHold(repo, bundle))
}

// DamageQuietSince returns a wire.ReplaceKept's quiet_at, or zero if there is none yet. It keeps to its earlier result while that holds.
func (v *View) DamageQuietSince(earlier uint64) uint64 {
	switch {
	case v.hasRecentDamage():
		return 0
	case earlier > v.meta.LastLoss:
		return earlier
	}
	return v.meta.Epoch
}

// knowsAllDamage reports whether every repository that may need a kept bundle is marked as damaged, and has been since quietAt.
// The reasons are those of releaseKeptLater.
func (v *View) knowsAllDamage(quietAt uint64) bool {
	return v.meta.LastLoss < quietAt && quietAt <= v.meta.LogFloor && !v.hasRecentDamage()
}

// Siftable returns the bundles that a wire.ReplaceKept may name now, and the trees of the damaged repositories.
func (v *View) Siftable(quietAt uint64) (kept []*wire.BundleRef, trees [][]*wire.Run) {
	if !v.HasFormat(6) || v.damage.current.IsEmpty() || !v.knowsAllDamage(quietAt) {
		return nil, nil
	}
	kept = slices.DeleteFunc(v.keptBundles(noRepo), func(ref *wire.BundleRef) bool { return !v.IsOnlyKeptForRefill(ref.Object) })
	if len(kept) == 0 {
		return nil, nil
	}
	for repo := range roaring.Values(v.damage.current) {
		trees = append(trees, v.Repo(repo, now).GetAcknowledged().GetTree())
	}
	return kept, trees
}

func (t *txn) replaceKept(c *wire.ReplaceKept) *api.Error {
	switch {
	case !t.HasFormat(6):
		return errUnknownCommand()
	case !t.knowsAllDamage(c.QuietAt), c.Rest != nil && t.Collectable(c.Rest.Object):
		return errStale("sifting of a bundle")
	}
	for hold := range t.under(holdsOn(c.Bundle)) {
		if len(hold) == 0 {
			continue // That one is for shards.
		}
		repo := readID(hold)
		if _, kept := t.bytes(keptKey(repo, c.Bundle)); !kept {
			continue
		}
		t.unkeep(repo, c.Bundle)
		if c.Rest != nil {
			t.keep(repo, c.Rest.Object, c.Rest.Salt)
		}
	}
	return nil
}

func (v *View) isEmpty(table byte) bool { return v.holdsOnly(in(table), in(table).end()) }

// allKept yields each kept bundle with each repository that it came with.
func (v *View) allKept() iter.Seq2[uint32, string] {
	const repoLen = 4
	return func(yield func(uint32, string) bool) {
		for k := range v.under(in(tableKept)) {
			if !yield(readID(k), string(k[repoLen:])) {
				return
			}
		}
	}
}

func (v *View) hasKept(repo uint32) bool {
	own := in(tableKept).id(repo)
	return v.damage.current.Contains(repo) && !v.holdsOnly(own, own.end())
}

// keptBundles returns all of them, with a repository's own first, since those are the likeliest to have what it lacks.
func (v *View) keptBundles(repo uint32) (refs []*wire.BundleRef) {
	listed := map[string]bool{}
	list := func(bundle string) {
		if !listed[bundle] {
			listed[bundle] = true
			salt, _ := v.BundleSalt(bundle)
			refs = append(refs, &wire.BundleRef{Object: bundle, Salt: uint32(salt)})
		}
	}
	for bundle := range v.under(in(tableKept).id(repo)) {
		list(string(bundle))
	}
	for _, bundle := range v.allKept() {
		list(bundle)
	}
	return refs
}

// isKeptForRefill reports whether shards went on without a bundle, and it is still held for that.
func (v *View) isKeptForRefill(bundle string) bool {
	for repo := range v.under(holdsOn(bundle)) {
		if len(repo) > 0 {
			return true
		}
	}
	return false
}

// IsOnlyKeptForRefill reports whether an object is held, though no shard needs it, and it may be gone.
func (v *View) IsOnlyKeptForRefill(object string) bool {
	_, heldForShards := v.bytes(holdsOn(object))
	return !heldForShards && v.held(object)
}

// KeptFiles returns the files of a shard's earlier checkpoints that may yet heal a repository.
func (v *View) KeptFiles(shard uint32) []*wire.CheckpointFile {
	return v.checkpointsRow(&shard).KeptFiles
}

// keepFiles holds the earlier files that a shard's new checkpoint asks for, lets go of the other kept ones, and returns the first.
func (t *txn) keepFiles(c *wire.CommitCheckpoint) (kept []*wire.CheckpointFile) {
	before := t.checkpointsRow(c.Shard)
	wanted := map[string]bool{}
	for _, id := range c.Keep {
		wanted[id] = true
	}
	for _, file := range before.KeptFiles {
		if wanted[file.ID()] || before.InheritedFiles && c.Checkpoint != nil { // Its uploader may have read the row before those came.
			delete(wanted, file.ID())
			kept = append(kept, file)
			continue
		}
		for _, part := range file.Parts {
			t.later(tableAtHorizon, choreRelease, holdsOn(part).id(c.GetShard()))
		}
	}
	for _, earlier := range before.List {
		for _, file := range earlier.Files {
			if !wanted[file.ID()] {
				continue
			}
			delete(wanted, file.ID())
			kept = append(kept, file)
			for _, part := range file.Parts {
				t.hold(holdsOn(part).id(c.GetShard()), &wire.Hold{})
			}
		}
	}
	return kept
}

// inheritFiles adds a retiring parent's segments to a half's kept files. They may have a push that the half went on without.
func (t *txn) inheritFiles(half uint32, parent *wire.Checkpoints) {
	files := slices.Clone(parent.KeptFiles)
	for _, c := range parent.List {
		files = append(files, c.Files...)
	}
	row := t.checkpointsRow(&half)
	for _, file := range files {
		isKept := slices.ContainsFunc(row.KeptFiles, func(kept *wire.CheckpointFile) bool { return kept.ID() == file.ID() })
		if isKept || !strings.HasSuffix(file.Name, ".seg") {
			continue
		}
		row.KeptFiles = append(row.KeptFiles, file)
		for _, part := range file.Parts {
			t.hold(holdsOn(part).id(half), &wire.Hold{})
		}
	}
	row.InheritedFiles = true
	t.put(checkpointKey(&half), row)
}
