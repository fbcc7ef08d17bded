//go:build linux && stress

package faults

import (
	"context"
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
	"github.com/spur-search/spur/test/harness"
)

// pagedFiles puts several files in each of a hundred shards, and fits one page.
const pagedFiles = 800

// pagedQueries are of the kinds that a search treats apart: several bare words, one name, and strong and weak regexes.
var pagedQueries = []string{"paged list", "PagedList", `/paged.?list/`, `/\w+List\(/ org:paged`, `/item\d*7\b/`, `/[0-9]{2}3$/ org:paged`}

// pagedPush has files of each class of rank. All definitions are on one shard, so its process has far
// more than its quota of a page, and must be asked again.
func (tr *trial) pagedPush() contract.Push {
	const definition = "func PagedList() {}"
	lines := []string{definition, "// a paged list", "x := PagedList()", "// list, paged", "// unpaged listing", "var paged = list"}
	paths := []string{"f%d.go", "d%d/paged_list.go", "f%d_test.go", "vendor/f%d.go", "d%d/notes.md"}
	push := contract.Push{Repo: "paged/r", Commit: "only", Full: true}
	for i := range pagedFiles {
		line := lines[i%len(lines)]
		content := fmt.Sprintf("package p\n\n%s\n// item%d\n", line, i)
		if line == definition {
			content = tr.onFirstShard(content)
		}
		push.Files = append(push.Files, contract.File{Path: fmt.Sprintf(paths[i%len(paths)], i), Content: content})
	}
	return push
}

// onFirstShard adds empty lines to a content until it is placed there.
func (tr *trial) onFirstShard(content string) string {
	for {
		id, err := blob.Hash([]byte(content))
		require.NoError(tr, err)
		if id.Shard(uint32(tr.shards)) == 0 {
			return content
		}
		content += "\n"
	}
}

// keepPaging walks through files that don't change, in small pages, until stop is called. Each walk must
// keep the order of one large page from before the faults. The checker judges only the order of classes.
func (tr *trial) keepPaging(random oracle.Generator) (stop func()) {
	tr.push(tr.pagedPush())
	tr.finds("package org:paged", pagedFiles)
	orders := map[string][]string{}
	for _, query := range pagedQueries {
		page, err := tr.search(tr.Context(), query)
		require.NoError(tr, err)
		require.False(tr, page.Partial, "%s: %+v", query, page.Coverage)
		require.NotEmpty(tr, page.Results, query)
		for _, result := range page.Results {
			orders[query] = append(orders[query], result.Blob)
		}
	}
	pages := 0
	stopWalking := tr.meanwhile(func(ctx context.Context) error {
		query := oracle.Pick(random, pagedQueries...)
		answered, err := tr.walk(ctx, random, query, orders[query])
		pages += answered
		return err
	})
	return func() {
		stopWalking()
		tr.Logf("pages in a known order: %d", pages)
		require.Positive(tr, pages)
	}
}

// walk follows a cursor through any gateways, until it ends or a call fails. A page may skip files only if it says so.
func (tr *trial) walk(ctx context.Context, random oracle.Generator, query string, left []string) (pages int, err error) {
	const mostPages = 25
	request := contract.Search{Query: query, Limit: oracle.Pick(random, 1, 2, 3, 7, 20, 100), TimeoutMS: 1000}
	for pages < mostPages {
		page, err := searchBriefly(ctx, oracle.Pick(random, tr.Members(harness.Gateway)...).Admin, request)
		if err != nil {
			return pages, nil //nolint:nilerr // The faults may stop the service.
		}
		pages++
		excused := page.Has(contract.ReasonMissing) || page.Has(contract.ReasonBudget)
		for _, result := range page.Results {
			skipped := slices.Index(left, result.Blob)
			if skipped < 0 || skipped > 0 && !excused {
				return pages, fmt.Errorf("page %d of %+v has %s at place %d of those left, with %+v", pages, request, result.Blob, skipped, page.Coverage)
			}
			left = left[skipped+1:]
		}
		if page.Cursor == "" {
			if len(left) > 0 && !excused {
				return pages, fmt.Errorf("%+v ends %d files early, with %+v", request, len(left), page.Coverage)
			}
			break
		}
		request.Cursor = page.Cursor
	}
	return pages, nil
}

func searchBriefly(ctx context.Context, caller *contract.Client, request contract.Search) (*contract.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, brief)
	defer cancel()
	return caller.Search(ctx, request)
}
