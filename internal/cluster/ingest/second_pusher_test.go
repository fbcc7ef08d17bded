package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/test/knownbug"
)

func TestTheTrueChangesOfACommitThatCameInFullAreNotCalledOtherFiles(t *testing.T) {
	knownbug.Expect(t, "the true changes of a commit that another pusher sent in full get 400")
	c := newCluster(t)
	c.must(full("c1"), inline("a", "1"), inline("b", "1"))
	c.must(full("c2"), inline("a", "2"), inline("b", "1"))
	require.NotEqual(t, api.CodeInvalidRequest, c.push(change("c1", "c2"), inline("a", "2")))
}
