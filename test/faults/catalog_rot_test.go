//go:build linux && stress

package faults

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

// A running database never reads these files again, except to make a checkpoint. Without checkpoints the log grows until etcd is full.
func TestCheckpointsGoOnAfterARunningCatalogsFileIsDamaged(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(t *testing.T, db string){
		"its manifest has a bad bit": func(t *testing.T, db string) {
			path := lastOf(t, db, "MANIFEST-*")
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			data[10] ^= 1
			require.NoError(t, os.WriteFile(path, data, 0o600))
		},
		"its manifest is gone": func(t *testing.T, db string) { require.NoError(t, os.Remove(lastOf(t, db, "MANIFEST-*"))) },
		"its options are gone": func(t *testing.T, db string) { require.NoError(t, os.Remove(lastOf(t, db, "OPTIONS-*"))) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store, shape := t.TempDir(), oneOfEach
			shape.StoreFlags, shape.Supervised = []string{"--store", store}, true
			shape.Flags = map[string][]string{harness.Catalog: {"--checkpoint-every", "1s"}}
			fleet := harness.NewFleet(t, shape)
			catalog, admin := fleet.Members(harness.Catalog)[0], fleet.Members(harness.Gateway)[0].Admin
			// Only the listing of a catalog's checkpoint names a MANIFEST file.
			awaitCheckpoint := func() {
				before := harness.Files(store)
				fleet.Await("a checkpoint of the catalog", func(ctx context.Context) error {
					if err := admin.PutTeam(ctx, "filler", "member"); err != nil {
						return err
					}
					for path := range harness.Files(store) {
						content, _ := os.ReadFile(path) // It may have been renamed.
						_, old := before[path]
						if !old && filepath.Base(filepath.Dir(path)) != "_log" && bytes.Contains(content, []byte("MANIFEST-")) {
							return nil
						}
					}
					return errors.New("there is no new one")
				})
			}
			awaitCheckpoint()
			spoil(t, filepath.Join(catalog.Dir, "db"))
			for range 3 { // The first may have begun before the damage.
				awaitCheckpoint()
			}
		})
	}
}
