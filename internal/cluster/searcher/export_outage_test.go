package searcher

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/wire"
)

// pausedCatalog is a world of no matches, whose catalog pauses once an export has begun.
type pausedCatalog struct {
	*barren
	until time.Time
}

func (p *pausedCatalog) Begin(ctx context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	if req.Query == anyQuery && !wait.Sleep(ctx, time.Until(p.until)) {
		return nil, ctx.Err()
	}
	return p.barren.Begin(ctx, req)
}

// askingOutput asks once whether a repository is lost, as an output does before a write.
type askingOutput struct {
	ExportOutput
	err error
}

func (a *askingOutput) DropLost(lostAmong func(*roaring.Bitmap) (*roaring.Bitmap, error)) {
	_, a.err = lostAmong(roaring.BitmapOf(1))
}

func TestAnExportOutlastsAPauseOfTheCatalogs(t *testing.T) {
	for pause, want := range map[time.Duration]error{50 * time.Second: nil, 2 * time.Minute: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			w, out := &pausedCatalog{&barren{newWorld(4, 0), 0, map[uint32]bool{}}, time.Now().Add(pause)}, new(askingOutput)
			_, err := New(Config{Catalog: w, Shards: w, Queue: admit.New()}).Export(t.Context(), nil, &api.ExportRequest{Query: "needle"}, out)
			require.NoError(t, err)
			require.Equal(t, want, out.err)
		})
	}
}
