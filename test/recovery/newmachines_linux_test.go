//go:build stress

package recovery_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spur-search/spur/test/harness"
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
		succeed(t, "recover", "--data", filepath.Join(s.Dir, host), "--store", s.store, "--gather", "--accept-loss",
			"--host", host, "--catalog-hosts", strings.Join(s.hosts, ","))
	}
	s.start()
	requireSees(t, s.admin, "o/a@one")
	verify(t, s.admin)
}

// In CI the buckets are Garage's.
func TestABucketsBackupIsRestoredOntoNewMachines(t *testing.T) {
	t.Parallel()
	server := harness.NewS3(t)
	backup := server.NewBucket()
	onBucket := func() *site {
		s := newSite(t, 3)
		s.store, s.replicas, s.minNodes = server.NewBucket(), "2", "3"
		s.Env = slices.Concat(server.Env, []string{"SPUR_S3_ENDPOINTS=" + server.Endpoints, "SPUR_STORE=" + s.store})
		return s
	}
	lost := onBucket()
	lost.start()
	push(t, lost.admin, "o/a", "one")
	lost.Spawn("backup", "backup", "--data", filepath.Join(lost.Dir, lost.hosts[0]), "--to", backup).AwaitSuccess()
	push(t, lost.admin, "o/b", "after")
	lost.crash()

	s := onBucket()
	s.Spawn("recover", "recover", "--data", filepath.Join(s.Dir, s.hosts[0]), "--accept-loss", "--from", backup).AwaitSuccess()
	for _, host := range s.hosts[1:] {
		s.Spawn("recover", "recover", "--data", filepath.Join(s.Dir, host), "--accept-loss").AwaitSuccess()
	}
	s.start()
	requireSees(t, s.admin, "o/a@one")
	push(t, s.admin, "o/a", "two")
	verify(t, s.admin)
}
