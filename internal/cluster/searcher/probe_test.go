package searcher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

func TestAProbeWithFewHitsGetsTheBenefitOfTheDoubt(t *testing.T) {
	q, err := query.Parse(`/SourceN\w*\(/`)
	require.NoError(t, err)
	p := &page{job: &job{query: q, shards: []uint32{0}}, limit: 50}
	for hits, refused := range []bool{true, true, true, false, false} {
		require.Equal(t, refused, p.tooBroad(&wire.SearchResponse{
			Answered: p.shards, Hits: make([]*wire.Hit, hits), OutOfBudget: true,
			Work: &wire.Work{Candidates: 6000, VerifiedBytes: probeBytes, RemainingBytes: 1 << 30},
		}), "%d hits", hits)
	}
}
