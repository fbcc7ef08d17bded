package searcher

import (
	"context"
	"fmt"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

const notYetIndexed = "a:new"

// namingCatalog describes the ids that it has names for.
type namingCatalog struct {
	Catalog
	names map[uint32]string
}

func (c namingCatalog) Describe(_ context.Context, _ *wire.BeginResponse, ids []uint32) (repos []*wire.RepoName, _ error) {
	for _, id := range ids {
		switch name := c.names[id]; name {
		case "":
		case notYetIndexed:
			repos = append(repos, &wire.RepoName{Id: id, Name: name})
		default:
			repos = append(repos, &wire.RepoName{Id: id, Name: name, Commit: "c"})
		}
	}
	return repos, nil
}

func plainQuery(t *testing.T) *query.Query {
	parsed, err := query.Parse("needle")
	require.NoError(t, err)
	return parsed
}

func TestGroupsOfRefs(t *testing.T) {
	const a, b, v1, v2, damaged, unreadable = 1, 2, wire.RefBit | 1, wire.RefBit | 2, wire.RefBit | 3, wire.RefBit | 4
	const pending = wire.RefBit | 5
	catalog := namingCatalog{names: map[uint32]string{a: "a", b: "b", v1: "a:v1", v2: "a:v2", damaged: "a:v3", pending: notYetIndexed}}
	view := &wire.View{
		Refs:    &wire.RefScope{Selected: wire.EncodeBitmap(roaring.BitmapOf(a, v1, v2, damaged, unreadable, pending))},
		Damaged: &wire.RepoSet{Repos: wire.EncodeBitmap(roaring.BitmapOf(damaged))},
	}
	for name, test := range map[string]struct {
		byRef   bool
		rate    float64
		limit   int
		missing []uint32
		want    string
	}{
		"only what was searched has a zero": {byRef: true, rate: 1, limit: 4, want: "[b=9 a:v1=6 a=5 a:v2=0] false"},
		"a zero is past the limit":          {byRef: true, rate: 1, limit: 3, want: "[b=9 a:v1=6 a=5] true"},
		"a shard is missing":                {byRef: true, rate: 1, limit: 4, missing: []uint32{0}, want: "[b=9 a:v1=6 a=5] false"},
		"a sample has no zero":              {byRef: true, rate: 0.5, limit: 4, want: "[] false"},
		"refs are summed before the limit":  {rate: 1, limit: 1, want: "[a=11] true"},
		"and before small groups go":        {rate: 0.5, limit: 4, want: "[a=22] false"},
	} {
		c := &count{byRef: test.byRef, driver: &driver{ctx: t.Context()}, job: &job{
			Searcher: New(Config{Catalog: catalog}), query: plainQuery(t), begin: &wire.BeginResponse{View: view}, gaps: gaps{missing: roaring.BitmapOf(test.missing...)},
		}}
		groups, hasMore, err := c.groupsOfRefs([]*wire.Group{{Repo: b, Files: 9}, {Repo: v1, Files: 6}, {Repo: a, Files: 5}}, round{rate: test.rate}, test.limit)
		require.NoError(t, err)
		var got []string
		for _, group := range groups {
			got = append(got, fmt.Sprint(group.Name, "=", group.Files))
		}
		require.Equal(t, test.want, fmt.Sprint(got, hasMore), name)
	}
}

func TestAnExportNamesOnlyTheRefsThatWereSearched(t *testing.T) {
	const main, v1, damaged, unreadable, pending = 1, wire.RefBit | 1, wire.RefBit | 2, wire.RefBit | 3, wire.RefBit | 4
	catalog := namingCatalog{names: map[uint32]string{main: "a", v1: "a:v1", damaged: "a:v2", pending: notYetIndexed}}
	view := &wire.View{
		Refs:    &wire.RefScope{Selected: wire.EncodeBitmap(roaring.BitmapOf(main, v1, damaged, unreadable, pending))},
		Damaged: &wire.RepoSet{Repos: wire.EncodeBitmap(roaring.BitmapOf(damaged))},
	}
	searched := func(view *wire.View, missing ...uint32) []string {
		j := &job{Searcher: New(Config{Catalog: catalog}), query: plainQuery(t), begin: &wire.BeginResponse{View: view}, gaps: gaps{missing: roaring.BitmapOf(missing...)}}
		names, _, err := j.searchedRefs(t.Context())
		require.NoError(t, err)
		return names
	}
	require.Equal(t, []string{"a", "a:v1"}, searched(view))
	require.Empty(t, searched(view, 0))
	require.Empty(t, searched(new(wire.View)))
}
