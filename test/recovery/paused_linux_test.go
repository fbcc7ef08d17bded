//go:build stress

package recovery_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/knownbug"
)

// sleepers is a cluster whose store was recovered while some of its members were paused.
type sleepers struct {
	*harness.Fleet
	store  string
	paused []*harness.Member
	// reader has a token that the recovery has ended.
	admin, reader *contract.Client
}

func recoverDuringPause(t *testing.T, roles ...string) sleepers {
	s := sleepers{store: filepath.Join(t.TempDir(), "store")}
	s.Fleet = newFleet(t, s.store)
	s.admin, s.paused = s.Members(harness.Gateway)[0].Admin, s.Members(roles...)
	push(t, s.admin, "o/a", "one")
	s.reader = as(t, s.admin, "ada")
	archived(t, s.store)
	each(s.paused, (*harness.Member).Pause)
	recoverOnceStill(t, s.store)
	return s
}

// A catalog that still runs archives its last entries, and a recovery that sees those come is rightly refused.
func recoverOnceStill(t *testing.T, store string) {
	harness.Eventually(t, "a recovery", func(context.Context) error {
		recovery := harness.Run(t, "", "recover", "--data", t.TempDir(), "--store", store, "--accept-loss")
		if recovery.ExitCode == 0 {
			return nil
		}
		require.Contains(t, recovery.Stderr, "a cluster is running on this store")
		return errors.New(recovery.Stderr)
	})
}

// requireNoAnswerOnWaking has a search and a write wait for the paused members.
func (s sleepers) requireNoAnswerOnWaking(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	requests.Go(func() {
		_, err := s.reader.Search(ctx, contract.Search{Query: "needle"})
		assert.Error(t, err, "a token that the recovery had ended has searched")
	})
	requests.Go(func() {
		assert.Error(t, s.admin.PutRepo(ctx, "o/b", contract.Settings{}), "a write was answered that the recovered cluster lacks")
	})
	each(s.paused, (*harness.Member).Resume)
	catalog := s.Members(harness.Catalog)[0]
	harness.Eventually(t, "the catalog to end", func(context.Context) error {
		require.False(t, t.Failed())
		if catalog.Running() {
			return errors.New("it still runs")
		}
		return nil
	})
	require.Contains(t, catalog.Log(), "the object store holds later writes")
}

func TestAHostThatWasPausedThroughARecoveryAnswersNothing(t *testing.T) {
	t.Parallel()
	for name, roles := range map[string][]string{"etcd": {harness.Etcd}, "the catalog": {harness.Catalog}, "both": {harness.Etcd, harness.Catalog}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			recoverDuringPause(t, roles...).requireNoAnswerOnWaking(t)
		})
	}
}

// No new cluster runs here, so nothing tells the host. One that reaches it does: see package catalog.
func TestAHostThatMissedARecoveryAnswersNothingWithoutItsStore(t *testing.T) {
	t.Parallel()
	for name, ask := range map[string]func(context.Context, sleepers) error{
		"a search": func(ctx context.Context, s sleepers) error {
			_, err := s.reader.Search(ctx, contract.Search{Query: "needle"})
			return err
		},
		"a write": func(ctx context.Context, s sleepers) error { return s.admin.PutRepo(ctx, "o/b", contract.Settings{}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Expect(t, "a host that missed a recovery answers "+name+" while neither the store nor the new cluster reaches it", "the old state has answered")
			s := recoverDuringPause(t, harness.Etcd, harness.Catalog)
			require.NoError(t, os.Rename(s.store, s.store+".unmounted"))
			each(s.paused, (*harness.Member).Resume)
			harness.Eventually(t, "the catalog to end", func(ctx context.Context) error {
				require.Error(t, ask(ctx, s), "the old state has answered")
				if s.Members(harness.Catalog)[0].Running() {
					return errors.New("it still runs")
				}
				return nil
			})
		})
	}
}

func TestAHostThatWasCutOffThroughARecoveryStopsOnceItReachesTheStore(t *testing.T) {
	t.Parallel()
	store, mounted := t.TempDir(), filepath.Join(t.TempDir(), "store")
	require.NoError(t, os.Symlink(store, mounted))
	fleet := newFleet(t, mounted)
	push(t, fleet.Members(harness.Gateway)[0].Admin, "o/a", "one")
	archived(t, store)
	require.NoError(t, os.Remove(mounted))
	recoverOnceStill(t, store)
	require.NoError(t, os.Symlink(store, mounted))
	catalog := fleet.Members(harness.Catalog)[0]
	require.Error(t, catalog.AwaitEnd())
	require.Contains(t, catalog.Log(), "the object store holds later writes")
}
