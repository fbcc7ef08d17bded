//go:build stress

package recovery_test

import (
	"path/filepath"
	"testing"
)

func TestABackupIsRestoredOntoNewMachinesAsTheManualSays(t *testing.T) {
	t.Parallel()
	lost := newSite(t, 3)
	lost.minNodes = "3"
	lost.start()
	push(t, lost.admin, "o/a", "one")
	backup := filepath.Join(t.TempDir(), "backup")
	succeed(t, "backup", "--data", filepath.Join(lost.Dir, lost.hosts[0]), "--to", backup)
	lost.crash()

	s := newSite(t, 3)
	succeed(t, "recover", "--data", filepath.Join(s.Dir, s.hosts[0]), "--store", s.store, "--accept-loss", "--from", backup)
	for _, host := range s.hosts[1:] {
		succeed(t, "recover", "--data", filepath.Join(s.Dir, host), "--store", s.store, "--accept-loss")
	}
	s.start()
	requireSees(t, s.admin, "o/a@one")
	verify(t, s.admin)
}
