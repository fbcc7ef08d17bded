package storeproof

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/archive"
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
