package standin

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestCheckFindsWrongPages(t *testing.T) {
	query := "0"
	for i := 1; len(keysOf(query)) <= api.DefaultLimit; i++ {
		query = fmt.Sprint(i)
	}
	var all []api.Result
	for _, k := range keysOf(query) {
		locations := []api.Location{{Repo: RepoName(k.repo()), Path: k.path()}}
		all = append(all, api.Result{Blob: k.blob().String(), Locations: locations, Lines: make([]api.Line, linesPerFile)})
	}
	check := func(missing int, results ...api.Result) error {
		return Check(query, false, &api.SearchResponse{Results: results, Shards: api.Shards{Missing: missing}})
	}
	first := all[:api.DefaultLimit]
	require.NoError(t, check(0, first...))
	require.Error(t, check(0, first[1:]...), "it is short")
	require.Error(t, check(0, all[1:api.DefaultLimit+1]...), "it lacks the first hit")
	require.NoError(t, check(1, first[1:]...), "a missing shard may have that hit")
	require.Error(t, check(1, first[1], first[0]), "they are out of order")
	require.Error(t, check(1, first[0], first[0]), "one comes twice")
	withoutLines := slices.Clone(first)
	withoutLines[7].Lines = nil
	require.Error(t, check(0, withoutLines...))
}
