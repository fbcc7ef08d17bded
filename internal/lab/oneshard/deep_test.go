package oneshard

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/lab/queries"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func TestADeepReplicaHasTheLocationsThatWereAskedFor(t *testing.T) {
	tier.Integration(t)
	const files = 3000
	source := Repo{"o/r", func(_ context.Context, file func(string, []byte)) error {
		for n := range files / LocationsPerBlob {
			file(fmt.Sprintf("src/f%d.go", n), fmt.Appendf(nil, "package p%d\n", n))
		}
		return nil
	}}
	folder := filepath.Join(t.TempDir(), "deep")
	_, err := Deep{Sources: []Repo{source}, BlobBytes: 500, Locations: files, PrivatePercent: 30, DeadPerMille: 100}.Build(t.Context(), folder)
	require.NoError(t, err)

	engine, err := OpenEngine(folder)
	require.NoError(t, err)
	defer func() { require.NoError(t, engine.Close()) }()
	snapshot, err := engine.shards[0].Snapshot(new(wire.View))
	require.NoError(t, err)
	defer snapshot.Release()
	live, private := 0, 0
	for at := range locations.NewSample(1).OfStack(snapshot.Stack, engine.shards[0].Position().Epoch) {
		live++
		if !at.Word().IsPublic() {
			private++
		}
	}
	require.InDelta(t, 0.95*files, live, 0.02*files, "half of the dead files are replaced")
	require.InDelta(t, 0.3*files, private, 0.05*files)
	require.NoError(t, engine.MergeRuns(t.Context()))
}

func TestAgentsAskTheirSharesOfAlternationsAndDotStars(t *testing.T) {
	tier.Integration(t)
	texts := func(random *rand.Rand) (text []byte) {
		for range 40 {
			text = fmt.Appendf(text, "func readFrame%c%c(buffer Window%c) error { return parseHeader%c }\n",
				'a'+random.IntN(26), 'a'+random.IntN(26), 'a'+random.IntN(26), 'a'+random.IntN(26))
		}
		return text
	}
	random, counts := rand.New(rand.NewPCG(1, 1)), map[string]int{}
	sampler, err := queries.NewSampler(random, texts)
	require.NoError(t, err)
	for range 500 {
		q, err := Mixes["agents"].drawTerms(random, sampler, texts)
		require.NoError(t, err)
		counts[q.Class]++
	}
	require.InDelta(t, 145, counts[queries.Alternation], 30)
	require.InDelta(t, 55, counts["dot_star"], 20)
}
