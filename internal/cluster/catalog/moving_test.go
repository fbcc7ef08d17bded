package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
)

// unmovedLog has a next etcd.
type unmovedLog struct{ log.Log }

func (unmovedLog) HasMoved() bool { return false }

func TestACatalogWithANextEtcdStartsNoRecovery(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.push("o/a", "1")
		require.NoError(t, c.members[0].stop())
		c.recoverBeside()
		_, err := New(Config{Log: unmovedLog{c.log}, Store: c.store}).prepareLog(t.Context())
		require.ErrorIs(t, err, errTwoEtcds)
		require.Zero(t, c.head())

		_, err = New(Config{Log: c.log, Store: c.store}).prepareLog(t.Context())
		require.NoError(t, err)
		require.NotZero(t, c.head())
	})
}

func TestOnlyTheStoresOwnLogIsRecognizedInTheNextEtcd(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.push("o/a", "1")
		time.Sleep(3 * archiveEvery)
		original := New(Config{Store: c.store})
		require.True(t, original.isOwnLog(t.Context(), c.log))
		require.False(t, New(Config{Store: memstore.New()}).isOwnLog(t.Context(), c.log))
		c.recoverFrom(c.copyOfStore())
		require.False(t, original.isOwnLog(t.Context(), c.log), "a trial from its backup")
	})
}

func TestTwoRestoresOfOneBackupDoNotTakeEachOthersLog(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.push("o/a", "1")
		time.Sleep(3 * archiveEvery)
		first, second := c.copyOfStore(), c.copyOfStore()
		c.recoverFrom(first)
		time.Sleep(3 * archiveEvery)
		restored := New(Config{Store: c.store})
		require.True(t, restored.isOwnLog(t.Context(), c.log))
		c.recoverFrom(second)
		require.False(t, restored.isOwnLog(t.Context(), c.log))
	})
}
