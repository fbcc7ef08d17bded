//go:build integration

package api_test

import (
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/knownbug"
)

// sibling returns another repository of the same owner.
func (w *patchWorld) sibling(name string) *patchWorld {
	return &patchWorld{T: w.T, cluster: w.cluster, owner: w.owner, repo: w.owner + "/" + name, admin: w.admin}
}

func (w *patchWorld) pushPart(base string, lines ...api.PushLine) {
	w.Helper()
	header := w.historyHeader(base)
	header.Unfinished = true
	_, err := w.send(header, lines...)
	require.NoError(w, err)
}

// all returns every event since the watch was made.
func (w *watcher) all() []api.Event { return w.page(api.EventsRequest{}).Events }

func idsOf(events []api.Event) (ids []string) {
	for _, event := range events {
		ids = append(ids, event.ID)
	}
	return ids
}

func patchArrivesOnce(w *patchWorld) {
	w.beginWithSecret()
	prompt, late := w.watchAs(w.admin, "secret"), w.watchAs(w.admin, "secret")
	w.commit("c3", added("a", "secret"), added("b", "secret"))
	ids := idsOf(prompt.hears("c3 a +1", "c3 b +1").Events)

	// A pull makes side commits of the mainline. A new commit that makes the same change is new.
	w.pushBranch("merge", true)
	w.pushHistory("c1", mainline("p2", "c1", 2), added("a", "secret"),
		side("c2", 2), added("key.env", "secret"), side("c3", 9), added("a", "secret"), added("b", "secret"), mainline("merge", "p2", 9))
	ids = append(ids, idsOf(prompt.hears("p2 a +1").Events)...)
	require.Equal(w, ids, idsOf(late.all()))

	// A rewrite gives every commit another id, moves a line, purges one patch and doubles another.
	w.pushBranch("d3", false)
	w.pushHistory("", mainline("d1", "", 1), added("key.env", "secret"), patchLine("a", "@@ -4,0 +5 @@\n+secret\n"), mainline("d2", "d1", 2), added("a", "secret"),
		mainline("d3", "d2", 3), added("a", "secret"))
	prompt.hears("d3 a +1")
	require.ElementsMatch(w, []string{"d1 a +5", "d2 a +1", "d3 a +1"}, showEvents(late.all()))
	require.Subset(w, idsOf(late.all()), []string{ids[0], ids[2]})

	require.NotContains(w, decodedCursors(w, late.all()), "c3", "a host may serve a purged commit by its id")

	// A stale clone merges the purged commit back.
	w.pushBranch("d4", true)
	w.pushHistory("d3", side("c3", 9), added("b", "secret"), mainline("d4", "d3", 9))
	require.NotContains(w, ids, prompt.hears("c3 b +1").Events[0].ID)
}

// decodedCursors leaves out what may have any letters: the ids of the watch and of the cluster, checksums and hashes.
func decodedCursors(w *patchWorld, events []api.Event) (keys string) {
	for _, event := range events {
		raw, err := base64.RawURLEncoding.DecodeString(event.Cursor)
		require.NoError(w, err)
		cursor := &wire.WatchCursor{}
		require.NoError(w, cursor.UnmarshalVT(raw[:len(raw)-crc32.Size]))
		keys += regexp.MustCompile(`~\w+`).ReplaceAllString(string(cursor.Read.After.Key), "")
	}
	return keys
}

// The fork has sent the patch, so this history's pushes only name it.
func rebaseRepeatsNoNamedPatch(w *patchWorld) {
	before, after := "@@ -0,0 +1 @@\n+secret\n", "@@ -1,0 +2 @@\n+secret\n"
	fork := w.sibling("fork")
	fork.begin("c1")
	fork.pushHistory("", mainline("c1", "", 1), patchLine("a", before), patchLine("b", after))
	named := func(text string) api.PushLine {
		id, err := blob.Hash([]byte(text))
		require.NoError(w, err)
		return api.PushLine{Path: "a", Blob: id.String()}
	}
	watch := w.watchAs(w.admin, "secret")
	w.begin("c1")
	w.pushHistory("", mainline("c1", "", 1), named(before))
	watch.hears("c1 a +1")
	w.pushBranch("d1", false)
	w.pushHistory("", mainline("d1", "", 1), named(after))
	watch.hears()
}

func pullIsNoNewsToAnyQuery(w *patchWorld) {
	w.beginWithSecret()
	watches := []*watcher{w.watchAs(w.admin, "secret NOT example"), w.watchAs(w.admin, "secret is:mainline")}
	w.pushBranch("merge", true)
	w.pushHistory("c1", mainline("p2", "c1", 3), side("c2", 2), added("key.env", "secret"), mainline("merge", "p2", 4), added("key.env", "secret"))
	for _, watch := range watches {
		watch.hears()
	}
}

func patchArrivesOnceInParts(w *patchWorld) {
	w.beginWithSecret()
	prompt, late := w.watchAs(w.admin, "secret"), w.watchAs(w.admin, "secret")
	w.commit("c3", added("third", "secret"))
	w.commit("c4", added("purged", "secret"))
	w.commit("c5", added("fifth", "secret"))
	ids := idsOf(prompt.hears("c3 third +1", "c4 purged +1", "c5 fifth +1").Events)

	// The first part takes the places of patches that only later parts bring back.
	pusher := *w
	pusher.admin = w.clientOf(api.TokenRequest{User: "pusher", Push: []string{w.owner}})
	pusher.pushBranch("d6", false)
	pusher.pushPart("", mainline("c1", "", 1), added("a.go", "start"), mainline("d2", "c1", 2), added("new", "secret"), mainline("d3", "d2", 3))
	prompt.hears()
	pusher.refuses(api.CodeBaseMismatch, pusher.historyHeader("c5"), mainline("d6", "c5", 9))
	pusher.pushPart("d3", mainline("d4", "d3", 4), added("key.env", "secret"))
	pusher.pushHistory("d4", mainline("d5", "d4", 5), added("third", "secret"), mainline("d6", "d5", 6), added("fifth", "secret"))
	prompt.hears("d2 new +1")
	require.Equal(w, []string{"d5 third +1", "d6 fifth +1", "d2 new +1"}, showEvents(late.all()))
	require.Equal(w, []string{ids[0], ids[2]}, idsOf(late.all())[:2])
	w.finds("path:purged")

	pusher.commit("d7", added("purged", "secret"))
	prompt.hears("d7 purged +1")
}

func mergeRepeatsNoEvent(w *patchWorld) {
	w.beginWithSecret()
	plain, ofMainline, ofBoth := w.watchAs(w.admin, "secret"), w.watchAs(w.admin, "secret is:mainline"), w.watchAs(w.admin, "one two")
	since2, since4 := w.watchAs(w.admin, "secret after:2020-01-02"), w.watchAs(w.admin, "secret after:2020-01-04")
	sum := patchLine("b", "@@ -0,0 +1,2 @@\n+secret one\n+secret two\n")
	sum.Merged = true
	w.pushBranch("c3", true)
	w.pushHistory("c2", side("s1", 3), added("a", "secret"), added("b", "secret one"), side("s2", 3), added("b", "secret two"),
		mainline("c3", "c2", 9), added("a", "secret"), sum, added("own", "secret"))
	for _, watch := range []*watcher{plain, since2} {
		page := watch.page(api.EventsRequest{})
		require.ElementsMatch(w, []string{"c3 own +1", "s1 a +1", "s1 b +1", "s2 b +1"}, showEvents(page.Events))
		watch.cursor = page.Cursor
	}
	for _, watch := range []*watcher{ofMainline, since4} {
		watch.hears("c3 a +1", "c3 b +1 +2", "c3 own +1")
	}
	ofBoth.hears("c3 b +1 +2")

	// The merge has resolved a conflict, on a line that only one of the watches matches.
	ofOwn, resolved := w.watchAs(w.admin, "resolved"), patchLine("c", "@@ -3 +3,2 @@\n-resolved\n+secret\n+other\n")
	resolved.Merged, resolved.Except = true, [][2]int32{{-3, -3}, {4, 4}}
	w.pushBranch("c4", true)
	w.pushHistory("c3", side("s3", 9), added("c", "secret"), mainline("c4", "c3", 9), resolved)
	plain.hears("s3 c +1")
	ofOwn.hears("c4 c -3")
}

func watchMadeDuringImport(w *patchWorld) {
	w.beginWithSecret()
	w.pushBranch("c5", true)
	w.pushPart("c2", mainline("c3", "c2", 3), added("first", "secret"))
	w.pushPart("c3", mainline("c4", "c3", 4), added("second", "secret"))
	watch := w.watchAs(w.admin, "secret")
	w.sibling("other").beginWithSecret()
	watch.hears("c2 key.env +1")
	w.pushHistory("c4", mainline("c5", "c4", 5), added("third", "secret"))
	watch.hears("c3 first +1", "c4 second +1", "c5 third +1")
	require.Equal(w, []string{"third at c5 page", "second at c4 page", "first at c3 page"}, watch.feed()[:3])
	w.watchAs(w.admin, "secret").hears()
}

func watchOutlastsBlankBranch(w *patchWorld) {
	w.beginWithSecret()
	watch := w.watchAs(w.admin, "secret")
	w.commit("c3", added("a", "secret"))
	_, err := w.send(api.PushHeader{Repo: w.repo, Commit: api.NoCommit, Full: true})
	require.NoError(w, err)
	watch.hears()
	w.pushBranch("c3", false)
	w.pushHistory("c3")
	watch.hears("c3 a +1")
}

// More histories are withheld than an answer names, and each has a patch that is unread.
func watchOfManyWithheld(w *patchWorld) {
	watch := w.watchAs(w.admin, "secret")
	each := func(do func(*patchWorld)) {
		for i := range api.MaxWithheld + 1 {
			other := w.sibling(fmt.Sprint(i))
			other.head = "c2"
			do(other)
		}
	}
	each(func(other *patchWorld) {
		_, err := other.send(api.PushHeader{Repo: other.repo, Commit: "c2", Full: true, Settings: &api.FirstSettings{History: api.HistoryReaders}})
		require.NoError(w, err)
		other.pushPart("", mainline("c1", "", 1), added("a", "secret"))
	})
	watch.hears()
	each(func(other *patchWorld) { other.pushHistory("c1", mainline("c2", "c1", 2)) })
	require.Len(w, watch.page(api.EventsRequest{Cursor: watch.cursor, Limit: api.MaxEvents}).Events, api.MaxWithheld+1)
}

func feedHasAllByArrival(w *patchWorld) {
	w.beginWithSecret()
	watch := w.watchAs(w.admin, "secret")
	const lines = 12_000
	list := fmt.Sprintf("@@ -0,0 +1,%d @@\n", lines) + strings.Repeat("+secret\n", lines)
	w.commit("c3", added("a", "secret"))
	w.commit("c4", patchLine("b", list), patchLine("c", list), patchLine("d", list))
	require.Len(w, watch.feed(), 4)

	var atom struct {
		Updated time.Time   `xml:"updated"`
		Entries []time.Time `xml:"entry>updated"`
	}
	_, _, text := w.fetch(http.DefaultClient, http.MethodGet, watch.Feed, "")
	require.NoError(w, xml.Unmarshal([]byte(text), &atom))
	require.Equal(w, atom.Entries[0], atom.Updated)
	for i, earlier := range append(atom.Entries[1:], watch.Created) {
		require.True(w, earlier.Before(atom.Entries[i]), text)
	}
}

func slowerPusherCutsNothing(w *patchWorld) {
	w.begin("c2")
	read := w.info(w.admin).HistoryChain
	w.pushHistory("", mainline("c1", "", 1), mainline("c2", "c1", 2), added("key.env", "secret"))
	for _, chain := range []*string{read, nil} {
		header := w.historyHeader("")
		header.Unfinished, header.Chain = true, chain
		w.refuses(api.CodeBaseMismatch, header, mainline("c1", "", 1))
	}
	w.finds("secret", "c2 key.env +1")
}

// The first push is from a client of release 0.7, with no dates for side commits, and no side merges. What it left out is news.
func oldHistoryIsPutRight(w *patchWorld) {
	w.begin("c2")
	watch := w.watchAs(w.admin, "secret")
	w.pushHistory("", mainline("c1", "", 1), api.PushLine{Commit: "s1", Side: true}, added("a", "secret"), mainline("c2", "c1", 9))
	ids := idsOf(watch.hears("s1 a +1").Events)
	require.Equal(w, api.UncheckedChain, *w.info(w.admin).HistoryChain)

	w.pushHistory("", mainline("c1", "", 1), side("s1", 2), added("a", "secret"), side("s2", 3), added("b", "secret"), mainline("c2", "c1", 9))
	require.NotEqual(w, api.UncheckedChain, *w.info(w.admin).HistoryChain)
	w.finds("secret before:2020-01-04", "s2 b +1", "s1 a +1")
	watch.hears("s2 b +1")
	require.Equal(w, ids, idsOf(watch.all())[:1])
}

func answersCountReposWithoutHistory(w *patchWorld) {
	w.beginWithSecret()
	reader, readers := w.reader(), []string{"user:" + w.owner}
	for name, settings := range map[string]api.RepoSettings{
		"off": {Readers: readers, Topics: []string{"old"}}, "hidden": {}, "closed": {Public: true, History: api.HistoryReaders},
	} {
		require.NoError(w, w.admin.PutRepo(w.Context(), w.owner+"/"+name, settings))
	}
	counts := func(c *client.Client, scope string, with, without int) {
		w.Helper()
		want, query := api.HistoryScope{WithHistory: &with, WithoutHistory: &without}, "secret org:"+w.owner+" "+strings.ReplaceAll(scope, "~", w.owner)
		page, err := c.Search(w.Context(), api.SearchRequest{Query: query + " type:diff", TimeoutMS: longest})
		require.NoError(w, err)
		past, err := c.Search(w.Context(), api.SearchRequest{Query: query + " rev:at.time(2021-01-01)", TimeoutMS: longest})
		require.NoError(w, err)
		trend, err := c.Count(w.Context(), api.CountRequest{Query: query, By: api.ByMonth, TimeoutMS: longest})
		require.NoError(w, err)
		done, err := c.Export(w.Context(), query+" type:diff", func(*api.ExportFile) error { return nil })
		require.NoError(w, err)
		for _, got := range []api.HistoryScope{page.HistoryScope, past.HistoryScope, trend.HistoryScope, done.HistoryScope} {
			require.Equal(w, want, got, scope)
		}
	}
	counts(w.admin, "", 2, 2)
	counts(reader, "", 1, 2)
	counts(w.clientWith(""), "", 0, 1)
	counts(reader, "repo:~/r", 1, 0)
	counts(reader, "-repo:~/off", 1, 1)
	counts(reader, "(repo:~/off OR repo:~/hidden)", 0, 1)
	counts(reader, "topic:old", 0, 1)
	counts(reader, "-org:~", 0, 0)
	require.Equal(w, 2, w.watchAs(reader, "secret").hears().Unsearched())
	require.NotContains(w, w.searchAs(reader, "absent repo:"+w.repo).Hint, "--history")
	require.Contains(w, w.searchAs(reader, "absent").Hint, "--history")

	w.set(api.RepoPatch{History: new(api.HistoryOff)})
	require.NoError(w, w.admin.DeleteRepo(w.Context(), w.owner+"/off"))
	counts(reader, "", 0, 2)
}

func negatedRepoTellsNoCommit(w *patchWorld) {
	w.beginWithSecret()
	w.pushBranch("d2", false)
	require.Empty(w, w.searchAs(w.admin, "secret -repo:"+w.repo).Commits[w.repo])
}

func cursorRepeatsNoSharedPatch(w *patchWorld) {
	w.begin("c2")
	w.pushHistory("", mainline("c1", "", 1), added("a", "needle shared"), mainline("c2", "c1", 2), added("b", "needle own"))
	newer := w.sibling("newer")
	newer.begin("n1")
	newer.pushHistory("", mainline("n1", "", 3), added("a", "needle shared"))
	request := api.SearchRequest{Query: "type:diff needle org:" + w.owner, Limit: 1, TimeoutMS: longest}
	first, err := w.admin.Search(w.Context(), request)
	require.NoError(w, err)
	require.Len(w, first.Results[0].Locations, 2)

	newer.pushBranch("rewritten", false)
	request.Cursor, request.Limit = first.Cursor, 10
	rest, err := w.admin.Search(w.Context(), request)
	require.NoError(w, err)
	require.Len(w, rest.Results, 1)
	require.Equal(w, "b", rest.Results[0].Locations[0].Path)
}

func TestAFeedHasAnImportsFirstPartThoughManyEventsCameMeanwhile(t *testing.T) {
	knownbug.Expect(t, "a feed takes its newest events by the epochs of an import's parts", "the import's event is not in the feed")
	cluster := harness.Up(t, "--shards=1", "--nodes=1", "--replicas=1")
	w := &patchWorld{T: t, cluster: cluster, owner: "o", repo: "o/r"}
	w.admin = w.clientWith(cluster.AdminToken)
	other, watch := w.sibling("other"), w.watchAs(w.admin, "secret")
	other.beginWithSecret()
	w.begin("c2")
	w.pushPart("", mainline("c1", "", 1), added("first", "secret"))
	var many []api.PushLine
	for i := range 50 {
		many = append(many, added(fmt.Sprint(i), "secret"))
	}
	other.commit("c3", many...)
	w.pushHistory("c1", mainline("c2", "c1", 2))
	require.Contains(t, watch.feed(), "first at c1 page", "the import's event is not in the feed")
}
