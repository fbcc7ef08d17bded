//go:build integration

package web_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

const (
	server = "package main\n\n// 世界 😀 greeting\nfunc serve() error {\n\treturn parseError(\"greeting\")\n}\n"
	markup = `<img src=x onerror="document.title='taken'"></script>`
)

func push(t *testing.T, c *harness.Cluster, repo, commit string, settings contract.Settings, files ...contract.File) {
	require.NoError(t, c.Admin.PutRepo(t.Context(), repo, settings))
	_, err := c.Admin.Push(t.Context(), contract.Push{Repo: repo, Commit: commit, Full: true, Wait: true, Files: files})
	require.NoError(t, err)
}

func fill(t *testing.T, c *harness.Cluster) {
	push(t, c, "acme/api", "c1", contract.Settings{Public: true, Stars: 5000},
		contract.File{Path: "cmd/server.go", Content: server},
		contract.File{Path: "tools/greet.py", Content: "def greeting():\n    pass\n"},
		contract.File{Path: "long.txt", Content: strings.Repeat("filler\n", 7000) + strings.Repeat("echo\n", 25)},
		contract.File{Path: "logo.bin", Content: "\x00"},
		contract.File{Path: markup + ".html", Content: markup + " hostile \u202Eevil\n"},
		contract.File{Path: "d\xE9r/r\xE9s.txt", Content: "latin caf\xE9\n"})
	push(t, c, "acme/copy", "c1", public, contract.File{Path: "old/server.go", Content: server})
	push(t, c, "acme/secret", "c1", contract.Settings{Readers: []string{"user:ada"}}, contract.File{Path: "key.txt", Content: "classified\n"})
	push(t, c, "acme/odd", "c1", public,
		contract.File{Path: "two.c", Content: "return  0;\n"},
		contract.File{Path: "one.c", Content: "return 0;\n"},
		contract.File{Path: "pkg/mounts.go", Content: "open(`/proc`)\n"},
		contract.File{Path: "wide.txt", Content: strings.Repeat("é", 9000) + "faraway" + strings.Repeat("y", 9000) + "\n"},
		contract.File{Path: "latest", Symlink: true})
	var many []contract.File
	for i := range 45 {
		many = append(many,
			contract.File{Path: fmt.Sprintf("n%d.c", i), Content: fmt.Sprintf("int numbered = %d;\n", i)},
			contract.File{Path: fmt.Sprintf("same%d.c", i), Content: "int identical;\n"})
	}
	push(t, c, "acme/many", "c1", public, many...)
}

func search(query string) string { return "/?q=" + url.QueryEscape(query) }

func TestPage(t *testing.T) {
	chromium(t)
	c := harness.Up(t, "--shards", "4", "--nodes", "2", "--replicas", "1")
	fill(t, c)
	for name, test := range map[string]func(*tab, *harness.Cluster){
		"search, filter and go back": searchAndFilter,
		"more on demand":             moreOnDemand,
		"files and folders":          filesAndFolders,
		"keyboard":                   keyboard,
		"text stays text":            textStaysText,
		"refusals":                   refusals,
		"sign in":                    signIn,
		"dark mode and a phone":      darkAndNarrow,
		"lag and an old link":        lagAndOldLink,

		"history":                          historyOfChanges,
		"trend and past dates":             trendAndPastDates,
		"watches":                          watchesOnThePage,
		"dates and blame":                  datesAndBlame,
		"links and repositories":           linksAndRepositories,
		"a double click acts once":         doubleClicks,
		"totals come back":                 totalsComeBack,
		"lines are counted":                linesAreCounted,
		"a sure suggestion":                sureSuggestion,
		"a message shows its own line":     messageShowsItsLine,
		"a broad query waits":              broadQueryWaits,
		"the box follows the repository":   boxFollowsRepository,
		"other choices stay":               otherChoicesStay,
		"an old link marks nothing else":   oldLinkMarksNothing,
		"a reload returns to opened lines": reloadReturnsToLines,
		"totals and CSV":                   totalsAndCSV,

		"a sign-out in another tab is shown":         signOutElsewhere,
		"a sign-out leaves no private name":          signOutLeavesNoName,
		"Back to a kept page shows no query":         backToAKeptPageShowsNoQuery,
		"the next user sees no private name":         nextUserSeesNoName,
		"the end of a token is shown":                tokenEnds,
		"an export never changes hands":              exportAfterSignOut,
		"Back shows nothing private once it is out":  backAfterSignOut,
		"a sign-out that fails says so":              signOutFails,
		"an unknown session is not a signed-out one": sessionUnknown,
		"an export that fails saves nothing":         exportFails,
		"a refusal offers the export that it names":  refusalOffersExport,
		"filters leave the rest of a query alone":    filtersKeepTheQuery,
		"a second language means either":             secondFilter,
		"damage, unknown reasons and suggestions":    newReasons,
		"the server's suggestion is a link":          realSuggestion,
		"a slow server gets a message":               slowServer,
		"the reader keeps their place":               placeIsKept,
		"j and k keep their place":                   keysKeepTheirPlace,
		"lines are chosen without a mouse":           choosingLines,
		"a click leads to the match":                 clickLeadsToMatch,
		"names of many parts":                        longNames,
		"line numbers are legible":                   legibleNumbers,
		"a phone keeps its bearings":                 phoneBearings,

		"more places are of the same commit":  placesAreOfOneCommit,
		"lists are of the file's commit":      listsAreOfTheFilesCommit,
		"older views say so":                  olderViewsSaySo,
		"a count lists all its repositories":  allReposOfACountAreListed,
		"Back offers newer results":           backOffersNewerResults,
		"numbers are of the list's commit":    numbersAreOfTheList,
		"a suggestion is of the same commit":  suggestionIsOfOneCommit,
		"numbers stay with their query":       numbersStayWithTheirQuery,
		"Raw is the text shown":               rawIsTheTextShown,
		"more lines of a file of any name":    linesOfAnyName,
		"filters find what they say":          filtersFindWhatTheySay,
		"a sign-out ends an export":           signOutEndsExport,
		"a revocation ends an export":         revocationEndsExport,
		"a token ends in every tab":           tokenEndsInEveryTab,
		"Back shows nothing once access ends": backAfterAccessEnds,
		"another port gets no session":        otherPortGetsNoSession,
		"a link signs in once":                linkSignsInOnce,
	} {
		t.Run(name, func(t *testing.T) { test(newTab(t, c.URL), c) })
	}
	t.Run("missing shards", func(t *testing.T) { missingShards(newTab(t, c.URL), c) })
}

func searchAndFilter(b *tab, _ *harness.Cluster) {
	b.open("/")
	b.expectSays(".home", "in the content or the path")
	b.screenshot("home")
	b.press("greeting OR absent(\r")
	b.expectCount(".result", 2)
	b.expectTexts("mark", "greeting", "greeting", "greeting")
	b.expectSays(".t-keyword", "return")
	b.expectSays(".also summary", "Also in 1 other place")
	b.click(".also summary")
	b.expectTexts(".also li", "acme/copyold/server.go")
	b.screenshot("results")

	b.click(`.filters a[title="lang:Python"]`)
	b.expectTexts(".result h2 .path", "tools/greet.py")
	b.expect("q.value", "( greeting OR absent( ) lang:Python")
	b.reload()
	b.expectTexts(".result h2 .path", "tools/greet.py")
	b.eval("history.back()")
	b.expectCount(".result", 2)
	b.expect("q.value", "greeting OR absent(")

	b.typeInto(`[data-filter="repo"] input`, "acme/copy\r")
	b.expectTexts(".result h2 .path", "old/server.go")
	b.click(".chip")
	b.expectCount(".result", 2)
	b.click(`.filters a[title="path:/tools/**"]`)
	b.expectTexts(".result h2 .path", "tools/greet.py")

	b.open(search("GREETING"))
	b.expectCount(".result", 2)
	b.click("#case")
	b.expectTexts(".empty h2", "No matches")
}

func moreOnDemand(b *tab, _ *harness.Cluster) {
	b.open(search("numbered"))
	b.expectCount(".result", 30)
	b.expectCount(".notice", 0) // a full page is no fault
	b.click("footer button")
	b.expectCount(".result", 45)
	b.expectTexts("footer", "That's every file.")

	b.click(".result:last-child .stop")
	b.expectCount(".file", 1)
	b.eval("history.back()")
	b.expectCount(".result", 45)
	b.expect("scrollY > 0", "true")

	b.allowDownloads()
	b.click("a[download]")
	b.expectSays(".export", "lists 45 files")
	export := b.downloaded("spur-export.jsonl")
	require.Equal(b.t, 46, strings.Count(export, "\n"))
	require.Contains(b.t, export, `"done":true`)

	b.open(search("echo"))
	b.click(".result button.more")
	b.expectCount(".hit", 25)

	b.open(search("identical"))
	b.click(".also summary")
	b.click(".also button")
	b.expectCount(".also[open] li", 44)
}

func filesAndFolders(b *tab, _ *harness.Cluster) {
	b.open(search("parseError"))
	b.click(".result .stop")
	b.expectTexts(".selected code", "\treturn parseError(\"greeting\")")
	b.expectTexts(".commit", "c1")
	b.click(`[data-line="3"] .number`)
	b.expect("location.hash", "#L3")
	b.eval(`location.hash = "#L4-L6"`)
	b.expectTexts(".selected .number", "4", "5", "6")
	b.expectSays(".t-keyword", "func")
	b.screenshot("file")

	// An epoch that the log hasn't reached gets the same refusal as one that has expired.
	raw := regexp.MustCompile(`(snapshot=\w+-)\d+`).ReplaceAllString(b.eval(`document.querySelector(".file > header > a").href`), "${1}99999999")
	require.Equal(b.t, server, b.eval(fmt.Sprintf("fetch(%q).then((r) => r.text())", raw)))
	require.Equal(b.t, "410", b.eval(fmt.Sprintf("fetch(%q).then((r) => r.status)", strings.Replace(raw, "&or_latest=true", "", 1))))

	b.click(".crumbs a")
	b.expectTexts(".tree .folder", strings.TrimSuffix(markup, "/script>"), "cmd", "d\uFFFDr", "tools")
	b.screenshot("folder")
	b.click(".tree li:nth-child(3) a")
	b.expectTexts(".tree a", "r\uFFFDs.txt")
	b.click(".tree a")
	b.expectTexts(".line code", "latin caf\uFFFD")
	b.expectSays(".file .tag", "not UTF-8")

	b.open("/file?repo=acme/api&path=long.txt#L7001")
	b.expectTexts(".selected code", "echo")
	b.click("a.more")
	b.expectInSight(`[data-line="5000"] .number`)
	b.expectCount(".selected", 0)

	b.open("/file?repo=acme/api&path=logo.bin")
	b.expectSays(".notice", "binary")
}

func keyboard(b *tab, _ *harness.Cluster) {
	b.open(search("numbered"))
	b.expectCount(".result", 30)
	b.press("?")
	b.expectCount("#help:popover-open", 1)
	b.screenshot("help")
	b.press("?jjjk")
	second := b.eval(`document.querySelectorAll(".stop")[1].textContent`)
	b.press("\r")
	b.expectTexts(".crumbs b", second)
	b.shortcut("/")
	b.press("parseError\r")
	b.expectTexts("mark", "parseError")
}

func textStaysText(b *tab, _ *harness.Cluster) {
	b.open(search("hostile"))
	b.expectTexts(".result h2 .path", markup+".html")
	b.expectTexts(".line code", markup+" hostile ‹U+202E›evil")
	b.click(".result .stop")
	b.expectSays(".file code", markup)
	b.open(search(`lang:"` + strings.ReplaceAll(markup, `"`, "") + `"`))
	b.expectSays(".notice", "<img src=x")
	b.expectCount("main img", 0)
	b.expect("document.title", "Spur")
}

func refusals(b *tab, _ *harness.Cluster) {
	b.open(search(`/\w+Error(/`))
	b.expectSays(".notice.error .hint", `/\w+Error\(/`)
	b.screenshot("refusal")
	b.open(search("repo:acme/api repo:acme/copy"))
	b.expectSays(".notice.info", "use OR")
	b.open("/file?repo=acme/secret&path=key.txt")
	b.expectTexts(".notice strong", "Not found")
	b.open("/status")
	b.expectTexts(".notice a", "Sign in")
}

func signIn(b *tab, c *harness.Cluster) {
	token, err := c.Admin.NewToken(b.t.Context(), "ada", 3600)
	require.NoError(b.t, err)
	b.open(search("classified"))
	b.expectSays(".empty", "Only public repositories were searched")
	b.click("#account a")
	b.typeInto("#token", "wrong\r")
	b.expectCount(".signin .notice.error", 1)
	b.screenshot("signin")
	b.eval(`token.value = ""`)
	b.typeInto("#token", token+"\r")
	b.expectTexts("mark", "classified")
	b.expectTexts(".user", "ada")
	b.expect("document.cookie + Object.keys(localStorage).sort() + sessionStorage.length", "session,signed-in0")
	b.expect(`Object.keys(JSON.parse(localStorage["signed-in"]))`, "name,since")
	require.NotContains(b.t, b.eval("localStorage.session"), token)

	b.click("#account button")
	b.expectLeft()
	b.returnToEntry(b.eval("navigation.currentEntry.index - 1"))
	b.expectLeft()

	b.open("/#token=" + c.AdminToken)
	b.expectTexts(".user", "admin")
	b.expect("location.href", c.URL+"/")
	b.click(`#account a[href="/status"]`)
	b.expectSays(".tiles", "4 of 4")
	b.expectTexts(".state", "up", "up")
	b.expectSays("td:last-child", "leader")
	b.expectSays("h2", "Hosts that must not be stopped")
	b.expectSays("th", "Took") // the slowest queries are listed
	b.screenshot("status")
}

func darkAndNarrow(b *tab, _ *harness.Cluster) {
	const background = "getComputedStyle(document.body).backgroundColor"
	b.open(search("greeting OR hostile"))
	b.expectCount(".result", 3)
	b.expect(background, "rgb(247, 247, 250)")
	b.click("#theme")
	b.do(chromedp.EmulateViewport(360, 740, chromedp.EmulateMobile))
	for path, ready := range map[string]string{
		search("greeting OR hostile"): ".list", "/": ".home", "/file?repo=acme/api&path=cmd/server.go": ".file", "/signin": ".signin",
	} {
		b.open(path)
		b.expectCount(ready, 1)
		b.expect(background, "rgb(17, 17, 24)")
		b.expect("document.documentElement.scrollWidth", "360")
		b.screenshot("phone" + ready)
	}
}

// lagAndOldLink puts a proxy before the gateway, since real lag takes 10 seconds and a real expiry 5 minutes.
func lagAndOldLink(b *tab, c *harness.Cluster) {
	b.throughProxy(degrade)

	push(b.t, c, "acme/moving", "first", contract.Settings{Public: true}, contract.File{Path: "a.txt", Content: "moving one\n"})
	b.open(search("content:moving"))
	b.expectSays(".notice.info", "earlier commit of big/mono (71 s)")
	b.expectSays(".notice.info", "2 files are too large")
	b.expectSays(".notice.warning", "stopped earlySome matches may be missing. Add a literal.")
	b.screenshot("notices")
	link := b.eval(`document.querySelector(".result .stop").getAttribute("href")`)
	push(b.t, c, "acme/moving", "second", contract.Settings{Public: true}, contract.File{Path: "a.txt", Content: "moving two\n"})

	b.open(link)
	b.expectTexts(".file code", "moving two")
	b.expectSays(".notice", "Commit first is no longer indexed")
	b.site = c.URL
	b.open(link)
	b.expectTexts(".file code", "moving one")
	b.expectSays(".notice", "This is an older commit")
	b.expectCount(".notice", 1)
}

func degrade(response *http.Response) error {
	var replacement any
	switch u := response.Request.URL; {
	case u.Query().Has("snapshot") && u.Path == "/api/v1/file":
		response.StatusCode = http.StatusGone
		replacement = api.ErrorResponse{Error: api.Errorf(api.CodeSnapshotExpired, "Search again.", "the snapshot has expired")}
	case u.Path == "/api/v1/search":
		var page api.SearchResponse
		if err := json.NewDecoder(response.Body).Decode(&page); err != nil {
			return err
		}
		page.PartialReasons, page.Hint, page.OversizedFiles = []string{api.ReasonBudget, api.ReasonOversizedFiles}, "Add a literal.", 2
		page.Lag = api.Lag{Repos: 1, MaxSeconds: 71.3, Behind: []api.Behind{{Repo: "big/mono", Seconds: 71.3}}}
		replacement = page
	default:
		return nil
	}
	return replaceJSON(response, replacement)
}

func missingShards(b *tab, c *harness.Cluster) {
	node := c.Processes("shard")[0]
	node.Pause(b.t)
	defer node.Resume(b.t)
	b.open(search("numbered") + "#token=" + c.AdminToken)
	b.expectTexts(".notice.warning strong", "2 of 4 shards didn't answer")
	b.expectTexts("footer", "That's all that could be searched.")

	b.allowDownloads()
	b.click("a[download]")
	b.expectTexts(".export .warning strong", "The export is incomplete", "2 of 4 shards didn't answer")
	require.Contains(b.t, b.downloaded("spur-export-incomplete.jsonl"), `"shards_missing"`)
	b.screenshot("export-incomplete")

	harness.Eventually(b.t, "the status to lack the shards", func(ctx context.Context) error {
		status, err := c.Admin.Status(ctx)
		if err == nil && status.Shards.Serving == status.Shards.Total {
			return errors.New("all are serving")
		}
		return err
	})
	b.open("/status")
	b.expectSays(".tiles b", "at least ")
	b.screenshot("status-down")
}
