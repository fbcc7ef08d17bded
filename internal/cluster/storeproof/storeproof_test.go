package storeproof

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

func TestAProofWaitsForTheFirstMarkerOfAnAdoptedStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, adopted := t.Context(), memstore.New()
		old, err := archive.WriteMarker(ctx, memstore.New(), "example", 1)
		require.NoError(t, err)
		marked := time.Now().Add(2 * time.Second)
		current := func(ctx context.Context) (*wire.StoreMarker, error) {
			if time.Now().Before(marked) {
				return old, nil
			}
			return archive.WriteMarker(ctx, adopted, "example", 2)
		}
		require.NoError(t, New(adopted).Prove(ctx, old, current))
		require.ErrorIs(t, New(memstore.New()).Prove(ctx, old, current), archive.ErrOtherStore)
	})
}

// silentStore answers no read.
type silentStore struct{ objstore.Store }

func (silentStore) Get(ctx context.Context, _ string, _, _ int64) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestACommandWaitsOnlySoLongForAMarker(t *testing.T) {
	for name, marker := range map[string]*wire.StoreMarker{"in a silent store": {Copies: []string{"one", "two"}}, "in the log": nil} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), proofTime+time.Second)
				defer cancel()
				_, err := New(silentStore{}).Submit(ctx, Catalog{
					Marker: func(context.Context) (*wire.StoreMarker, error) { return marker, nil },
					Submit: func(context.Context, *wire.Command) (*wire.Result, error) {
						return nil, &api.Error{Code: wire.CodeOtherStore}
					},
				}, &wire.Command{})
				require.Error(t, err)
				require.NoError(t, ctx.Err())
			})
		})
	}
}
