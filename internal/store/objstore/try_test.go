package objstore

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestOnlyAHostThatAnswersInTimeTakesHedgesPastTheBudget(t *testing.T) {
	for answered, takesHedge := range map[health]bool{quick: true, slow: false} {
		first, second := &host{}, &host{}
		r := &round[int]{hosts: &hosts{free: rate.NewLimiter(0, 0)}, first: first, lineup: lineup{unasked: []*host{second}}, began: time.Now().Add(-time.Second)}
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
