//go:build integration

package api_test

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/test/harness"
)

// watcher is one watch, and its reader's place.
type watcher struct {
	*patchWorld
	*api.Watch
	calls  client.Watches
	cursor string
}

// watchAs keeps a query to the world's owner.
func (w *patchWorld) watchAs(c *client.Client, query string) *watcher {
	watch, err := c.Watches().Add(w.Context(), "org:"+w.owner+" "+query)
	require.NoError(w, err)
	return &watcher{patchWorld: w, Watch: watch, calls: c.Watches()}
}

// reader returns a user of the world's own, who reads its repository.
func (w *patchWorld) reader() *client.Client {
	w.set(api.RepoPatch{Readers: &[]string{"user:" + w.owner}})
	return w.clientOf(api.TokenRequest{User: w.owner})
}

// commit adds one to the mainline and to the history.
func (w *patchWorld) commit(id string, patches ...api.PushLine) {
	base := w.head
	w.pushBranch(id, true)
	w.pushHistory(base, append([]api.PushLine{mainline(id, base, 9)}, patches...)...)
}

func (w *watcher) page(req api.EventsRequest) *api.Events {
	page, err := w.calls.Events(w.Context(), w.ID, req)
	require.NoError(w, err)
	return page
}

func showEvents(events []api.Event) (shown []string) {
	for _, event := range events {
		shown = append(shown, showPatch(event.Commit, event.Path, event.Lines))
	}
	return shown
}

// hears wants exactly these events since its last call.
func (w *watcher) hears(want ...string) *api.Events {
	w.Helper()
	page := w.page(api.EventsRequest{Cursor: w.cursor})
	require.Equal(w, want, showEvents(page.Events))
	require.False(w, page.More)
	w.cursor = page.Cursor
	return page
}

// fetch waits out a refusal that asks for that, as a feed's reader would.
func (w *patchWorld) fetch(browser *http.Client, method, url, body string) (status int, header http.Header, text string) {
	harness.Eventually(w.T, url, func(ctx context.Context) error {
		req, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
		require.NoError(w, err)
		resp, err := browser.Do(req)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		answer, err := io.ReadAll(resp.Body)
		status, header, text = resp.StatusCode, resp.Header, string(answer)
		if header.Get("Retry-After") != "" {
			return errors.New(text)
		}
		return err
	})
	return status, header, text
}

func (w *patchWorld) statusOfFeed(url string) int {
	status, _, _ := w.fetch(http.DefaultClient, http.MethodGet, url, "")
	return status
}

// feed returns each entry's title and link.
func (w *watcher) feed() (entries []string) {
	status, header, text := w.fetch(http.DefaultClient, http.MethodGet, w.Feed, "")
	require.Equal(w, http.StatusOK, status, text)
	require.Equal(w, "application/atom+xml; charset=utf-8", header.Get("Content-Type"))
	require.NotContains(w, text, "secret")
	var atom struct {
		XMLName xml.Name `xml:"http://www.w3.org/2005/Atom feed"`
		Entries []struct {
			Title string `xml:"title"`
			Link  struct {
				Href string `xml:"href,attr"`
			} `xml:"link"`
		} `xml:"entry"`
	}
	require.NoError(w, xml.Unmarshal([]byte(text), &atom))
	for _, entry := range atom.Entries {
		entries = append(entries, strings.TrimPrefix(entry.Title, w.repo+": ")+" "+strings.Replace(entry.Link.Href, w.cluster.URL+"/watches?id="+w.ID, "page", 1))
	}
	return entries
}

func watchHasNewPatches(w *patchWorld) {
	w.beginWithSecret()
	all, additions, recent := w.watchAs(w.admin, "secret"), w.watchAs(w.reader(), "/secre+t/ select:commit.diff.added"), w.watchAs(w.admin, "secret after:2021-01-01 type:diff")
	require.Equal(w, "org:"+w.owner+" secret", all.Query)
	require.Empty(w, all.hears().PartialReasons)
	require.Empty(w, all.feed())

	w.commit("c3", added("<b>&.env", "secret"), added("other", "plain"))
	w.commit("c4", patchLine("key.env", "@@ -1 +0,0 @@\n-secret\n"))
	first := all.hears("c3 <b>&.env +1", "c4 key.env -1")
	require.Equal(w, api.Location{Repo: w.repo, Commit: "c3", Path: "<b>&.env", Date: dayOf(9), Mainline: new(true)}, first.Events[0].Location())
	all.hears()
	additions.hears("c3 <b>&.env +1")
	recent.hears()
	require.Equal(w, []string{"key.env at c4 page", "<b>&.env at c3 page"}, all.feed())

	// No change of settings makes a patch arrive again, or gives it another id.
	w.set(api.RepoPatch{Public: new(true), History: new(api.HistoryPublic), WebURL: new(api.WebURL("https://git.example.com/r/blob/{commit}/{path}"))})
	byName := w.watchAs(w.admin, "secret repo:"+w.repo)
	w.set(api.RepoPatch{Name: new(w.owner + "/renamed")})
	w.repo = w.owner + "/renamed"
	all.hears()
	require.Empty(w, byName.hears().Hint)
	again := all.page(api.EventsRequest{})
	require.Equal(w, []string{first.Events[0].ID, first.Events[1].ID}, []string{again.Events[0].ID, again.Events[1].ID})
	require.NotEqual(w, again.Events[0].ID, again.Events[1].ID)
	require.Equal(w, "key.env at c4 https://git.example.com/r/commit/c4", all.feed()[0])

	// A watch follows a rename, and tells of a deletion.
	w.commit("c5", added("later", "secret"))
	byName.hears("c5 later +1")
	require.NoError(w, w.admin.DeleteRepo(w.Context(), w.repo))
	page := byName.hears()
	require.Contains(w, page.Hint, "repo:"+w.owner+"/r.")
	require.True(w, page.HasNoHistory())
}

// One patch is at many paths and in many pushes, so pages end within a blob's locations, a commit and a push.
func watchComesInPages(w *patchWorld) {
	w.beginWithSecret()
	watch := w.watchAs(w.admin, "secret")
	var want []string
	for push := range 3 {
		var lines []api.PushLine
		base, parent := w.head, w.head
		for commit := range 4 {
			id := fmt.Sprintf("p%dc%d", push, 9-commit)
			lines = append(lines, mainline(id, parent, 9))
			for file := range 5 + 1100*(push%2)*(commit/3) {
				path := fmt.Sprintf("f%04d", file)
				lines = append(lines, added(path, "secret"+strings.Repeat(id+path, file%2)))
				want = append(want, id+" "+path+" +1")
			}
			parent = id
		}
		w.pushBranch(parent, true)
		w.pushHistory(base, lines...)
	}
	for _, limits := range [][]int{{1, 2, 7, 13, 300}, {1000}} {
		var got []api.Event
		for page, i := (&api.Events{More: true}), 0; page.More; i++ {
			limit := limits[i%len(limits)]
			page = watch.page(api.EventsRequest{Cursor: page.Cursor, Limit: limit})
			require.Len(w, page.Events, min(limit, len(want)-len(got)))
			got = append(got, page.Events...)
		}
		require.Equal(w, want, showEvents(got))
		require.Equal(w, want[31:36], showEvents(watch.page(api.EventsRequest{Cursor: got[30].Cursor, Limit: 5}).Events))
	}
	newest := watch.page(api.EventsRequest{Limit: 30, Newest: true})
	require.Equal(w, want[len(want)-30:], showEvents(newest.Events))
	require.True(w, newest.Earlier)
	watch.cursor = newest.Cursor
	watch.hears()
	feed := watch.feed()
	require.Len(w, feed, 50)
	require.Equal(w, "f0004 at p2c6 page", feed[0])
}

func watchOfLargePatches(w *patchWorld) {
	w.beginWithSecret()
	watch := w.watchAs(w.admin, "secret")
	ofLines := func(path string, lines int) api.PushLine {
		return patchLine(path, fmt.Sprintf("@@ -0,0 +1,%d @@\n", lines)+strings.Repeat("+secret "+strings.Repeat(path, 900)+"\n", lines))
	}
	w.commit("c3", ofLines("a", 2500), ofLines("b", 2500), ofLines("c", 5000), api.PushLine{Path: "d", Oversized: true})
	for _, path := range []string{"a", "b", "c"} {
		page := watch.page(api.EventsRequest{Cursor: watch.cursor})
		require.Len(w, page.Events, 1)
		event, isCut := page.Events[0], path == "c"
		require.Equal(w, path, event.Path)
		require.Equal(w, []bool{isCut, isCut, !isCut}, []bool{event.MoreLines, slices.Contains(page.PartialReasons, api.ReasonLines), page.More})
		require.GreaterOrEqual(w, len(event.Lines), 2500)
		require.True(w, !isCut || slices.Contains(page.PartialReasons, api.ReasonOversizedFiles))
		watch.cursor = page.Cursor
	}
	require.Empty(w, watch.hears().PartialReasons)
}

func watchFollowsAccess(w *patchWorld) {
	w.beginWithSecret()
	reader, stranger := w.watchAs(w.reader(), "secret"), w.watchAs(w.clientOf(api.TokenRequest{User: w.owner + "-stranger"}), "secret")
	w.set(api.RepoPatch{Public: new(true)})
	w.commit("c3", added("a", "secret"))
	stranger.hears()
	require.Empty(w, stranger.feed())
	require.Len(w, reader.feed(), 1)

	w.set(api.RepoPatch{Readers: &[]string{}})
	require.Empty(w, reader.page(api.EventsRequest{}).Events)
	require.Empty(w, reader.feed())
	w.set(api.RepoPatch{History: new(api.HistoryPublic)})
	reader.hears("c3 a +1")

	_, err := stranger.calls.Events(w.Context(), reader.ID, api.EventsRequest{})
	require.True(w, api.HasCode(err, api.CodeNotFound), err)
	require.True(w, api.HasCode(stranger.calls.Delete(w.Context(), reader.ID), api.CodeNotFound))
	require.True(w, api.HasCode(w.admin.Watches().Delete(w.Context(), reader.ID), api.CodeNotFound))
	_, err = stranger.calls.Events(w.Context(), stranger.ID, api.EventsRequest{Cursor: reader.cursor})
	require.True(w, api.HasCode(err, api.CodeInvalidRequest), err)
	listed, err := reader.calls.List(w.Context())
	require.NoError(w, err)
	require.Equal(w, []api.Watch{*reader.Watch}, listed)
}

func purgeReachesWatches(w *patchWorld) {
	w.beginWithSecret()
	watch := w.watchAs(w.admin, "secret")
	w.commit("c3", added("kept", "secret"))
	w.commit("c4", added("purged", "secret"))
	watch.hears("c3 kept +1", "c4 purged +1")

	w.pushBranch("c5", false)
	page := watch.page(api.EventsRequest{})
	require.Empty(w, page.Events)
	require.Equal(w, [][]string{{api.ReasonHistory}, {w.repo}}, [][]string{page.PartialReasons, page.Withheld})
	require.Empty(w, watch.feed())
	watch.hears()

	w.pushHistory("c3", mainline("c5", "c3", 9), added("new", "secret"))
	require.Empty(w, watch.hears("c5 new +1").PartialReasons)
	require.Equal(w, []string{"c3 kept +1", "c5 new +1"}, showEvents(watch.page(api.EventsRequest{}).Events))
	require.Equal(w, []string{"new at c5 page", "kept at c3 page"}, watch.feed())
}

// Another history goes on while the first is imported in parts, and again while a rewrite withholds it.
func watchWaitsForImport(w *patchWorld) {
	other := &patchWorld{T: w.T, cluster: w.cluster, owner: w.owner, repo: w.owner + "/other", admin: w.admin}
	other.beginWithSecret()
	watch := w.watchAs(w.admin, "secret")
	w.begin("i3")
	part := w.historyHeader("")
	part.Unfinished = true
	_, err := w.send(part, mainline("i1", "", 1), added("a", "secret"), added("b", "secret 2"), mainline("i2", "i1", 1), added("c", "secret"))
	require.NoError(w, err)
	other.commit("o1", added("a", "secret"), added("b", "secret"))
	first := watch.page(api.EventsRequest{Limit: 1})
	require.Equal(w, [][]string{{"o1 a +1"}, {w.repo}}, [][]string{showEvents(first.Events), first.Withheld})
	watch.cursor = first.Cursor

	w.pushHistory("i2", mainline("i3", "i2", 1), added("d", "secret"))
	want := []string{"i1 a +1", "i1 b +1", "i2 c +1", "o1 b +1", "i3 d +1"}
	require.Equal(w, want[2:], showEvents(watch.page(api.EventsRequest{Cursor: watch.cursor, Limit: 3, Newest: true}).Events))
	for i, event := range watch.page(api.EventsRequest{Cursor: watch.cursor}).Events {
		require.ElementsMatch(w, want[i+1:], showEvents(watch.page(api.EventsRequest{Cursor: event.Cursor}).Events))
	}
	second := watch.page(api.EventsRequest{Cursor: watch.cursor, Limit: 1})
	require.Equal(w, want[:1], showEvents(second.Events))
	watch.cursor = second.Cursor

	w.pushBranch("i4", false)
	watch.hears("o1 b +1")
	watch.hears()
	w.pushHistory("i2", mainline("i4", "i2", 1))
	watch.hears("i1 b +1", "i2 c +1")
	watch.hears()
}

func feedEnds(w *patchWorld) {
	newToken := func() string {
		token, err := w.admin.CreateToken(w.Context(), api.TokenRequest{User: w.owner, TTLSeconds: 200 * 24 * 3600})
		require.NoError(w, err)
		return token.Token
	}
	first, second, ofBrowser := newToken(), newToken(), newToken()
	deleted, byFirst, bySecond := w.watchAs(w.clientWith(first), "a"), w.watchAs(w.clientWith(first), "b"), w.watchAs(w.clientWith(second), "c")
	require.Equal(w, 200*24*time.Hour, byFirst.FeedExpires.Sub(byFirst.Created).Round(24*time.Hour))

	jar, err := cookiejar.New(nil)
	require.NoError(w, err)
	browser, sessionURL := &http.Client{Jar: jar}, w.cluster.URL+"/api/v1/session"
	_, signedIn, _ := w.fetch(browser, http.MethodPost, sessionURL, `{"token": "`+ofBrowser+`"}`)
	_, _, made := w.fetch(browser, http.MethodPost, w.cluster.URL+"/api/v1/watches?session="+signedIn.Get("Spur-Session"), `{"query": "d org:`+w.owner+`"}`)
	var bySession api.Watch
	require.NoError(w, json.Unmarshal([]byte(made), &bySession))
	require.Equal(w, 90*24*time.Hour, bySession.FeedExpires.Sub(bySession.Created).Round(24*time.Hour))
	w.fetch(browser, http.MethodDelete, sessionURL, "")

	live := []string{deleted.Feed, byFirst.Feed, bySession.Feed, bySecond.Feed}
	_, key, _ := strings.Cut(deleted.Feed, "?")
	for _, wrong := range []string{strings.Replace(deleted.Feed, deleted.ID, byFirst.ID, 1), strings.TrimSuffix(deleted.Feed, key)} {
		require.Equal(w, http.StatusNotFound, w.statusOfFeed(wrong))
	}
	for ended, end := range []func() error{
		func() error { return deleted.calls.Delete(w.Context(), deleted.ID) },
		func() error { return w.admin.RevokeTokens(w.Context(), api.RevokeRequest{Token: first}) },
		func() error { return w.admin.RevokeTokens(w.Context(), api.RevokeRequest{Token: ofBrowser}) },
		func() error { return w.admin.RevokeTokens(w.Context(), api.RevokeRequest{User: w.owner}) },
	} {
		for _, feed := range live[ended:] {
			require.Equal(w, http.StatusOK, w.statusOfFeed(feed), ended)
		}
		require.NoError(w, end())
		require.Equal(w, http.StatusNotFound, w.statusOfFeed(live[ended]), ended)
	}

	_, err = byFirst.calls.Events(w.Context(), byFirst.ID, api.EventsRequest{})
	require.True(w, api.HasCode(err, api.CodeUnauthenticated), err)
	byFirst.calls = w.clientWith(newToken()).Watches()
	byFirst.hears()
	listed, err := byFirst.calls.List(w.Context())
	require.NoError(w, err)
	require.Len(w, listed, 3)
	require.False(w, slices.ContainsFunc(listed, func(watch api.Watch) bool { return watch.Feed != "" }))
}

func badWatchesAreRefused(w *patchWorld) {
	user := w.clientOf(api.TokenRequest{User: w.owner})
	refuses := func(c *client.Client, query, code string) {
		w.Helper()
		_, err := c.Watches().Add(w.Context(), query)
		require.True(w, api.HasCode(err, code), "%.50s: %v", query, err)
	}
	for _, query := range []string{"", " ", "a OR", "NOT", "/(/", "symbol:a", "a ref:v1", `/a\nb/`, "a rev:at.time(2020-01-01)", strings.Repeat("a", 8190)} {
		refuses(user, query, api.CodeInvalidQuery)
	}
	refuses(w.clientWith(""), "a", api.CodeUnauthenticated)
	refuses(w.clientOf(api.TokenRequest{User: w.owner, Push: []string{w.owner}}), "a", api.CodeForbidden)

	watch := w.watchAs(user, "AKIA[0-9A-Z]{16}")
	require.Contains(w, watch.Suggestion, "/AKIA[0-9A-Z]{16}/")
	for _, req := range []api.EventsRequest{{Limit: 1001}, {Limit: -1}, {Cursor: "nonsense"}, {Cursor: watch.hears().Cursor[1:]}} {
		_, err := watch.calls.Events(w.Context(), watch.ID, req)
		require.True(w, api.HasCode(err, api.CodeInvalidRequest), err)
	}
	for range 99 {
		w.watchAs(user, "a")
	}
	refuses(user, "a", api.CodeTooLarge)
	require.NoError(w, watch.calls.Delete(w.Context(), watch.ID))
	w.watchAs(user, "a")
}
