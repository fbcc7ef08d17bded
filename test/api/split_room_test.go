//go:build integration

package api_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestASplitRefusesNoPushThatWouldFitWithoutIt(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "2", "--nodes", "1", "--replicas", "1", "--table-mib", "1")
	large := contract.Push{Repo: "o/large", Commit: "1", Full: true}
	for i := range 2500 {
		large.Files = append(large.Files, contract.File{Path: fmt.Sprint("kept/", i), Content: fmt.Sprintln("kept", i)})
	}
	harness.PushSearchable(t, c.Admin, large)
	require.NoError(t, c.Admin.Resize(t.Context(), 4))
	harness.AwaitShards(t, c.Admin, 4)
	_, err := c.Admin.Push(t.Context(), contract.Push{Repo: "o/small", Commit: "1", Full: true, Files: []contract.File{{Path: "a", Content: "new"}}})
	require.NoError(t, err)
}
