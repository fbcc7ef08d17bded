package shard

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
)

// pauseCounter counts calls of sched.Pause, each of which looks for its job in the context.
type pauseCounter struct {
	context.Context
	pauses int
}

func (c *pauseCounter) Value(key any) any {
	c.pauses++
	return c.Context.Value(key)
}

// Each job here takes some tens of milliseconds.
func TestUpkeepPausesWithinOneFileAndOneRun(t *testing.T) {
	const leastPauses = 50
	var text strings.Builder
	events := make([]locations.Event, 30_000)
	for i := range events {
		fmt.Fprintf(&text, "name%d := value(%x)\n", i, i*i)
		events[i] = locations.Event{Path: fmt.Append(nil, "src/file", i), Repo: uint32(i), Word: public, Epoch: 1}
	}
	pauses := func(job func(context.Context) error) int {
		ctx := &pauseCounter{Context: t.Context()}
		require.NoError(t, job(ctx))
		return ctx.pauses
	}
	var seg *segment.Segment
	var r *locations.Run
	require.Greater(t, pauses(func(ctx context.Context) (err error) {
		seg, err = segment.Build(ctx, []segment.Doc{{Text: []byte(text.String())}})
		return err
	}), leastPauses)
	require.Greater(t, pauses(func(ctx context.Context) (err error) {
		r, err = locations.Build(ctx, disk.InMemory, events)
		return err
	}), leastPauses)
	require.Greater(t, pauses(func(ctx context.Context) error {
		_, err := locations.Merge(ctx, disk.InMemory, locations.Stack{r}, 0, true)
		return err
	}), leastPauses)
	require.Greater(t, pauses(func(ctx context.Context) error {
		merged, err := segment.Merge(ctx, disk.Local().Path(t.TempDir()).Join("segment"), []*segment.Segment{seg}, []segment.Source{{}})
		if err == nil {
			merged.Release()
		}
		return err
	}), leastPauses)
}
