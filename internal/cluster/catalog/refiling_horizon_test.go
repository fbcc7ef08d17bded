package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/wire"
)

func TestSnapshotsExpireAfterALongRefiling(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		const preparation = 20 * time.Second
		stop := c.report()
		c.set(&wire.SetRepo{Name: "o/huge"})
		object, err := c.store.Put(t.Context(), c.begin(admin, 0).Cluster.Id, "tree", c.head(), []byte("tree"))
		require.NoError(t, err)
		c.push("o/huge", "c1", &wire.Run{Object: object, Length: 4, ObjectSize: 4, Entries: 4 * refiling.HugeFiles})
		stop()

		before, ready := c.head(), time.Now().Add(preparation)
		c.reportAs(func(r *wire.ReplicaReport) bool {
			if time.Now().Before(ready) {
				r.Unprepared = before
			}
			return true
		})
		c.set(&wire.SetRepo{Name: "o/huge", Public: new(true)})
		time.Sleep(preparation + 3*snapshotAge)
		_, err = c.Begin(t.Context(), &wire.BeginRequest{Credentials: admin, Snapshot: before})
		require.True(t, api.HasCode(err, api.CodeSnapshotExpired), err)
	})
}
