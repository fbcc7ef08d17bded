//go:build linux && stress

package faults

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// triesDates returns checks for before and after an upgrade is finished. Until then after: and sort: are text, whichever release
// answers, and no date is stored. Afterwards the commit that is indexed can get its dates.
func (r *rolling) triesDates() (mustWait, mustWork func()) {
	const repo, datesFormat = "steady/dated", 7
	if r.oldFormat >= datesFormat {
		return func() {}, func() {}
	}
	push := contract.Push{Repo: repo, Commit: "c1", Full: true, Files: []contract.File{
		{Path: "quotes", Content: "undatable after:2025-03-01 sort:updated"}, {Path: "a", Content: "undatable a"}, {Path: "b", Content: "undatable b"},
	}}
	r.push(push)
	const query = "undatable after:2025-03-01 sort:updated"
	push.Date, push.Wait = time.Date(2025, time.March, 2, 0, 0, 0, 0, time.UTC), true
	mustWait = func() {
		for range 6 { // The balancer takes the gateways in turn. An old one refuses the date, and a new one drops it.
			_, _ = r.admin.Push(r.Context(), push)
			r.finds(query, 1)
		}
	}
	return mustWait, func() {
		r.finds(query, 0)
		_, err := r.admin.Push(r.Context(), push)
		require.NoError(r, err)
		r.finds(query, len(push.Files))
	}
}
