package damage

import (
	"iter"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// A bundle that shards went on without may be given by the store again. Any repository may have named its content by id,
// so it is offered to every refill, and held until none is damaged or ReplaceKept ends that. Its rows are under the repositories that it came with.

func keptKey(repo uint32, bundle string) rows.Key {
	return rows.In(rows.TableKept).ID(repo).Raw([]byte(bundle))
}

// unkept returns the bundles of a lost push that are still held, and not yet for its repository.
func (v *View) unkept(push *wire.LostPush) (bundles []string) {
	for _, bundle := range slices.Compact(slices.Sorted(slices.Values(push.Bundles))) {
		if _, kept := v.rows.Bytes(keptKey(push.Repo, bundle)); !kept && v.objects.IsHeld(bundle) {
			bundles = append(bundles, bundle)
		}
	}
	return bundles
}

func (t *Txn) keepLost(push *wire.LostPush) {
	for _, bundle := range t.unkept(push) {
		salt, _ := t.objects.BundleSalt(bundle)
		t.keep(push.Repo, bundle, uint32(salt))
	}
}

func (t *Txn) keep(repo uint32, bundle string, salt uint32) {
	t.rows.Set(keptKey(repo, bundle), nil)
	t.objects.HoldForRepair(bundle, repo, salt)
}

// noRepo stands for the repositories of a kept bundle whose pushes' rows don't name them.
const noRepo = 0

// KeepBundlesOf keeps every bundle that has a slice for a shard which was just salvaged. The shard
// doesn't read them all again: a lost manifest takes with it the list of the pushes that were pending.
func (t *Txn) KeepBundlesOf(shard uint32) {
	all := &wire.LostPush{Repo: noRepo}
	for push := range t.checkpoints.PushesWithBundles() {
		touched, err := push.ShardsIn(t.meta.Cluster.Live())
		if err != nil {
			t.rows.Check(err)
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

// releaseKeptLater is called when the log floor has passed the end of a repository's damage. The snapshot horizon has too, so
// each push that named content of a kept bundle is published by now. Its own loss shows only when a shard applies it, so the floor must pass it.
func (t *Txn) releaseKeptLater() {
	if t.rows.IsEmpty(rows.TableDamage) && !t.rows.IsEmpty(rows.TableKept) {
		t.rows.Later(rows.TableAtFloor, rows.ChoreReleaseKept, nil)
	}
}

// ReleaseKept ends the holds at the snapshot horizon, since the checkpoints that make the bundles needless may not be archived yet.
func (t *Txn) ReleaseKept() {
	if !t.rows.IsEmpty(rows.TableDamage) {
		return // The end of that damage brings it back.
	}
	for repo, bundle := range t.allKept() {
		t.unkeep(repo, bundle)
	}
}

func (t *Txn) unkeep(repo uint32, bundle string) {
	t.rows.Delete(keptKey(repo, bundle))
	t.objects.ReleaseForRepair(bundle, repo)
}

// DamageQuietSince returns a wire.ReplaceKept's quiet_at, or zero if there is none yet. It keeps to its earlier result while that holds.
func (v *View) DamageQuietSince(earlier uint64) uint64 {
	switch {
	case v.HasRecentDamage():
		return 0
	case earlier > v.meta.LastLoss:
		return earlier
	}
	return v.meta.Epoch
}

// knowsAllDamage reports whether every repository that may need a kept bundle is marked as damaged, and has been since
// quietAt. releaseKeptLater explains the conditions.
func (v *View) knowsAllDamage(quietAt uint64) bool {
	return v.meta.LastLoss < quietAt && quietAt <= v.meta.LogFloor && !v.HasRecentDamage()
}

// Siftable returns the bundles that a wire.ReplaceKept may name now, and the trees of the damaged repositories.
func (v *View) Siftable(quietAt uint64) (kept []*wire.BundleRef, trees [][]*wire.Run) {
	if v.index.current.IsEmpty() || !v.knowsAllDamage(quietAt) {
		return nil, nil
	}
	kept = slices.DeleteFunc(v.KeptBundles(noRepo), func(ref *wire.BundleRef) bool { return !v.objects.IsOnlyKeptForRefill(ref.Object) })
	if len(kept) == 0 {
		return nil, nil
	}
	for repo := range roaring.Values(v.index.current) {
		trees = append(trees, v.repos.At(repo, rows.Now).GetAcknowledged().GetTree())
	}
	return kept, trees
}

// ReplaceKept releases a bundle that is kept for refills. If the command names a smaller bundle, that is kept instead.
func (t *Txn) ReplaceKept(c *wire.ReplaceKept) *api.Error {
	switch {
	case !t.meta.HasFormat(6):
		return fold.ErrUnknownCommand()
	case !t.knowsAllDamage(c.QuietAt), c.Rest != nil && t.objects.Collectable(c.Rest.Object):
		return fold.ErrStale("sifting of a bundle")
	}
	for repo := range t.objects.KeepersOf(c.Bundle) {
		if _, kept := t.rows.Bytes(keptKey(repo, c.Bundle)); !kept {
			continue
		}
		t.unkeep(repo, c.Bundle)
		if c.Rest != nil {
			t.keep(repo, c.Rest.Object, c.Rest.Salt)
		}
	}
	return nil
}

// allKept yields each kept bundle with each repository that it came with.
func (v *View) allKept() iter.Seq2[uint32, string] {
	const repoLen = 4
	return func(yield func(uint32, string) bool) {
		for k := range v.rows.Under(rows.In(rows.TableKept)) {
			if !yield(rows.ReadID(k), string(k[repoLen:])) {
				return
			}
		}
	}
}

func (v *View) hasKept(repo uint32) bool {
	return v.index.current.Contains(repo) && v.rows.HasAny(rows.In(rows.TableKept).ID(repo))
}

// KeptBundles returns all kept bundles. A repository's own come first, since they are the likeliest to have what it
// lacks.
func (v *View) KeptBundles(repo uint32) (refs []*wire.BundleRef) {
	listed := map[string]bool{}
	list := func(bundle string) {
		if !listed[bundle] {
			listed[bundle] = true
			salt, _ := v.objects.BundleSalt(bundle)
			refs = append(refs, &wire.BundleRef{Object: bundle, Salt: uint32(salt)})
		}
	}
	for bundle := range v.rows.Under(rows.In(rows.TableKept).ID(repo)) {
		list(string(bundle))
	}
	for _, bundle := range v.allKept() {
		list(bundle)
	}
	return refs
}
