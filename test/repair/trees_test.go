//go:build linux && stress

package repair

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestWhoeverMeetsABadTreeHasItRebuilt(t *testing.T) {
	c := start(t, 1, 2)
	ctx := t.Context()
	w := world{"o/good": files("good", 3)}
	c.pushFull("o/good", "1", w["o/good"])
	c.flip(c.made("tree", func() {
		for _, name := range []string{"verified", "viewed", "changed", "replaced"} {
			w["o/"+name] = files(name, 3)
			c.pushFull("o/"+name, "1", w["o/"+name])
		}
		body := `{"repo": "o/changed", "commit": "2", "base": "1", "files": 2}
{"path": "marked.txt", "content": "needle marked", "attributes": {"vendored": true}}
{"path": "huge.bin", "oversized": true}
`
		_, err := c.admin.Do(ctx, http.MethodPost, "/api/v1/push?wait=true", strings.NewReader(body), nil)
		require.NoError(t, err)
	})...)
	c.restart(harness.Gateway)
	c.AwaitHealthy()

	w["o/replaced"] = files("replacement", 3)
	c.pushFull("o/replaced", "2", w["o/replaced"])

	text, err := c.admin.File(ctx, "o/viewed", w["o/viewed"][0].Path, "")
	require.NoError(t, err)
	require.Equal(t, w["o/viewed"][0].Content, text)

	// A removal works only if the rebuilt tree has the file exactly as it was pushed.
	removals := []contract.File{{Path: "marked.txt", Delete: true}, {Path: "huge.bin", Delete: true}}
	c.push(contract.Push{Repo: "o/changed", Commit: "3", Base: new("2"), Files: removals, Wait: true})
	c.requireAll(w)

	verified := c.spur("verify")
	require.Equal(t, 1, verified.ExitCode, "%+v", verified)
	require.Regexp(t, `^o/verified .*tree is damaged.*\nCompared 24 files in 4 repositories: 0 mismatches`, verified.Stdout)
	c.awaitLog("repo=o/verified", c.Members(harness.Catalog)...)
	c.pushFull("o/good", "2", w["o/good"]) // The rebuilt tree is visible once a later push is.
	require.Zero(t, c.spur("verify").ExitCode)
}

func TestFullPushNeedsNeitherItsTreeNorAShard(t *testing.T) {
	c := start(t, 1, 2)
	var w world
	c.remove(c.made("tree", func() { w = c.fill() })...)
	c.kill(harness.Shard)
	c.restart(harness.Gateway)

	w["o/both"] = append(files("new", 3), w["o/both"][:10]...)
	c.pushFull("o/both", "2", w["o/both"])
	_, err := c.admin.Push(t.Context(), contract.Push{Repo: "o/first", Commit: "1", Full: true, Files: w["o/second"]})
	require.Equal(t, http.StatusBadRequest, contract.StatusOf(err), "that commit has other files")
	c.StartAll()
	c.requireAll(w)
}
