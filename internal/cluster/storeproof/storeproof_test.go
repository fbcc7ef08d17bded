package storeproof

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

func TestAnUploadIsConfirmedOnlyByAMarkerThatTheStoreStillHas(t *testing.T) {
	ctx, store := t.Context(), memstore.New()
	var logged *wire.StoreMarker
	current := func(context.Context) (*wire.StoreMarker, error) { return logged, nil }
	empty := func() {
		for _, name := range store.Names() {
			require.NoError(t, store.Delete(ctx, name))
		}
	}
	prover := New(store)
	for range 2 { // The second time, a new leader's marker has replaced the one that was proved.
		empty()
		var err error
		logged, err = archive.WriteMarker(ctx, store, "example", 1)
		require.NoError(t, err)
		require.NoError(t, prover.Confirm(ctx, current))
	}

	empty()
	require.ErrorIs(t, prover.Confirm(ctx, current), archive.ErrOtherStore)
	require.ErrorIs(t, prover.Prove(ctx, logged), archive.ErrOtherStore)
}
