//go:build linux && stress

package faults

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/lab/checker"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

func TestGroupsOfRepositoriesKeepEveryPromiseThroughFaults(t *testing.T) {
	tr := begin(t, *randomSeed, rebuilding(redundant()), withRefs, func(config *checker.Config) { config.Groups = true })
	random := oracle.NewGenerator(*randomSeed, 0)
	tr.overlapFaults(random, faults)
	require.Positive(t, tr.end().Checked["location in a group"])
}

// triesGroups returns checks for before and after an upgrade is finished. Until then topic: is text, whichever
// release answers, and it stays text for a cursor from then.
func (r *rolling) triesGroups() (mustWait, mustWork func()) {
	if r.oldFormat >= audiences.TopicsFormat {
		return func() {}, func() {}
	}
	const repo, files = "steady/kafka", 12
	push := contract.Push{Repo: repo, Commit: "c1", Full: true, Files: []contract.File{{Path: "other", Content: "other"}}}
	for i := range files {
		push.Files = append(push.Files, contract.File{Path: fmt.Sprint(i), Content: fmt.Sprint("topic:orders ", i)})
	}
	r.push(push)
	search := contract.Search{Query: "topic:orders OR repo:steady/k*", Limit: files - 1, TimeoutMS: 10_000}
	setTopic := func() error {
		return r.admin.PatchRepo(r.Context(), repo, contract.Patch{"topics": []string{"orders"}})
	}
	var cursor string
	mustWait = func() {
		for range 6 { // The balancer takes the gateways in turn.
			r.finds(search.Query, files)
			require.Error(r, setTopic())
		}
		first, err := r.admin.Search(r.Context(), search)
		require.NoError(r, err)
		cursor = first.Cursor
	}
	return mustWait, func() {
		require.NoError(r, setTopic())
		r.finds("topic:orders", files+1)
		r.finds("repo:steady/k*", files+1)
		search.Cursor = cursor
		last, err := r.admin.Search(r.Context(), search)
		require.NoError(r, err)
		require.Len(r, last.Results, 1)
		require.Equal(r, fmt.Sprint("topic:orders ", last.Results[0].Locations[0].Path), last.Results[0].Lines[0].Text)
	}
}
