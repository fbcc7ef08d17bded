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
	for i := range 100 {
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

func TestCopiesOfUnchangedFilesNeedNoShard(t *testing.T) {
	var sent, copied, repeated []api.PushLine
	for i := range 100 {
		text := fmt.Sprint("text ", i)
		sent = append(sent, inline(fmt.Sprint("a/", i), text))
		copied = append(copied, reference(fmt.Sprint("a/", i), text), reference(fmt.Sprint("b/", i), text))
		repeated = append(repeated, reference(fmt.Sprint("c/", i), "text 0"))
	}
	c := newCluster(t)
	c.must(full("c1"), sent...)
	c.shardsDown = true
	c.must(full("c2"), copied...)
	require.Less(t, c.accepts[1].Growth.Total, uint64(100<<10))
	c.must(full("c3"), append(copied, repeated...)...)
	require.Less(t, c.accepts[2].Growth.Total, uint64(100<<10))

	large := strings.Repeat("a line\n", 100_000)
	c.must(change("c3", "c4"), inline("large", large))
	c.must(change("c4", "c5"), reference("large", large), reference("copy", large))
	require.Greater(t, c.accepts[4].Growth.Total, limits.TableBytesOfText(len(large)))
}

func TestCopiesInARepositoryOfAnEarlierReleasePayWithNoShardUp(t *testing.T) {
	large := strings.Repeat("a line\n", 100_000)
	c := newCluster(t)
	c.must(full("c1"), inline("large", large))
	c.accepts[0].Commit.SizeBound, c.shardsDown = 0, true
	c.must(full("c2"), reference("large", large), reference("same", large))
	require.Greater(t, c.accepts[1].Growth.Total, limits.TableBytesOfText(len(large)))
}

func TestCopiesWhoseGuessedSizeDoesNotFitLandWithTheirContentAndNoShard(t *testing.T) {
	var copies []api.PushLine
	for i := range 100 {
		copies = append(copies, reference(fmt.Sprint("copy", i), "small"))
	}
	c := newCluster(t)
	c.must(full("c1"), inline("a", "small"))
	c.accepts[0].Commit.SizeBound, c.shardsDown, c.room = 0, true, 1<<20
	require.Equal(t, api.CodeMissingBlobs, c.push(full("c2"), append([]api.PushLine{reference("a", "small")}, copies...)...))
	c.must(full("c2"), append([]api.PushLine{inline("a", "small")}, copies...)...)
}
