//go:build stress

package recovery_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

const otherStore = "this object store isn't the cluster's"

// movable is a fleet whose roles can each be given another store for their next start.
type movable struct {
	*harness.Fleet
	t     *testing.T
	admin *contract.Client
	store string
	flags map[string][]string
}

func newMovable(t *testing.T) *movable {
	f := &movable{t: t, store: filepath.Join(t.TempDir(), "store"), flags: map[string][]string{}}
	f.Fleet = harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 1, harness.Shard: 1},
		Shards:  2, Replicas: 1, StoreFlags: []string{"--store", f.store}, Flags: f.flags,
		Env: []string{"SPUR_CHECKPOINT_EVERY=1s", "SPUR_SNAPSHOT_AGE=2s", "SPUR_OBJECT_AGE=4s"},
	})
	f.admin = f.Members(harness.Gateway)[0].Admin
	return f
}

// move restarts the members of these roles on a store.
func (f *movable) move(store string, roles ...string) {
	for _, m := range f.Members(roles...) {
		if m.Running() {
			m.Stop()
		}
		f.flags[m.Role] = []string{"--store", store}
	}
	f.StartAll()
}

func emptyStore(t *testing.T) string {
	store := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(store, "tmp"), 0o700))
	return store
}

// requireRefusesPushes waits until the gateway says why. It must acknowledge none meanwhile.
func requireRefusesPushes(t *testing.T, admin *contract.Client) {
	harness.Eventually(t, "the gateway to refuse its store", func(ctx context.Context) error {
		_, err := admin.Push(ctx, commitOf("o/refused", "refused"))
		require.Error(t, err)
		if contract.StatusOf(err) == http.StatusServiceUnavailable && strings.Contains(err.Error(), otherStore) {
			return nil
		}
		return err
	})
}

func (f *movable) awaitLog(role, words string, times int) {
	f.Await(role+" to say "+words, func(context.Context) error {
		if strings.Count(f.Members(role)[0].Log(), words) < times {
			return errors.New("it hasn't often enough")
		}
		return nil
	})
}

func (f *movable) requireRebuilds(want ...string) {
	wipe(f.t, f.Fleet, harness.Shard)
	f.StartAll()
	requireSees(f.t, f.admin, want...)
	verify(f.t, f.admin)
}

func TestAGatewayOnAnotherStoreTakesNoPush(t *testing.T) {
	t.Parallel()
	for name, misplace := range map[string]func(*movable) (right string){
		"its store is mistyped": func(f *movable) string {
			wrong := emptyStore(f.t)
			f.move(wrong, harness.Gateway)
			f.t.Cleanup(func() { require.Empty(f.t, glob(f.t, wrong, "??", "*"), "no code goes to the wrong store") })
			return f.store
		},
		"it runs on through a restore": func(f *movable) string {
			backup, restored := filepath.Join(f.t.TempDir(), "backup"), filepath.Join(f.t.TempDir(), "restored")
			succeed(f.t, "backup", "--store", f.store, "--to", backup)
			wipe(f.t, f.Fleet, harness.Etcd, harness.Catalog)
			succeed(f.t, "recover", "--data", f.t.TempDir(), "--from", backup, "--store", restored, "--accept-loss")
			f.move(restored, harness.Catalog, harness.Shard)
			return restored
		},
		"it runs on while the store is moved": func(f *movable) string {
			moved := filepath.Join(f.t.TempDir(), "moved")
			each(f.Members(harness.Catalog, harness.Shard), (*harness.Member).Stop)
			require.NoError(f.t, os.CopyFS(moved, os.DirFS(f.store)))
			f.move(moved, harness.Catalog, harness.Shard)
			return moved
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newMovable(t)
			push(t, f.admin, "o/a", "before")
			right := misplace(f)
			requireRefusesPushes(t, f.admin)

			f.move(right, harness.Gateway)
			push(t, f.admin, "o/b", "after")
			f.requireRebuilds("o/a@before", "o/b@after")
		})
	}
}

func TestAShardProcessOnAnotherStoreGivesNothingUp(t *testing.T) {
	t.Parallel()
	f := newMovable(t)
	push(t, f.admin, "o/a", "kept")
	// From then on only the shards' checkpoints hold the push.
	awaitCollected(t, glob(t, f.store, "??", "*.bundle.*")[0])

	// With its disk it serves, and commits no checkpoint.
	wrong := emptyStore(t)
	f.move(wrong, harness.Shard)
	push(t, f.admin, "o/b", "later")
	f.awaitLog(harness.Shard, otherStore, 1)
	require.Empty(t, glob(t, wrong, "??", "*.part1.*"))

	// Without its disk it tries each shard four times a second. This outlasts the time after which it would be sure.
	wipe(t, f.Fleet, harness.Shard)
	f.StartAll()
	f.awaitLog(harness.Shard, otherStore, 2*4*13)

	f.move(f.store, harness.Shard)
	requireSees(t, f.admin, "o/a@kept", "o/b@later")
	verify(t, f.admin)
}

func TestAShardProcessOnACopyOfTheStoreGivesNothingUp(t *testing.T) {
	t.Parallel()
	f := newMovable(t)
	push(t, f.admin, "o/a", "before")
	copied, earlier := harness.CopyOfStore(t, f.store), glob(t, f.store, "??", "*.bundle.*")
	push(t, f.admin, "o/b", "since")
	// From then on only checkpoints that the copy lacks hold the push.
	awaitCollected(t, without(glob(t, f.store, "??", "*.bundle.*"), earlier)[0])

	wipe(t, f.Fleet, harness.Shard)
	f.move(copied, harness.Shard)
	// As above, this outlasts the time after which it would be sure.
	f.awaitLog(harness.Shard, "leader lacks what was just stored", 2*4*13)

	f.move(f.store, harness.Shard)
	requireSees(t, f.admin, "o/a@before", "o/b@since")
	verify(t, f.admin)
}

func TestAShardProcessReadsItsOwnStoreForAGatewayThatHasAnother(t *testing.T) {
	t.Parallel()
	f := newMovable(t)
	f.Members(harness.Shard)[0].Kill()
	waiting := commitOf("o/a", "waiting")
	waiting.Wait = false
	_, err := f.admin.Push(t.Context(), waiting)
	require.NoError(t, err)

	f.move(emptyStore(t), harness.Gateway)
	harness.AwaitSettled(t, f.admin) // Until then an answer is complete without the push.
	requireSees(t, f.admin, "o/a@waiting")
}
