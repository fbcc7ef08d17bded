package state

import (
	"slices"

	"github.com/spur-search/spur/internal/wire"
)

// A bundle that shards went on without may be given by the store again. So it has a hold for
// each damaged repository whose content it may have, from which a refill can heal that repository.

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

// releaseKept waits for the snapshot horizon, since the entry that makes the bundles needless may not be archived yet.
func (t *txn) releaseKept(repo uint32) {
	for _, ref := range t.keptBundles(repo) {
		t.delete(keptKey(repo, ref.Object))
		t.later(tableAtHorizon, choreRelease, keptHold(repo, ref.Object))
	}
}

func (v *View) hasKept(repo uint32) bool {
	return v.damage.current.Contains(repo) && len(v.keptBundles(repo)) > 0
}

func (v *View) keptBundles(repo uint32) (refs []*wire.BundleRef) {
	for bundle := range v.under(in(tableKept).id(repo)) {
		salt, _ := v.BundleSalt(string(bundle))
		refs = append(refs, &wire.BundleRef{Object: string(bundle), Salt: uint32(salt)})
	}
	return refs
}

// isKeptForRefill reports whether some repository was damaged for want of a bundle, and still holds it.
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
