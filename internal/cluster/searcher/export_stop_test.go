package searcher

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
)

func TestAnExportClosesWithACursorWhenItsGatewayStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := endless{newWorld(1, 0)}
		gateway := New(Config{Catalog: w, Shards: w, Queue: admit.New()})
		// As in a gateway, requests are cancelled a few seconds after the stop.
		time.AfterFunc(time.Second, gateway.EndExports)
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		defer cancel()
		done, err := gateway.Export(ctx, nil, &api.ExportRequest{Query: w.query}, unusedOutput{})
		require.NoError(t, err)
		require.NotEmpty(t, done.Cursor)
	})
}
