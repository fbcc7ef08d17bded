package storeguard

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

func TestAPushWhoseTreeWasLetGoIsNotJudgedByItsBundleAlone(t *testing.T) {
	push := &wire.Accept{
		Bundles: []*wire.BundleRef{{Object: "bundle"}},
		Commit:  &wire.Commit{Tree: []*wire.Run{{Object: "older"}, {Object: "run"}}},
	}
	require.Equal(t, []string{"bundle", "run"}, lastObjects(push, []string{"bundle", "run"}))
	require.Empty(t, lastObjects(push, []string{"bundle", "older"}))
}

func TestASlowCheckIsJoinedByItsRetryAndForgottenOnceAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		running := checks{byID: map[string]*check{}}
		var begun, ended atomic.Int32
		hang := func(ctx context.Context) error {
			begun.Add(1)
			defer ended.Add(1)
			<-ctx.Done()
			return ctx.Err()
		}
		for range 3 {
			require.ErrorIs(t, running.await(t.Context(), t.Context(), "bundle", hang), errStillChecking)
		}
		require.EqualValues(t, 1, begun.Load())
		require.Zero(t, ended.Load())
		time.Sleep(abandonAfter)
		synctest.Wait()
		require.EqualValues(t, 1, ended.Load())
		require.Empty(t, running.byID)
	})
}

func TestACheckThatPassesAfterItsCallerHasLeftIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		running := checks{byID: map[string]*check{}}
		slow := func(context.Context) error {
			time.Sleep(AnswerWithin + time.Second)
			return nil
		}
		require.ErrorIs(t, running.await(t.Context(), t.Context(), "bundle", slow), errStillChecking)
		time.Sleep(abandonAfter)
		synctest.Wait()
		require.Empty(t, running.byID)
	})
}

func TestAStoreThatLacksTheNewestObjectsIsTakenForASnapshot(t *testing.T) {
	store := memstore.New()
	bundle, err := store.Put(t.Context(), "example", "bundle", 1, []byte("files"))
	require.NoError(t, err)
	lost := "example.tree.1.0000000000000001"
	var seen newestSeen
	seen.pushed.Store(&[]string{lost, bundle})
	require.NoError(t, seen.check(t.Context(), store), "one lost object of a push proves nothing")
	require.NoError(t, store.Delete(t.Context(), bundle))
	require.ErrorIs(t, seen.check(t.Context(), store), errLacksNewest)
}
