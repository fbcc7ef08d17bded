//go:build integration

package web_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func listsAreOfTheFilesCommit(b *tab, c *harness.Cluster) {
	shown := contract.File{Path: "a.txt", Content: "beside\n"}
	push(b.t, c, "moving/beside", "old", public, shown, contract.File{Path: "lib/gone.txt"})
	b.open("/file?repo=moving/beside&path=a.txt")
	b.expectTexts(".file code", "beside")
	b.expectTexts("details > summary[title]", "lib")
	push(b.t, c, "moving/beside", "new", public, shown, contract.File{Path: "lib/added.txt"})
	b.expireSnapshotsLike(b.eval("history.state.snapshot.replace(/-\\w+$/, '')"))

	b.click(`summary[title="lib"]`)
	b.expectTexts("details .notice strong", "The repository has a newer commit")
	b.expectCount(`a[title="added.txt"]`, 0)
	b.shortcut("t")
	b.press("added")
	b.expectTexts("#finder .notice strong", "The repository has a newer commit")
	b.expectCount("#finder li", 0)
}

func olderViewsSaySo(b *tab, c *harness.Cluster) {
	push(b.t, c, "moving/purged", "old", public, series(1, 40, "f#.txt", "unpurged #\n")...)
	b.throughProxy(func(response *http.Response) error {
		if !isCall(response, http.MethodPost, "search") {
			return nil
		}
		var page api.SearchResponse
		if err := json.NewDecoder(response.Body).Decode(&page); err != nil {
			return err
		}
		if page.Cursor == "" { // The server tells of a newer push only after ten seconds.
			page.Lag = api.Lag{Repos: 1, Newer: 1, Behind: []api.Behind{{Repo: "moving/purged", Newer: true}}}
		}
		return replaceJSON(response, page)
	})
	b.open(search("unpurged"))
	b.expectCount(".result", 30)
	push(b.t, c, "moving/purged", "new", public, contract.File{Path: "f01.txt", Content: "clean\n"})
	b.click("footer button")
	b.expectTexts(".notice strong", "Newer results exist")

	b.click(`.result .path[href*="f01.txt"]`)
	b.expectTexts(".file code", "unpurged 01")
	b.expectTexts(".notice strong", "This is an older commit")
	b.click(".notice a")
	b.expectTexts(".file code", "clean")
	b.expectCount(".notice", 0)
}

func allReposOfACountAreListed(b *tab, c *harness.Cluster) {
	const repos = 23
	for i := range repos {
		push(b.t, c, fmt.Sprint("counted/r", i), "c1", public, contract.File{Path: "a", Content: strings.Repeat("manifold\n", i+1)})
	}
	b.open(search("manifold"))
	b.click(".count-lines")
	b.expectTexts(".export td button", "3 others")
	b.click(".export td button")
	b.expectCount(".export td:first-child", repos)
}
