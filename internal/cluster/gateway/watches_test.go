package gateway

import (
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/auth"
)

// addWatch also returns the line that asks for its feed.
func (c *cluster) addWatch(token string, headers ...string) (watch api.Watch, getFeed string) {
	watch = as[api.Watch](c, c.ok(token, "POST watches", `{"query": "classified"}`, headers...))
	feed, err := url.Parse(watch.Feed)
	require.NoError(c, err)
	return watch, "GET " + feed.RequestURI()
}

// feedsShown has the feed of each of the caller's watches, oldest first.
func (c *cluster) feedsShown(token string, headers ...string) (feeds []string) {
	for _, watch := range as[api.WatchList](c, c.ok(token, "GET watches", "", headers...)).Watches {
		feeds = append(feeds, watch.Feed)
	}
	return feeds
}

func TestATokenIsShownNoFeedThatWouldOutlastItsRevocation(t *testing.T) {
	c, _ := startWithProvider(t, auth.GitHub)
	atProvider := c.signInAtProvider()
	leaked := c.token("host:17")
	byProvider, _ := c.addWatch("", atProvider...)
	byOther, _ := c.addWatch(c.token("host:17"))
	own, _ := c.addWatch(leaked)
	require.Equal(t, []string{"", "", own.Feed}, c.feedsShown(leaked))
	require.Equal(t, []string{"", "", own.Feed}, c.feedsShown("", c.signIn(leaked)...))
	require.Equal(t, []string{byProvider.Feed, byOther.Feed, own.Feed}, c.feedsShown("", atProvider...))
}

func TestAWatchIsAuditedAndPassesNoMissingShard(t *testing.T) {
	c := startAudited(t, func(cfg *Config) { cfg.PublicURL, cfg.RequireSignIn = publicURL, true })
	c.ok(root, "PATCH repos/o/r", `{"history": "readers"}`)
	token := c.token("u1")
	watch, getFeed := c.addWatch(token)
	require.Contains(t, watch.Feed, publicURL+"/api/")
	c.ok(root, "POST push?wait=true", `{"repo": "o/r:history", "commit": "c1", "base": "", "files": 2}
{"commit": "c1"}
{"path": "a", "content": "@@ -0,0 +1 @@\n+classified\n"}`)

	getEvents := "GET watches/" + watch.ID + "/events"
	page := c.ok(token, getEvents, "")
	for action, answer := range map[string]reply{"read_watch": page, "read_feed": c.ok("", getFeed, "")} {
		entry := c.entryOf(answer)
		require.Equal(t, []any{action, "u1", watch.ID, "classified", int64(1)}, []any{entry.Action, entry.User, entry.Watch, entry.Query, *entry.Results})
	}
	key := getFeed[len(getFeed)-20:]
	require.NotContains(t, c.text()+c.logs.String(), key)
	empty := c.ok(token, getEvents+"?cursor="+as[api.Events](c.cluster, page).Cursor, "")
	require.NotContains(t, c.text(), `"`+empty.Header.Get("X-Request-Id")+`"`)

	c.stopNode()
	c.refused(api.CodeUnavailable, token, getEvents, "")
	c.refused(api.CodeUnavailable, "", getFeed, "")
	c.ok(token, "DELETE watches/"+watch.ID, "")
}

func TestAFeedEndsWithItsUsersAccount(t *testing.T) {
	c, _ := startWithProvider(t, auth.GitHub)
	session := c.signInAtProvider()
	watch, getFeed := c.addWatch("", session...)
	require.Equal(t, 90*24*time.Hour, watch.FeedExpires.Sub(watch.Created).Round(24*time.Hour))
	c.refused(api.CodeForbidden, "", "DELETE watches/"+watch.ID, "", append(session, "Sec-Fetch-Site", "cross-site")...)
	c.ok("", "DELETE session", "", session...)
	c.ok("", getFeed, "")
	c.ok(root, "DELETE tokens", `{"user": "host:17"}`)
	c.refused(api.CodeNotFound, "", getFeed, "")

	_, getFeed = c.addWatch("", c.signInAtProvider()...)
	c.ok(root, "PUT teams/host/accounts", `{"members": []}`)
	c.refused(api.CodeUnauthenticated, "", getFeed, "")

	// The same id on another host is someone else.
	c.ok(root, "DELETE permissions", "")
	c.ok(root, "PUT teams/host/accounts", `{"members": ["host:17"]}`)
	c.refused(api.CodeNotFound, "", getFeed, "")
	require.Empty(t, as[api.WatchList](c, c.ok("", "GET watches", "", c.signInAtProvider()...)).Watches)
}

func TestTheAdminsFeedsEndWithTheirToken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "admin-token")
	c := start(t, func(cfg *Config) { cfg.Admin = adminTokensIn(t, path) })
	_, byToken := c.addWatch(root)
	_, bySession := c.addWatch("", c.signIn(root)...)
	c.ok("", byToken, "")
	c.ok("", bySession, "")
	require.NoError(t, os.WriteFile(path, []byte(root+"2"), 0o600))
	require.NoError(t, c.cfg.Admin.Reload())
	c.refused(api.CodeNotFound, "", byToken, "")
	c.refused(api.CodeNotFound, "", bySession, "")
	require.Len(t, as[api.WatchList](c, c.ok(root+"2", "GET watches", "")).Watches, 2)
}
