//go:build integration

package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// loneWorld has a cluster of its own, with one shard.
func loneWorld(t *testing.T, flags ...string) *world {
	return newWorld(t, harness.Up(t, append(flags, "--shards", "1", "--nodes", "1", "--replicas", "1")...))
}

func TestAHugeRepositoryRanksByItsNewStarsOnceTheChangeIsAnswered(t *testing.T) {
	t.Parallel()
	w := loneWorld(t)
	w.put("small", contract.Settings{Public: true, Stars: 300})
	w.push("small", files{"x.go": "// needle one\n"})
	many := numbered(20_000, "text")
	many["x.go"] = "// needle two\n"
	w.put("big", contract.Settings{Public: true})
	w.push("big", many)
	for range 5 {
		for stars, first := range map[int]string{100_000: "big", 0: "small"} {
			w.patch("big", contract.Patch{"stars": stars})
			require.Equal(t, w.name(first), w.search("needle").Results[0].Locations[0].Repo)
		}
	}
}
