package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestOnlyTheAdminSeesWhyAMirrorIsStale(t *testing.T) {
	c := start(t)
	c.ok(root, "PUT repos/acme/api", `{"public": true}`)
	c.ok(root, "PUT repos/acme/web", `{"public": true}`)
	lately, longAgo := time.Now().Add(-time.Minute).UTC().Truncate(time.Second), time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	c.ok(root, "PUT syncs/ours", fmt.Sprintf(`{"source": "urls.txt", "last_checked": %q, "add": ["acme/api", "acme/web"],
		"failing": [{"repo": "acme/api", "last_checked": "2020-01-01T00:00:00Z", "error": "401"}]}`, lately.Format(time.RFC3339)))

	hook := as[api.Token](c, c.ok(root, "POST tokens", `{"user": "hook", "push": ["acme"]}`)).Token
	for token, why := range map[string]string{root: "ours401", c.token("ann"): "", hook: ""} {
		repo := as[api.Repo](c, c.ok(token, "GET repos/acme/api", ""))
		require.Equal(t, []any{longAgo, true, why}, []any{repo.LastChecked, repo.Stale, repo.Sync + repo.SyncError})
	}
	listed := as[api.RepoList](c, c.ok(c.token("ann"), "GET readable", "")).Repos
	require.Equal(t, []any{true, "", false, lately}, []any{listed[0].Stale, listed[0].SyncError, listed[1].Stale, listed[1].LastChecked})
	require.Equal(t, "401", as[api.RepoList](c, c.ok(root, "GET repos", "")).Repos[0].SyncError)
	sync := as[api.SyncList](c, c.ok(root, "GET syncs", "")).Syncs[0]
	require.Equal(t, []any{"urls.txt", 2, 1, 600.0}, []any{sync.Source, sync.Repos, sync.StaleRepos, sync.StaleAfterSeconds})

	c.ok(root, "DELETE syncs/ours", "")
	require.False(t, as[api.Repo](c, c.ok(root, "GET repos/acme/api", "")).Stale)
	c.refused(api.CodeNotFound, root, "DELETE syncs/ours", "")
	c.refused(api.CodeForbidden, hook, "PUT syncs/ours", "{}")
}

func TestABadSyncReportChangesNothing(t *testing.T) {
	c := start(t)
	for body, code := range map[string]string{
		`{"stale_after_seconds": -1}`:    api.CodeInvalidRequest,
		`{"stale_after_seconds": 1e300}`: api.CodeInvalidRequest,
		`{"last_checked": "yesterday"}`:  api.CodeInvalidRequest,
		`{"add": ["a/b\u0000c"]}`:        api.CodeInvalidRequest,
		`{"failing": [{}]}`:              api.CodeInvalidRequest,
		`{"error": "` + strings.Repeat("x", api.MaxSyncErrorBytes+1) + `"}`: api.CodeTooLarge,
		`{"add": [` + strings.Repeat(`"a/b",`, api.MaxSyncList) + `"a/b"]}`: api.CodeTooLarge,
	} {
		c.refused(code, root, "PUT syncs/ours", body)
	}
	require.Empty(t, as[api.SyncList](c, c.ok(root, "GET syncs", "")).Syncs)
}

func TestAStaleMirrorStaysSoUnderANameThatItsSyncHasNotLearned(t *testing.T) {
	c := start(t)
	c.ok(root, "PUT repos/acme/api", `{"source": "host/acme/api"}`)
	report := fmt.Sprintf(`{"last_checked": %q, "add": ["acme/api"], "failing": [{"repo": "acme/api", "last_checked": "2020-01-01T00:00:00Z"}]}`,
		time.Now().Format(time.RFC3339))
	c.ok(root, "PUT syncs/ours", report)
	c.ok(root, "PATCH repos/acme/api", `{"name": "acme/renamed"}`)
	c.ok(root, "PUT syncs/ours", report)
	require.True(t, as[api.Repo](c, c.ok(root, "GET repos/acme/renamed", "")).Stale)

	// This one has never been checked, so it is a new repository that wants the name.
	c.ok(root, "PUT syncs/ours", fmt.Sprintf(`{"last_checked": %q, "failing": [{"repo": "acme/api", "error": "401"}]}`, time.Now().Format(time.RFC3339)))
	require.Empty(t, as[api.Repo](c, c.ok(root, "GET repos/acme/renamed", "")).SyncError)
}

func TestATokenThatCanOnlyPushSetsAWaitAndNothingOfASyncs(t *testing.T) {
	c := start(t)
	for _, name := range []string{"acme/api", "acme/mirror", "other/web"} {
		c.ok(root, "PUT repos/"+name, `{"public": true}`)
	}
	c.ok(root, "PUT syncs/ours", fmt.Sprintf(`{"last_checked": %q, "add": ["acme/mirror"]}`, time.Now().Format(time.RFC3339)))
	hook := as[api.Token](c, c.ok(root, "POST tokens", `{"user": "hook", "push": ["acme"]}`)).Token
	repo := func(name string) api.Repo { return as[api.Repo](c, c.ok(root, "GET repos/"+name, "")) }
	const waits = `{"for": "origin"}`
	before, mirror := repo("acme/api"), repo("acme/mirror")

	c.ok(hook, "PUT waits/acme/api", waits)
	waiting := repo("acme/api")
	require.Equal(t, []any{waitReasons[api.AwaitsOrigin], "", before.Version}, []any{waiting.SyncError, waiting.Sync, waiting.Version})
	c.ok(hook, "PUT waits/acme/api", `{"for": ""}`)
	require.Equal(t, before, repo("acme/api"))
	require.Len(t, as[api.SyncList](c, c.ok(root, "GET syncs", "")).Syncs, 1)

	for _, body := range []string{waits, `{"for": ""}`} {
		c.ok(hook, "PUT waits/acme/mirror", body)
		require.Equal(t, mirror, repo("acme/mirror"))
	}
	c.refused(api.CodeForbidden, hook, "PUT waits/other/web", waits)
	c.refused(api.CodeForbidden, c.token("ann"), "PUT waits/acme/api", waits)
	c.refused(api.CodeNotFound, hook, "PUT waits/acme/absent", waits)
	c.refused(api.CodeInvalidRequest, hook, "PUT waits/acme/api", `{"for": "you to run my script"}`)
	c.refused(api.CodeInvalidRequest, root, "PUT syncs/spur%20push", "{}")
}
