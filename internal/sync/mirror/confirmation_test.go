package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/git"
)

func TestTheHostIsAskedUnlessAListingHasConfirmedTheSameCommits(t *testing.T) {
	confirmed := func() *facts {
		repo := forge.Repo{ID: 1, Created: 1}
		return &facts{
			target:  target{listed: &listing{Repo: repo}, confirmed: confirmation{&fetched{head: commitID(1)}, repo}},
			fetched: &fetched{head: commitID(1)},
		}
	}
	require.Nil(t, confirmListing(confirmed()))
	for name, differ := range map[string]func(*facts){
		"no listing":     func(f *facts) { f.target.confirmed = confirmation{} },
		"another id":     func(f *facts) { f.target.confirmed.listed.ID++ },
		"a reused id":    func(f *facts) { f.target.confirmed.listed.Created++ },
		"turned private": func(f *facts) { f.target.confirmed.listed.Private = true },
		"another commit": func(f *facts) { f.fetched.head = commitID(2) },
		"another ref":    func(f *facts) { f.fetched.refs = []git.Ref{{Name: "refs/tags/v1"}} },
		"emptied":        func(f *facts) { f.repo, f.fetched.head = &api.Repo{AcknowledgedCommit: commitID(1)}, "" },
	} {
		f := confirmed()
		differ(f)
		require.Equal(t, relist{}, confirmListing(f), name)
	}
}

func TestAClosedBatchTakesNoFetch(t *testing.T) {
	b := newBatch()
	require.True(t, b.hold(nil, heldFetch{path: "o/early"}))
	require.Equal(t, []heldFetch{{path: "o/early"}}, b.close()[nil])
	require.False(t, b.hold(nil, heldFetch{path: "o/late"}))
}
