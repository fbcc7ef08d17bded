package fanout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestMergeRules(t *testing.T) {
	// A key is one letter.
	type answer struct {
		hits, covered string
		outOfBudget   bool
	}
	for name, c := range map[string]struct {
		limit    uint32
		unranked bool
		parts    []answer
		want     answer
	}{
		"complete parts interleave":                {9, false, []answer{{hits: "ad"}, {hits: "bc"}}, answer{hits: "abcd"}},
		"twins' hits count once":                   {9, false, []answer{{hits: "ab"}, {hits: "ab"}}, answer{hits: "ab"}},
		"nothing passes the least covered key":     {9, false, []answer{{"ac", "c", false}, {"be", "e", false}, {hits: "d"}}, answer{"abc", "c", false}},
		"the limit cuts, and says where":           {2, false, []answer{{hits: "ad"}, {hits: "bc"}}, answer{"ab", "b", false}},
		"exactly the limit is complete":            {2, false, []answer{{hits: "a"}, {hits: "b"}}, answer{hits: "ab"}},
		"an export waits for a part out of budget": {9, true, []answer{{"a", "b", true}, {hits: "cd"}}, answer{"a", "b", true}},
	} {
		var parts []part[*wire.SearchResponse]
		for _, a := range c.parts {
			resp := &wire.SearchResponse{Covered: []byte(a.covered), OutOfBudget: a.outOfBudget}
			for _, key := range []byte(a.hits) {
				resp.Hits = append(resp.Hits, &wire.Hit{Key: []byte{key}})
			}
			parts = append(parts, part[*wire.SearchResponse]{resp: resp})
		}
		merged := mergeSearch(&wire.SearchRequest{Limit: c.limit, Unranked: c.unranked}, parts)
		got := answer{covered: string(merged.Covered), outOfBudget: merged.OutOfBudget}
		for _, hit := range merged.Hits {
			got.hits += string(hit.Key)
		}
		require.Equal(t, c.want, got, name)
	}
}

func TestStoppedShardHoldsUpNoPageAndSaysHowFarItGot(t *testing.T) {
	hit := func(key string) *wire.Hit { return &wire.Hit{Key: []byte(key)} }
	merged := Merge(&wire.SearchRequest{Limit: 3}, []*wire.SearchResponse{
		{Answered: []uint32{0}, Hits: []*wire.Hit{hit("a")}, Stopped: map[uint32][]byte{0: []byte("b")}},
		{Answered: []uint32{1}, Hits: []*wire.Hit{hit("c"), hit("d")}},
		{Answered: []uint32{2}, Hits: []*wire.Hit{hit("e")}, Stopped: map[uint32][]byte{2: []byte("f")}},
	})
	require.Equal(t, []*wire.Hit{hit("a"), hit("c"), hit("d")}, merged.Hits)
	require.Equal(t, "d", string(merged.Covered))
	require.Equal(t, map[uint32][]byte{0: []byte("b")}, merged.Stopped, "shard 2's last hit was cut, so it has covered only what the others have")
}

func TestShardThatTwinsBothDigestCountsOnce(t *testing.T) {
	resp := &wire.DigestResponse{Digests: []*wire.RepoDigest{{Shard: 1}, {Shard: 2}}}
	merged := mergeDigests([]part[*wire.DigestResponse]{{resp, []uint32{1}}, {resp, []uint32{2}}})
	require.Equal(t, resp.Digests, merged.Digests)
}
