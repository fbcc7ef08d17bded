package roles

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRootAdoptsNoStoreForAnotherUsersCluster(t *testing.T) {
	a := adopting{clusterStore: clusterStore{data: t.TempDir(), ofMachine: true}, acceptLoss: true}
	a.store.location = filepath.Join(a.data, "store")
	if err := os.Chown(a.data, os.Geteuid()+1, -1); err != nil {
		t.Skip("it needs root")
	}
	require.ErrorContains(t, a.run(t.Context(), io.Discard), "run this as that user")
	require.NoDirExists(t, a.store.location)
}
