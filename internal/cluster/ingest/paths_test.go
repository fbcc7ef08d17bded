package ingest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/test/tier"
)

// deepFiles have the longest paths, and the given tenths of the overlength that a repository may have.
func deepFiles(folder string, tenths int) (lines []api.PushLine) {
	for i := range limits.RepoOverlengthBytes / (tree.MaxPath - limits.OrdinaryPathBytes) * tenths / 10 {
		name := fmt.Sprintf("%s/%06d", folder, i)
		lines = append(lines, inline(name+strings.Repeat("d", tree.MaxPath-len(name)), "same\n"))
	}
	return lines
}

func TestARepositorysLongPathsAreBoundedOverAllItsPushes(t *testing.T) {
	tier.Integration(t)
	c := newCluster(t)
	require.Equal(t, api.CodeTooLarge, c.push(full("c0"), deepFiles("a", 11)...))
	c.must(full("c1"), deepFiles("a", 6)...)
	require.Equal(t, api.CodeTooLarge, c.push(change("c1", "c2"), deepFiles("b", 5)...))
	c.must(change("c1", "c2"), deepFiles("a", 6)...)

	moved := deepFiles("b", 5)
	for _, line := range deepFiles("a", 2) {
		moved = append(moved, api.PushLine{Path: line.Path, Delete: true})
	}
	c.must(change("c2", "c3"), moved...)
	c.must(full("c4"), deepFiles("c", 2)...)
	c.must(change("c4", "c5"), deepFiles("d", 7)...)
}

func TestAPushBringsBoundedPathsToEachShard(t *testing.T) {
	const files = limits.ShardPathBytes / limits.OrdinaryPathBytes
	f := file{Entry: tree.Entry{Path: make([]byte, limits.OrdinaryPathBytes)}}
	weight := newPathWeight(sharding.Even(2))
	for _, f.Blob = range []blob.ID{{}, blob.Empty} {
		for range files {
			require.NoError(t, weight.add(f))
		}
	}
	require.True(t, api.HasCode(weight.add(f), api.CodeTooLarge))
	f.unchanged = true
	require.NoError(t, weight.add(f))
}
