package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
)

func TestAGiteasListingVouchesForNoRef(t *testing.T) {
	mayRest := func(kind forge.Kind, hasGlob bool) bool {
		listed := &listing{Repo: forge.Repo{Activity: "1"}, org: &forge.Org{Kind: kind}}
		f := facts{repo: &api.Repo{}, target: target{listed: listed, record: &record{}}, epoch: 1}
		if hasGlob {
			require.NoError(t, f.selection.AddTags("v*"))
		}
		return f.fingerprint() != ""
	}
	require.False(t, mayRest(forge.Gitea, true))
	require.True(t, mayRest(forge.Gitea, false))
	require.True(t, mayRest(forge.GitHub, true))
}
