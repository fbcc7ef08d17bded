package ingest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
)

func TestEveryCopyOfANamedBlobPaysForItsText(t *testing.T) {
	text := strings.Repeat("a line\n", 100_000)
	var copies, marked []api.PushLine
	for i := range 2 * mostUnsized {
		line := reference(fmt.Sprint("copy", i), text)
		copies, marked = append(copies, line), append(marked, vendored(line))
	}
	after := func(first api.PushLine) []api.PushLine { return append([]api.PushLine{first}, copies...) }
	for name, push := range map[string]func(*cluster){
		"sent in the same push": func(c *cluster) { c.must(full("c1"), after(inline("a", text))...) },
		"searchable": func(c *cluster) {
			c.must(full("c1"), inline("a", text))
			c.must(change("c1", "c2"), copies...)
		},
		"at a path that stays": func(c *cluster) {
			c.must(full("c1"), inline("a", text))
			c.shardsDown = true
			require.Equal(t, api.CodeMissingBlobs, c.push(full("c2"), after(reference("a", text))...))
			c.shardsDown = false
			c.must(full("c2"), after(reference("a", text))...)
		},
		"with new attributes": func(c *cluster) {
			c.must(full("c1"), after(inline("a", text))...)
			c.must(change("c1", "c2"), marked...)
		},
	} {
		c := newCluster(t)
		c.blobSize = uint32(len(text))
		push(c)
		charged := c.accepts[len(c.accepts)-1].Growth.Total
		require.InEpsilon(t, uint64(len(copies))*limits.TableBytesToAdd(0, len(text)), charged, 0.05, name)
	}
}
