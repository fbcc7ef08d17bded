package catalog

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

// replaceTrees pushes to one repository, each time with a tree in a new object, and returns the objects.
func replaceTrees(c *cluster, pushes int) (objects []string) {
	for range pushes {
		begin := c.begin(admin, 0)
		name, err := c.store.Put(c.t.Context(), begin.Cluster.Id, "tree", begin.Head, []byte("run"))
		require.NoError(c.t, err)
		c.push("o/a", name, &wire.Run{Object: name, Length: 3, ObjectSize: 3})
		objects = append(objects, name)
	}
	return objects
}

func (m *member) garbage() (names []string) {
	require.NoError(m.t, m.server.Load().live.Load().follower.Read(func(v *state.View) error {
		names = v.Objects.Garbage("", math.MaxInt)
		return nil
	}))
	return names
}

func TestAFollowerCollectsWithoutListingTheStore(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		c.report()
		c.unlistable.Store(true)
		objects := replaceTrees(c, 5)
		time.Sleep(3 * objectAge)
		_, follower := c.roles()
		for _, name := range objects[:4] {
			by, _ := c.deletedBy.Load(name)
			require.Same(t, follower, by)
			require.NotContains(t, follower.garbage(), name)
		}
		require.Contains(t, c.store.Names(), objects[4])
	})
}

func TestAnObjectThatCannotBeDeletedHoldsUpNoOther(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		objects := replaceTrees(c, 3)
		c.undeletable.Store(objects[0], true)
		time.Sleep(3 * objectAge)
		require.NotContains(t, c.store.Names(), objects[1])
		require.Contains(t, c.members[0].garbage(), objects[0])

		c.undeletable.Clear()
		time.Sleep(objectAge)
		require.NotContains(t, c.store.Names(), objects[0])
	})
}

func TestAnObjectThatIsHeldAgainIsNotCollected(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		first := replaceTrees(c, 2)[0]
		time.Sleep(snapshotAge + 2*time.Second) // It has lost its hold, and is still young.
		c.push("o/b", "1", &wire.Run{Object: first, Length: 3, ObjectSize: 3})
		time.Sleep(3 * objectAge)
		require.Contains(t, c.store.Names(), first)
		require.NotContains(t, c.members[0].garbage(), first)
	})
}
