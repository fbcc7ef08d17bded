//go:build integration

package upgrade_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/test/harness"
)

// rewindStore leaves only the objects that were begun before the last push.
func rewindStore(t *testing.T, store string) {
	begun := map[string]uint64{}
	var lastPush uint64
	for path := range harness.Files(store) {
		_, kind, epoch, _ := objstore.ParseName(filepath.Base(path))
		begun[path] = epoch
		if kind == "bundle" {
			lastPush = max(lastPush, epoch)
		}
	}
	for path, epoch := range begun {
		if epoch >= lastPush {
			require.NoError(t, os.Remove(path))
		}
	}
}

func TestAnUpgradeRefusesAnOldCopyOfTheStoreAndThenOpensTheRealOne(t *testing.T) {
	for _, path := range released {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			c := unpack(t, path, nil)
			store, saved := filepath.Join(c.Dir, "objects"), filepath.Join(t.TempDir(), "objects")
			harness.ReplaceDir(t, saved, store)
			rewindStore(t, store)
			c.Launch("--restart-after", "1h")
			harness.Eventually(t, "the catalog to refuse the copy", func(context.Context) error {
				log, err := os.ReadFile(filepath.Join(c.Dir, "logs", "catalog-0.log"))
				if err == nil && !strings.Contains(string(log), "an earlier state of the cluster's store") {
					return errors.New("it hasn't")
				}
				return err
			})
			require.NoError(t, c.Stop(syscall.SIGTERM))

			harness.ReplaceDir(t, store, saved)
			c.Start()
			awaitUpgrade(t, c)
			check(t, c)
		})
	}
}
