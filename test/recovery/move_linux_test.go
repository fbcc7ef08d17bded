//go:build stress

package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/test/harness"
)

// leaving is a stopped `spur up` with a private repository. Its last write revoked one of two readers' tokens.
type leaving struct {
	*harness.Cluster
	kept, revoked string
}

func newLeaving(t *testing.T, args ...string) *leaving {
	c := harness.Up(t, append([]string{"--shards", "3", "--nodes", "1"}, args...)...)
	push(t, c.Admin, "o/a", "one")
	require.NoError(t, c.Admin.PutRepo(t.Context(), "o/a", contract.Settings{Readers: []string{"user:ann", "user:bob"}}))
	l := &leaving{Cluster: c, kept: as(t, c.Admin, "ann").Token, revoked: as(t, c.Admin, "bob").Token}
	require.Zero(t, harness.Run(t, c.AdminToken, "token", "revoke", "bob", "--server", c.URL).ExitCode)
	require.NoError(t, c.Stop(syscall.SIGTERM))
	return l
}

func (l *leaving) requireArrived(t *testing.T, admin *contract.Client) {
	t.Helper()
	requireSees(t, admin.As(l.kept), "o/a@one")
	_, err := admin.As(l.revoked).Search(t.Context(), contract.Search{Query: "needle"})
	require.Equal(t, http.StatusUnauthorized, contract.StatusOf(err))
}

func TestSpurUpMovesToThreeMachinesWithItsTokens(t *testing.T) {
	t.Parallel()
	l, s := newLeaving(t, "--etcd-members", "3"), newSite(t, 3)
	require.Contains(t, fail(t, "move", "--data", l.Dir), "give one that they can")
	require.Contains(t, fail(t, "move", "--data", s.Dir, "--to", s.store), "isn't the folder of a `spur up`")

	// A backup that was made while it ran shortens the stop.
	l.Start()
	require.Contains(t, fail(t, "move", "--data", l.Dir, "--to", s.store), "is in use")
	succeed(t, "backup", "--data", l.Dir, "--to", s.store)
	push(t, l.Admin, "o/b", "two")
	require.NoError(t, l.Stop(syscall.SIGTERM))
	said := succeed(t, "move", "--data", l.Dir, "--to", s.store)
	require.Contains(t, said, "--store '"+s.store+"' --shards 3 --replicas 1")

	for from, to := range map[string]string{"cluster-secret": "secret", "admin-token": "admin-token"} {
		require.Contains(t, said, filepath.Join(l.Dir, from))
		text, err := os.ReadFile(filepath.Join(l.Dir, from))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(s.Dir, to), text, 0o600))
	}
	s.admin.Token, s.minNodes = l.AdminToken, "3"
	s.start()
	l.requireArrived(t, s.admin)
	push(t, s.admin, "o/c", "three")
	requireSees(t, s.admin, "o/a@one", "o/b@two", "o/c@three")
	verify(t, s.admin)

	settings, err := os.ReadFile(filepath.Join(l.Dir, "up.json"))
	require.NoError(t, err)
	require.Contains(t, string(settings), `"format": -1`, "releases that know no moves start only format 1")
	const gone = "`spur move` has taken the cluster"
	require.Contains(t, refusal(t, l.Dir), gone)
	require.Contains(t, fail(t, "backup", "--data", l.Dir, "--to", t.TempDir()), gone)
	require.Contains(t, fail(t, "move", "--data", l.Dir, "--to", t.TempDir()), gone)
	require.Equal(t, said, succeed(t, "move", "--data", l.Dir, "--to", s.store), "a repeat changes nothing")
	l.requireArrived(t, s.admin)
}

func TestSpurUpMovesWithoutCopyingAStoreThatMachinesCanReach(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	l := newLeaving(t, "--store", s.store)
	succeed(t, "move", "--data", l.Dir)
	s.start()
	l.requireArrived(t, s.admin)
}

func TestSpurUpMovesToABucket(t *testing.T) {
	t.Parallel()
	l, server, workshop := newLeaving(t), harness.NewS3(t), harness.NewWorkshop(t)
	bucket := server.NewBucket()
	workshop.Env = server.Env
	move := workshop.Spawn("move", "move", "--data", l.Dir, "--to", bucket, "--to-s3-endpoints", server.Endpoints)
	harness.Eventually(t, "the move to end", func(context.Context) error {
		if move.Alive() {
			return errors.New(move.Output())
		}
		return nil
	})
	require.Contains(t, move.Output(), fmt.Sprintf("--store '%s' --s3-endpoints '%s' --shards 3", bucket, server.Endpoints))
	arrived := harness.NewCluster(t)
	arrived.Env = server.Env
	arrived.Start("--store", bucket, "--s3-endpoints", server.Endpoints, "--shards", "3", "--nodes", "1")
	l.requireArrived(t, arrived.Admin)
}

func TestAMoveRefusesAStoreThatLacksARevocation(t *testing.T) {
	t.Parallel()
	l, target := newLeaving(t), filepath.Join(t.TempDir(), "store")
	own := filepath.Join(l.Dir, "objects")
	old := harness.CopyOfStore(t, own)
	l.Start()
	require.Zero(t, harness.Run(t, l.AdminToken, "token", "revoke", "ann", "--server", l.URL).ExitCode)
	require.NoError(t, l.Stop(syscall.SIGTERM))
	require.NoError(t, os.Rename(own, own+".current"))
	require.NoError(t, os.Rename(old, own))
	require.Contains(t, fail(t, "move", "--data", l.Dir, "--to", target), "lacks the last writes")

	require.NoError(t, os.RemoveAll(own))
	require.NoError(t, os.Rename(own+".current", own))
	taken := harness.Up(t)
	require.Contains(t, fail(t, "move", "--data", l.Dir, "--to", filepath.Join(taken.Dir, "objects")), "a cluster's own store")
	l.Start()
	requireSees(t, l.Admin, "o/a@one")
}

// Each step is a change of the new store, or of the file that retires the folder.
func TestAMoveMayBeKilledAtAnyStep(t *testing.T) {
	t.Parallel()
	l := newLeaving(t)
	const lanes = 4
	for lane := range lanes {
		t.Run(fmt.Sprint("lane ", lane), func(t *testing.T) {
			t.Parallel()
			for step, more := 1+lane, true; more && !t.Failed(); step += lanes {
				t.Run(fmt.Sprint(step), func(t *testing.T) { more = l.killMove(t, step) })
			}
		})
	}
}

// killMove moves a copy of the folder. It reports false if the move has fewer steps.
func (l *leaving) killMove(t *testing.T, step int) bool {
	workshop := harness.NewWorkshop(t)
	dir, target := filepath.Join(workshop.Dir, "data"), filepath.Join(workshop.Dir, "store")
	harness.ReplaceDir(t, dir, l.Dir)
	args := []string{"move", "--data", dir, "--to", target}
	move := workshop.Spawn("move", args...)
	if move.RunSteps(step, func() bool { return false }, target, filepath.Join(dir, "moved")) == "" {
		return false
	}
	move.Crash()
	if seed, _ := archive.ForEmptyLog(context.Background(), objstore.AttachDir(target)); seed != nil {
		require.FileExists(t, filepath.Join(dir, "moved"), "both clusters could start")
	}
	succeed(t, args...)
	arrived := harness.Up(t, "--store", target, "--shards", "3", "--nodes", "1")
	l.requireArrived(t, arrived.Admin)
	return true
}
