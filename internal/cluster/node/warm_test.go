package node

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestOnlyTheNewestOrdinaryQueriesAreKeptForWarming(t *testing.T) {
	var recent recentQueries
	for _, view := range []*wire.View{
		{Query: "repo:o/secret x", Names: []uint32{7, 0}}, {Query: "an export", Background: true},
		{Query: "a flood", LowPriority: true}, {Query: strings.Repeat("x", longestKeptQuery+1)},
		{Query: "ref:v1 x", Names: []uint32{0, 0}, Refs: new(wire.RefScope)},
	} {
		recent.note(view)
	}
	require.Empty(t, recent.newest(0, 10))

	for i := range 2 * keptQueries {
		recent.note(&wire.View{Query: fmt.Sprint(i), Names: []uint32{0}})
	}
	require.Equal(t, []string{fmt.Sprint(2*keptQueries - 1)}, recent.newest(0, 1))
	require.Equal(t, []string{fmt.Sprint(keptQueries + 1), fmt.Sprint(keptQueries)}, recent.newest(keptQueries-2, 10))
}

func TestAColdReplicaAnswersOnlyItsOwnWarming(t *testing.T) {
	r := newQuarter(t)
	r.host.open.Store(r)
	r.feed.hosted.Store(&map[uint32]*host{r.number: r.host})
	r.receive(update{Update: &wire.Update{Epoch: 1}})
	answers := func(ctx context.Context) bool { return len(r.feed.ready(ctx, []uint32{r.number}, 0, 1, 0)) == 1 }
	require.True(t, answers(t.Context()))

	r.cold.Store(true)
	require.False(t, answers(t.Context()))
	require.True(t, answers(context.WithValue(t.Context(), warmingKey{}, r)))
	_, err := r.feed.RecentQueries(t.Context(), &wire.RecentQueriesRequest{Shard: r.number, Epoch: 1})
	require.Error(t, err, "two cold replicas must not wait for each other")
}
