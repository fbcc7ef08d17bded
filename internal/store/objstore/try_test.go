package objstore

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/wait"
)

func TestOnlyAHostThatAnswersInTimeTakesHedgesPastTheBudget(t *testing.T) {
	for answered, takesHedge := range map[health]bool{quick: true, slow: false} {
		first, second := &host{}, &host{}
		r := &round[int]{hosts: &hosts{free: rate.NewLimiter(0, 0)}, first: first, lineup: lineup{unasked: []*host{second}, awaited: []*host{first}}, began: time.Now().Add(-time.Second)}
		for range savedHedges {
			require.True(t, r.budget.Spend(savedHedges))
		}
		second.setHealth(answered)
		require.Equal(t, takesHedge, r.mayHedge())
	}
}

func TestAStoreWhoseHostsAllFailIsNotAskedOverAndOver(t *testing.T) {
	all := &hosts{free: rate.NewLimiter(0, 0)}
	for range 14 {
		client, err := minio.NewCore("localhost", &minio.Options{}) // It makes no request.
		require.NoError(t, err)
		all.list = append(all.list, &host{Core: client})
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		began := time.Now()
		var attempts, atOnce atomic.Int32
		_, err := try(ctx, all, usualHedgeDelay, func(a *attempt) (int, error) {
			if a.ctx.Err() == nil {
				attempts.Add(1)
			}
			if time.Since(began) == 0 {
				atOnce.Add(1)
			}
			return 0, minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable}
		})
		require.Error(t, err)
		require.EqualValues(t, 2, atOnce.Load(), "one host's failure costs no pause")
		require.LessOrEqual(t, attempts.Load(), int32(5))
	})
}

// Garage's other hosts answer late while a zone is lost, since they first ask the hosts that are gone. The times are on the virtual clock.
func TestNoWriteWaitsOutALostZoneThoughTheOtherHostsAreSlow(t *testing.T) {
	all := newHosts(nil, nil)
	for range 15 {
		client, err := minio.NewCore("localhost", &minio.Options{}) // It makes no request.
		require.NoError(t, err)
		all.list = append(all.list, &host{Core: client})
	}
	synctest.Test(t, func(t *testing.T) {
		request := func(a *attempt) (int, error) {
			took := 600 * time.Millisecond
			if slices.Contains(all.list[:5], a.host) {
				took = time.Hour
			}
			wait.Sleep(a.ctx, took)
			return 0, a.ctx.Err()
		}
		sample := func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			for _, h := range all.list {
				go func() { _, _ = (&round[int]{hosts: all, hedgeDelay: usualHedgeDelay, do: request}).ask(ctx, h) }()
			}
			<-ctx.Done()
		}
		const writesPerSample = 15
		var writes sync.WaitGroup
		for i := range 20 * writesPerSample {
			if i%writesPerSample == 0 {
				writes.Go(sample)
			}
			writes.Go(func() {
				began := time.Now()
				_, err := try(t.Context(), all, usualHedgeDelay, request)
				assert.NoError(t, err)
				assert.Less(t, time.Since(began), giveUpAfter)
				if i >= 3*writesPerSample {
					assert.Less(t, time.Since(began), time.Second, "by now the lost hosts are known")
				}
			})
			time.Sleep(sampleEvery / writesPerSample)
		}
		writes.Wait()
	})
}
