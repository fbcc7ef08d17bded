package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestTheTrueChangesOfACommitThatCameInFullAreNotCalledOtherFiles(t *testing.T) {
	c := newCluster(t)
	c.must(full("c1"), inline("a", "1"), inline("b", "1"))
	c.must(full("c2"), inline("a", "2"), inline("b", "1"))
	require.Equal(t, api.CodeBaseMismatch, c.push(change("c1", "c2"), inline("a", "2")))
}
