package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnExportThatLosesARepositoryKeepsOthersCopiesOfItsFiles(t *testing.T) {
	c := start(t)
	// A file's locations come a thousand at a time, so the second thousand are all lost before they are asked about.
	content := "needle " + strings.Repeat("x", 900)
	var copies []string
	for i := range 3000 {
		copies = append(copies, fmt.Sprintf(`{"path": "a%d", "content": %q}`, i, content))
	}
	c.push("c1", copies...)
	c.ok(root, "POST push?wait=true", `{"repo": "o/s", "commit": "c1", "files": 1}`+"\n"+fmt.Sprintf(`{"path": "kept", "content": %q}`, content))

	rest := c.restOf(root, "export?q=needle", func() { c.ok(root, "DELETE repos/o/r", "") })
	require.Contains(t, rest, `"path":"kept"`)
	require.NotContains(t, rest, `"o/r"`)
	require.Contains(t, rest, `"partial_reasons":["access_lost"]`)
}
