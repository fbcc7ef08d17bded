package state

import (
	"cmp"
	"slices"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// A bundle that shards went on without may be given by the store again. It is offered to every refill. It is held while a
// repository is damaged that it came with, under which its rows are, or that has named any content by id since it was begun.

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
		t.set(keptKey(push.Repo, bundle), nil)
		t.hold(keptHold(push.Repo, bundle), &wire.Hold{Salt: uint32(salt)})
	}
}

// needKey indexes a row of damage by its NeedsBefore. It is another each time that the repository is damaged.
func needKey(repo uint32, row *wire.Damage) key {
	return in(tableNeed).epoch(row.NeedsBefore).id(repo).epoch(row.MarkedEpoch)
}

// namedContent returns an epoch after which no push to a repository has named content by its id.
// Any push before format 4 may have, and one of format 1 has no epoch.
func (t *txn) namedContent(repo *wire.Repo) uint64 {
	const never = 1 // No bundle was begun before the first entry.
	if repo.GetAcknowledged() == nil {
		return never
	}
	return cmp.Or(repo.NamedContent, repo.Pushed, t.meta.Epoch)
}

// noteNaming is called before a repository's row takes a push. Shards report no loss for one to a damaged repository.
func (t *txn) noteNaming(repo *wire.Repo, push *wire.Accept) {
	if push.SelfContained {
		repo.NamedContent = t.namedContent(repo)
		return
	}
	repo.NamedContent = t.meta.Epoch
	if !t.damage.current.Contains(repo.Id) {
		return
	}
	if row := t.damageRow(repo.Id); row != nil {
		t.moveNeed(repo.Id, row, row, t.meta.Epoch)
		t.put(damageKey(repo.Id), row)
	}
}

// needOf returns NeedsBefore for a repository that is being marked as damaged, which is nil if it is deleted.
func (t *txn) needOf(repo *wire.Repo, row *wire.Damage) uint64 {
	if row.FirstLost == 0 {
		// It has lost a shard, and so maybe content that it had sent in a bundle which is kept for another.
		return max(t.namedContent(repo), repo.GetPushed())
	}
	return t.namedContent(repo)
}

// moveNeed sets NeedsBefore, which never goes back, in the row that replaces an earlier one or nil.
func (t *txn) moveNeed(repo uint32, earlier, row *wire.Damage, before uint64) {
	if earlier != nil {
		t.delete(needKey(repo, earlier))
	}
	row.NeedsBefore = max(before, earlier.GetNeedsBefore())
	t.set(needKey(repo, row), nil)
}

// endNeedLater is called when the log floor has passed the end of a repository's damage. The snapshot horizon has too, so each push
// that named content of its bundles is published by now. Its own loss shows only when a shard applies it, so the floor must pass this entry.
func (t *txn) endNeedLater(repo uint32, row *wire.Damage) {
	for bundle := range t.under(in(tableKept).id(repo)) {
		t.set(keptKey(repo, string(bundle)), key{}.epoch(t.meta.Epoch))
	}
	t.later(tableAtFloor, choreEndNeed, needKey(repo, row))
}

// releaseKept ends the holds that nothing needs. It does so at the snapshot horizon, since the checkpoints that make them needless may not be archived yet.
func (t *txn) releaseKept() {
	for k, value := range t.under(in(tableKept)) {
		repo, bundle := splitKept(k)
		forgotten := writtenAt(value)
		if forgotten == 0 || forgotten > t.meta.LogFloor || t.mayBeNamed(bundle) || t.damageRow(repo) != nil {
			continue
		}
		t.delete(keptKey(repo, bundle))
		t.later(tableAtHorizon, choreRelease, keptHold(repo, bundle))
	}
}

// mayBeNamed reports whether a repository that is damaged, or lately was, may have named some of a bundle's content.
func (v *View) mayBeNamed(bundle string) bool {
	_, _, begun, _ := objstore.ParseName(bundle)
	return !v.holdsOnly(in(tableNeed).epoch(begun+1), in(tableNeed).end())
}

func splitKept(k key) (repo uint32, bundle string) {
	const repoLen = 4
	return readID(k), string(k[repoLen:])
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
	for k := range v.under(in(tableKept)) {
		_, bundle := splitKept(k)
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

// IsOnlyKeptForRefill reports whether a bundle is held, though no shard will read it again.
func (v *View) IsOnlyKeptForRefill(bundle string) bool {
	_, heldForShards := v.bytes(holdsOn(bundle))
	return !heldForShards && v.held(bundle)
}
