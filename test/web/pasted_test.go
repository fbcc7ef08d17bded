//go:build integration

package web_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

var loggers = []contract.File{
	{Path: "server.c", Content: `serverLog(LL_NOTICE, "Server initialized");` + "\n"},
	{Path: "driver.go", Content: `logrus.Debugf("Using graph driver %s", name)` + "\n"},
}

func openOnFiles(t *testing.T, files ...contract.File) *tab {
	chromium(t)
	c := harness.Up(t, "--shards", "1", "--nodes", "1", "--replicas", "1")
	push(t, c, "acme/logs", "c1", public, files...)
	return newTab(t, c.URL)
}

// suggestedPaths returns the files that the page suggests for a pasted line.
func (b *tab) suggestedPaths(line string) string {
	b.open(search(line))
	b.expectCount(".search", 1)
	return b.eval(textsOf(".suggested .result h2 .path"))
}

func TestAPastedLogLineLeadsToItsSource(t *testing.T) {
	t.Parallel()
	b := openOnFiles(t, loggers...)
	for line, source := range map[string]string{
		"1:M 08 Jan 2027 10:11:12.345 * Server initialized":   "server.c",
		"Fri Jan  8 10:11:12 INFO Server initialized":         "server.c",
		"DEBU[0000] Using graph driver btrfs":                 "driver.go",
		"ERRO[2027-01-08T10:11:12Z] Using graph driver btrfs": "driver.go",
	} {
		assert.Equal(t, source, b.suggestedPaths(line), line)
	}
}

func TestAPastedLogLineThatATestQuotesLeadsToItsSource(t *testing.T) {
	t.Parallel()
	files := []contract.File{loggers[1], {Path: "alone_test.go", Content: `expectLog("Nothing else prints this")`}}
	for i := range 6 {
		files = append(files, contract.File{Path: fmt.Sprint(i, "_test.go"), Content: fmt.Sprintf(`expectLog(%d, "Using graph driver btrfs")`, i)})
	}
	b := openOnFiles(t, files...)
	for _, line := range []string{"12:00:01 DEBUG Using graph driver btrfs", `level=debug msg="Using graph driver btrfs"`, "Using graph driver btrfs"} {
		assert.Contains(t, b.suggestedPaths(line), "driver.go", line)
	}
	assert.Equal(t, "alone_test.go", b.suggestedPaths("12:00:01 DEBUG Nothing else prints this"))
}
