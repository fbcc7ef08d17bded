//go:build integration

package web_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/knownbug"
)

func TestAPastedLogLineLeadsToItsSource(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a pasted log line with an unusual prefix gets no suggestion that finds its source")
	chromium(t)
	c := harness.Up(t, "--shards", "1", "--nodes", "1", "--replicas", "1")
	push(t, c, "acme/logs", "c1", public,
		contract.File{Path: "server.c", Content: `serverLog(LL_NOTICE, "Server initialized");` + "\n"},
		contract.File{Path: "driver.go", Content: `logrus.Debugf("Using graph driver %s", name)` + "\n"})
	b := newTab(t, c.URL)
	for line, source := range map[string]string{
		"1:M 08 Jan 2027 10:11:12.345 * Server initialized": "server.c",
		"DEBU[0000] Using graph driver btrfs":               "driver.go",
	} {
		b.open(search(line))
		b.expectCount(".search", 1)
		if link := b.eval(`document.querySelector(".suggestion a")?.href ?? ""`); link != "" {
			b.navigate(link)
			b.expectCount(".search .from", 1)
		}
		assert.Equal(t, source, b.eval(textsOf(".result h2 .path")), line)
	}
}
