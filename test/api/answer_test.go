//go:build integration

package api_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
	"github.com/spur-search/spur/test/harness"
)

// answer is all that a query must return.
type answer map[place]match

type place struct{ repo, commit, path string }

type match struct {
	blob  string
	lines []contract.Line
}

// agreesWith requires that an export, and a walk in pages of this size, both give exactly want.
func (w *world) agreesWith(want answer, query string, limit int) {
	w.Helper()
	export := w.export(query)
	require.False(w, export.Closing.Partial, "export of %s: %v", query, export.Closing.Reasons)
	require.NoError(w, want.compare(asResults(export)), "export of %s", query)

	results := w.walk(contract.Search{Query: query, Limit: limit, MaxLines: longest, MaxLocations: longest})
	require.NoError(w, want.compare(results), "pages of %d for %s", limit, query)
	// A blob is several results only for different lines, or for more than a shard compares.
	const surelyCompared = 16 << 10
	seen := map[string][]string{}
	for i, result := range results {
		lines := fmt.Sprintf("%+v", result.Lines)
		if earlier := seen[result.Blob]; earlier != nil {
			require.Equal(w, result.Blob, results[i-1].Blob, "it comes again in %s", query)
			require.False(w, slices.Contains(earlier, lines) && len(lines) < surelyCompared, "%s is two results of %s", result.Blob, query)
		}
		seen[result.Blob] = append(seen[result.Blob], lines)
	}
}

func (want answer) compare(results []contract.Result) error {
	seen := map[place]bool{}
	for _, result := range results {
		for _, location := range result.Locations {
			at := place{location.Repo, location.Commit, location.RawPath()}
			switch wanted, ok := want[at]; {
			case !ok:
				return fmt.Errorf("%v isn't a match", at)
			case seen[at]:
				return fmt.Errorf("%v comes twice", at)
			case wanted.blob != result.Blob:
				return fmt.Errorf("%v has blob %s, not %s", at, wanted.blob, result.Blob)
			}
			if err := oracle.CompareLines(result.Lines, want[at].lines); err != nil {
				return fmt.Errorf("%v: %w", at, err)
			}
			seen[at] = true
		}
	}
	for at, wanted := range want {
		if !seen[at] {
			return fmt.Errorf("%d of %d matches are missing, such as %v with %.300s", len(want)-len(seen), len(want), at, fmt.Sprint(wanted.lines))
		}
	}
	return nil
}

// awaitIndexed waits until a repository is searchable at the commit that was last acknowledged.
func (w *world) awaitIndexed(name, commit string) {
	w.Helper()
	harness.Eventually(w, name+" to be indexed", func(ctx context.Context) error {
		repo, err := w.admin.Repo(ctx, name, "")
		if contract.StatusOf(err) == http.StatusNotFound || err == nil && repo.Acknowledged != commit {
			require.FailNow(w, "an answered write is lost", "%s should be at %q: %+v, %v", name, commit, repo, err)
		}
		if err == nil && repo.Indexed != commit {
			err = fmt.Errorf("it is at %q", repo.Indexed)
		}
		return err
	})
}

func (w *world) awaitShards() {
	w.Helper()
	harness.Eventually(w, "every shard to answer", func(ctx context.Context) error {
		page, err := w.admin.Search(ctx, contract.Search{Query: "a_word_in_no_file"})
		if err == nil && page.Shards.Missing > 0 {
			err = fmt.Errorf("%d are missing", page.Shards.Missing)
		}
		return err
	})
}
