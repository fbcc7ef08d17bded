package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/objstore"
)

var errInternal = errors.New("500")

type storeThatFails struct{ objstore.Store }

func (storeThatFails) Get(context.Context, string, int64, int64) ([]byte, error) {
	return nil, errInternal
}

func TestAnOutageOfTheStoreGivesNoCheckpointUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var outage error
		store := newImpatientStore(storeThatFails{}, func(context.Context) error { return outage })
		givesUpWithin := func(limit time.Duration) bool {
			for range limit / time.Second {
				if _, err := store.Get(t.Context(), "part", 0, -1); objstore.IsDamage(err) {
					return true
				}
				time.Sleep(time.Second)
			}
			return false
		}
		require.False(t, givesUpWithin(unreadSureAfter))
		outage = errInternal
		require.False(t, givesUpWithin(time.Hour))
		outage = nil
		require.False(t, givesUpWithin(unreadSureAfter))
		require.True(t, givesUpWithin(time.Second))
	})
}
