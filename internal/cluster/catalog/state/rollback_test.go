package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/wire"
)

func TestAVersionOfALostHistoryNamesNoOtherState(t *testing.T) {
	// Each call is one way in which the same log goes on.
	versionAfter := func(reader string) (version uint64) {
		h := newHistory(t)
		h.write(&wire.Batch{}, setReaders("o/r", reader))
		require.NoError(t, h.Read(func(v *View) error {
			version = v.Repos.Named("o/r").Version
			return nil
		}))
		return version
	}
	lost := &wire.Precondition{Exists: true, Versions: []uint64{versionAfter("user:ann")}}
	require.NotNil(t, fold.CheckPrecondition(lost, "o/r", true, versionAfter("user:bob")))
}
