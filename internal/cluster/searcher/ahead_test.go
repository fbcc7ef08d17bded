package searcher

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/wire"
)

type beginCounter struct {
	Catalog
	begins int
}

func (c *beginCounter) Begin(ctx context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	c.begins++
	return c.Catalog.Begin(ctx, req)
}

var byToken = &wire.Credentials{TokenHash: []byte("hash")}

// searchBegunAhead waits between the two calls, as a search does for its turn.
func searchBegunAhead(t *testing.T, catalog Catalog, w *world, wait time.Duration, who *wire.Credentials) (results int, err error) {
	synctest.Test(t, func(t *testing.T) {
		s, out := New(Config{Catalog: catalog, Shards: w, Queue: admit.New()}), &blobList{}
		req := &api.SearchRequest{Query: "needle", Limit: 50, TimeoutMS: 1000}
		begun, failure := s.BeginAhead(t.Context(), byToken, req)
		require.NoError(t, failure)
		time.Sleep(wait)
		_, err = s.Search(WithBegun(t.Context(), begun), who, req, out)
		results = len(out.results)
	})
	return results, err
}

func TestASearchThatBeganAheadAsksAgainOnlyAfterALongWait(t *testing.T) {
	for wait, begins := range map[time.Duration]int{aheadLasts / 2: 1, 2 * aheadLasts: 2} {
		w := newWorld(4, 20)
		catalog := &beginCounter{Catalog: w}
		results, err := searchBegunAhead(t, catalog, w, wait, byToken)
		require.NoError(t, err)
		require.Equal(t, []int{20, begins}, []int{results, catalog.begins})
	}
}

func TestAnAnswerForOtherCredentialsIsNotUsed(t *testing.T) {
	w := newWorld(4, 20)
	catalog := &beginCounter{Catalog: w}
	_, err := searchBegunAhead(t, catalog, w, time.Millisecond, &wire.Credentials{TokenHash: byToken.TokenHash, Issuer: "another"})
	require.NoError(t, err)
	require.Equal(t, 2, catalog.begins)
}

func TestASearchThatBeganAheadIsConfirmedToo(t *testing.T) {
	h := &hasty{world: newWorld(4, 20), refusal: api.Errorf(api.CodeUnauthenticated, "", "that token is revoked")}
	results, err := searchBegunAhead(t, h, h.world, time.Millisecond, byToken)
	require.Equal(t, []any{0, h.refusal}, []any{results, err})
}

func TestOnlyAFewCheapFirstPagesBeginAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &beginCounter{Catalog: newWorld(4, 0)}
		s := New(Config{Catalog: catalog})
		for _, req := range []*api.SearchRequest{
			{Query: "needle", Cursor: "next"}, {Query: "needle", Snapshot: "old"}, {Query: "needle ref:*"},
			{Query: `/[a-\x{1e943}]/`}, {Query: strings.Repeat("n", shortQuery+1)}, {Query: "/(/"},
		} {
			begun, err := s.BeginAhead(t.Context(), nil, req)
			require.NoError(t, err)
			require.Nil(t, begun, "%+v", req)
		}
		time.Sleep(time.Second)
		for range 10 * aheadBurst {
			_, _ = s.BeginAhead(t.Context(), nil, &api.SearchRequest{Query: "needle"})
		}
		require.Equal(t, aheadBurst, catalog.begins)
	})
}

func TestTheGatewaysClockMakesNoSearchBeginAgain(t *testing.T) {
	w := newWorld(4, 20)
	catalog := &beginCounter{Catalog: w}
	_, err := searchBegunAhead(t, catalog, w, time.Millisecond, &wire.Credentials{TokenHash: byToken.TokenHash, NowMs: 1})
	require.NoError(t, err)
	require.Equal(t, 1, catalog.begins)
}
