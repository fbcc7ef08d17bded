//go:build linux && stress

package faults

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// The last release takes a Go interface's method for a use. Half of the files are pushed once a replica of this release can be the first to index them.
func TestACursorKeepsItsOrderWhileAnUpgradeAddsDefinitions(t *testing.T) {
	r := beginRolling(t, 106, releases{old: harness.LastBinary(t), next: thisRelease, oldFormat: harness.LastFormat, changesShards: true})
	const filesOfEachKind = 10
	push := func(repo string) {
		commit := contract.Push{Repo: repo, Commit: "1", Full: true}
		for kind, text := range map[string]string{"interface": "type S interface { Quayside() }", "function": "func Quayside() {}", "use": "var _ = Quayside"} {
			for i := range filesOfEachKind {
				commit.Files = append(commit.Files, contract.File{Path: fmt.Sprint(kind, i, ".go"), Content: fmt.Sprintf("package p // %s %d\n%s\n", repo, i, text)})
			}
		}
		harness.PushSearchable(t, r.admin, commit)
	}
	turnPage := func(search *contract.Search) (blobs []string) {
		var page *contract.Page
		r.Await("a whole page", func(ctx context.Context) (err error) {
			page, err = r.admin.Search(ctx, *search)
			if err == nil && page.Has(contract.ReasonMissing) {
				return fmt.Errorf("%s lacks shards", search.Query)
			}
			return err
		})
		for _, result := range page.Results {
			blobs = append(blobs, result.Blob)
		}
		search.Cursor = page.Cursor
		return blobs
	}
	all := func(query string) []string {
		return turnPage(&contract.Search{Query: query, Limit: 100, TimeoutMS: 10_000})
	}

	push("editions/before")
	r.restart(0, r.next, nil)
	push("editions/during")
	want, search := all("Quayside"), &contract.Search{Query: "Quayside", Limit: 7, TimeoutMS: 10_000}
	require.Len(t, want, 6*filesOfEachKind)
	var found []string
	answersAsBefore := func() {
		require.Equal(t, want, all("Quayside"))
		require.Len(t, all("symbol:Quayside"), 2*filesOfEachKind)
		require.Len(t, all("uses:Quayside"), 4*filesOfEachKind)
		found = append(found, turnPage(search)...)
	}
	answersAsBefore()
	for _, machine := range []int{1, 2} {
		r.restart(machine, r.next, nil)
		answersAsBefore()
	}
	r.awaitWaiting(0)
	answersAsBefore()
	r.Await("the finish", func(ctx context.Context) error {
		_, err := r.admin.Do(ctx, http.MethodPost, "/api/v1/upgrade/finish", nil, nil)
		return err
	})

	require.Len(t, all("symbol:Quayside"), 4*filesOfEachKind)
	require.Len(t, all("uses:Quayside"), 2*filesOfEachKind)
	require.NotEqual(t, want, all("Quayside"))
	for search.Cursor != "" {
		found = append(found, turnPage(search)...)
	}
	require.Equal(t, want, found)
	r.requireNoDamage()
	requireNoFailure(t, r.end())
}
