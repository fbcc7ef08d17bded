//go:build integration

package api_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

// Each process has so few of the files that the one pointer is over a twentieth of its own.
func TestAnEmptyAnswerBlamesNoFileThatIsRareInTheWholeScope(t *testing.T) {
	t.Parallel()
	w := newWorld(t, harness.Up(t, "--shards", "4", "--nodes", "4", "--replicas", "1"))
	tree := files{"lfs/big.go": fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%064d\nsize 12345\n", 1)}
	for i := range 30 {
		tree[fmt.Sprintf("f%d.go", i)] = fmt.Sprintf("package p%d\n", i)
	}
	w.create("r")
	w.push("r", tree)
	require.NotContains(t, w.advice("absentword repo:"+w.name("r")).Hint, "LFS")
	require.Contains(t, w.advice("absentword path:lfs/ repo:"+w.name("r")).Hint, "LFS")
}
