package mirror

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// A pass renames a repository in one job, and pushes it in the next.
func TestAFinishedJobDoesNotMakeTheNextOneBePassedOver(t *testing.T) {
	const jobs = 200_000
	s := newScheduler(t.Context(), 1, func(_ job, err error) { t.Error(err) })
	defer s.close()
	ran := 0
	j := job{record: &record{}, do: func(context.Context) error {
		ran++
		return nil
	}}
	for range jobs {
		s.finish([]job{j})
	}
	require.Equal(t, jobs, ran)
}

func TestAHostThatHangsHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(t.Context(), 2, func(_ job, err error) { t.Error(err) })
		defer s.close()
		var hung, ran atomic.Int64
		var hanging, healthy []job
		for range 50 {
			hanging = append(hanging, job{record: &record{}, do: func(ctx context.Context) error {
				hung.Add(1)
				<-ctx.Done()
				return nil
			}})
			healthy = append(healthy, job{record: &record{}, do: func(context.Context) error {
				ran.Add(1)
				return nil
			}})
		}
		for range 3 {
			s.pollHost("hanging", slices.Values(hanging))
			s.pollHost("healthy", slices.Values(healthy))
			synctest.Wait()
		}
		require.Equal(t, []int64{2, 150}, []int64{hung.Load(), ran.Load()})
	})
}

func TestAnSSHHostGetsNoMoreLoginsThanItAllowsByDefault(t *testing.T) {
	r, err := parseRemote("git@git.example:acme/api.git")
	require.NoError(t, err)
	share := newScheduler(t.Context(), 32, nil).shareOf(r.service())
	require.LessOrEqual(t, cap(share.polls)+cap(share.hooks), 10)
}
