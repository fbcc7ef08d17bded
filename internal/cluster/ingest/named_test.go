package ingest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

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
	c.must(full("c3"), append(copied, repeated...)...)

	large := strings.Repeat("a line\n", 100_000)
	c.must(change("c3", "c4"), inline("large", large))
	c.must(change("c4", "c5"), reference("large", large), reference("copy", large))
}

func TestEachCopyOfANamedBlobAddsToAPushsWeight(t *testing.T) {
	lines := []api.PushLine{inline("a", "text")}
	for i := range 100 {
		lines = append(lines, reference(fmt.Sprint("copy", i), "text"))
	}
	c := newCluster(t)
	c.must(full("c1"), lines...)
	require.InEpsilon(t, len(lines)*addWeight, c.accepts[0].Growth.Total, 0.05)
}
