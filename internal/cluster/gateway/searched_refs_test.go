package gateway

import (
	"bytes"
	"fmt"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/test/tier"
)

// pushNeedles gives a repository some files that all match, and one reader.
func (c *cluster) pushNeedles(repo, reader string, files int) {
	c.ok(root, "PUT repos/"+repo, fmt.Sprintf(`{"readers": [%q]}`, reader))
	body := fmt.Appendf(nil, `{"repo": %q, "commit": "c1", "branch": "main", "files": %d}`, repo, files)
	for i := range files {
		body = fmt.Appendf(body, "\n"+`{"path": "%d", "content": "needle %s %d"}`, i, repo, i)
	}
	c.ok(root, "POST push?wait=true", string(body))
}

// exportAround begins an export, stops it at once, and resumes it after something has happened. It returns the closing line.
func (c *cluster) exportAround(token, query, snapshot string, meanwhile func()) api.ExportDone {
	ask := func(params url.Values) api.ExportDone {
		params.Set("q", query)
		lines := bytes.Split(bytes.TrimSpace(c.ok(token, "GET export?"+params.Encode(), "").body), []byte("\n"))
		return as[api.ExportDone](c, reply{body: lines[len(lines)-1]})
	}
	first := ask(url.Values{"timeout_ms": {"1"}, "snapshot": {snapshot}})
	require.NotEmpty(c, first.Cursor)
	meanwhile()
	return ask(url.Values{"cursor": {first.Cursor}})
}

func TestAResumedExportOfALargeOwnerTellsOfItsLoss(t *testing.T) {
	tier.Integration(t)
	c := start(t)
	c.ok(root, "PUT teams/eng", `{"members": ["ann"]}`)
	for i := range 40 {
		c.ok(root, fmt.Sprint("PUT repos/o/empty", i), `{"readers": ["team:eng"]}`)
	}
	c.pushNeedles("o/r", "team:eng", 3000)
	closing := c.exportAround(c.token("ann"), "needle org:o", "", func() { c.ok(root, "PUT teams/eng", `{"members": []}`) })
	require.Equal(t, []string{api.ReasonAccessLost}, closing.PartialReasons)
	require.Empty(t, closing.Hint)
}

func TestAnExportLosesNothingWithAFileThatOnlyLooksLikeAMatch(t *testing.T) {
	c := start(t)
	c.pushNeedles("o/r", "user:ann", 3000)
	for content, isPartial := range map[string]bool{"needle o/r !": false, "needle o/r ": true} {
		body := []byte(`{"repo": "o/lost", "commit": "c1", "files": 500}`)
		for i := range 500 {
			body = fmt.Appendf(body, "\n"+`{"path": "%d", "content": "%s%d"}`, i, content, i)
		}
		c.ok(root, "POST push?wait=true", string(body))
		closing := c.exportAround(root, `/needle \S+ [^!]+$/`, "", func() { c.ok(root, "DELETE repos/o/lost", "") })
		require.Equal(t, isPartial, closing.Partial, content)
	}
}

func TestAnExportNamesOnlyTheRefsThatItSearched(t *testing.T) {
	c := start(t)
	ann := c.token("ann")
	c.ok(root, "PUT teams/eng", `{"members": ["ann"]}`)
	c.pushNeedles("o/big", "user:ann", 3000)
	c.pushNeedles("o/teams", "team:eng", 1)
	c.pushNeedles("o/fork", "user:ann", 1)
	c.pushNeedles("o/leaves", "user:ann", 1)
	c.pushNeedles("p/comes", "user:ann", 1)
	c.ok(root, "PATCH repos/o/fork", `{"fork": true}`)
	snapshot := as[api.SearchResponse](c, c.ok(ann, "GET search?q=needle", "")).Snapshot
	c.ok(root, "PUT teams/eng", `{"members": []}`)

	closing := c.exportAround(ann, "needle (org:o OR is:archived) ref:HEAD -is:fork", snapshot, func() {
		c.ok(root, "PUT teams/eng", `{"members": ["ann"]}`)
		c.ok(root, "PATCH repos/o/fork", `{"fork": false}`)
		c.ok(root, "PATCH repos/o/leaves", `{"name": "p/leaves"}`)
		c.ok(root, "PATCH repos/p/comes", `{"name": "o/comes"}`)
	})
	require.Equal(t, []string{"o/big", "p/leaves"}, closing.Refs)
}

func TestACountByRefCallsNoExcludedForkClean(t *testing.T) {
	c := start(t)
	c.pushNeedles("o/own", "user:ann", 1)
	c.pushNeedles("o/fork", "user:ann", 1)
	c.ok(root, "PATCH repos/o/fork", `{"fork": true}`)
	for _, ref := range []string{"HEAD", "main"} {
		counted := as[api.CountResponse](c, c.ok(root, "GET count?by=ref&timeout_ms=10000&q=needle+org:o+-is:fork+ref:"+ref, ""))
		require.Len(t, counted.Groups, 1, ref)
		require.Equal(t, "o/own", counted.Groups[0].Name)
	}
}
