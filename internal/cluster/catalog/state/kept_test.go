package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
)

// publishAndLose gives up a push that has been published.
func (h *history) publishAndLose(push *wire.LostPush) {
	h.write(&wire.Batch{Publish: []uint64{push.Seq}, LostPushes: []*wire.LostPush{push}})
}

// isHeldLongAfterDeleting deletes a repository, and reports whether a bundle is held once all that follows from that has happened.
func (h *history) isHeldLongAfterDeleting(name string, push *wire.LostPush) (held bool) {
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: name}}})
	for range 3 {
		h.passFloor()
	}
	h.view(func(v *View) { held = v.held(push.Bundles[0]) })
	return held
}

func TestADeletedRepositorysBundleLeavesThoughAnotherRepositoryStaysDamaged(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setPublic("o/deleted"), setPublic("o/earlier"), setPublic("o/later"))
	earlier := h.pushNaming("o/earlier", "c1")
	deleted, later := h.pushBundle("o/deleted", &wire.Commit{Id: "c1"}), h.pushBundle("o/later", &wire.Commit{Id: "c1"})
	for _, push := range []*wire.LostPush{earlier, deleted, later} {
		h.publishAndLose(push)
	}
	h.pushBundle("o/earlier", &wire.Commit{Id: "c2"})

	require.False(t, h.isHeldLongAfterDeleting("o/deleted", deleted))
	h.view(func(v *View) {
		require.True(t, v.held(earlier.Bundles[0]))
		require.True(t, v.held(later.Bundles[0]))
	})
}

func TestABundleStaysForEachDamagedRepositoryThatMayNeedIt(t *testing.T) {
	own := func(h *history, commit string) *wire.LostPush {
		return h.pushBundle("o/needy", &wire.Commit{Id: commit})
	}
	for name, damage := range map[string]func(h *history, upstream *wire.LostPush){
		"its lost push names content": func(h *history, _ *wire.LostPush) { h.publishAndLose(h.pushNaming("o/needy", "c1")) },
		"an earlier push does": func(h *history, _ *wire.LostPush) {
			h.publish(h.pushNaming("o/needy", "c1").Seq)
			h.publishAndLose(own(h, "c2"))
		},
		"a later push does": func(h *history, _ *wire.LostPush) {
			h.publishAndLose(own(h, "c1"))
			h.publish(h.pushNaming("o/needy", "c2").Seq)
			h.publishAndLose(own(h, "c3"))
		},
		"its push shares the bundle": func(h *history, upstream *wire.LostPush) {
			push := own(h, "c1")
			push.Bundles = upstream.Bundles
			h.publishAndLose(push)
		},
		"it has lost a shard": func(h *history, _ *wire.LostPush) {
			push := own(h, "c1")
			h.write(&wire.Batch{Publish: []uint64{push.Seq}, LostShards: []uint32{0}})
			h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_MarkShardRepos{MarkShardRepos: &wire.MarkShardRepos{Repos: []uint32{push.Repo}}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t)
			h.write(&wire.Batch{}, setPublic("o/upstream"), setPublic("o/needy"))
			upstream := h.pushBundle("o/upstream", &wire.Commit{Id: "c1"})
			h.publishAndLose(upstream)
			damage(h, upstream)
			require.True(t, h.isHeldLongAfterDeleting("o/upstream", upstream))
			require.False(t, h.isHeldLongAfterDeleting("o/needy", upstream))
			h.view(func(v *View) {
				for _, table := range []byte{tableKept, tableNeed} {
					require.True(t, v.holdsOnly(in(table), in(table).end()), "table %c", table)
				}
			})
		})
	}
}

func TestABundleLeavesThoughADamagedRepositoryHasNamedSomeContentSince(t *testing.T) {
	knownbug.Expect(t, "a bundle that was given up stays whole, with any deleted content in it, while a repository that may need it is damaged")
	h := newHistory(t)
	h.write(&wire.Batch{}, setPublic("o/deleted"), setPublic("o/damaged"))
	deleted := h.pushBundle("o/deleted", &wire.Commit{Id: "c1"})
	h.publishAndLose(deleted)
	for range 3 {
		h.passFloor() // From here on, whatever a push can name is in the checkpoints.
	}
	h.publishAndLose(h.pushNaming("o/damaged", "c1"))
	require.False(t, h.isHeldLongAfterDeleting("o/deleted", deleted))
}
