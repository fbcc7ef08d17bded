//go:build integration

package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// The folder in testdata/classes/v1.zip has two shards on two processes, with checkpoints of both.
// Its one repository, acme/old, got one push of the files that are named below.
func TestEarlierReleasesFilesGainTodaysClasses(t *testing.T) {
	for name, lost := range map[string][]string{"whole": nil, "one replica restored": {"shard-0"}, "both restored": {"shard-0", "shard-1"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := open(t, "testdata/classes/v1.zip", lost)
			paths := func(query string) (found []string) {
				export, err := c.Admin.Export(t.Context(), query)
				require.NoError(t, err)
				require.False(t, export.Closing.Partial)
				for _, file := range export.Files {
					found = append(found, file.Path)
				}
				slices.Sort(found)
				return found
			}
			for query, want := range map[string][]string{
				"lang:rust":       {"id.rs"},
				"lang:c++":        {"a.C"},
				"lang:typescript": {"a.tsx"},
				"is:test":         {"a_test.go"},
				"is:binary":       {"wide.go"},
				"is:lossy":        {"latin.txt"},
				"is:cr-only":      {"mac.py"},
			} {
				require.Equal(t, want, paths(query), query)
			}
			page, err := c.Admin.Search(t.Context(), contract.Search{Query: "café", TimeoutMS: 10_000})
			require.NoError(t, err)
			require.Contains(t, page.Hint, "is:lossy")

			push(t, c, "acme/old", "a1", "a2", contract.File{Path: "id.rs", Delete: true})
			require.Empty(t, paths("lang:rust"))
			for i := range 2 {
				log, err := os.ReadFile(filepath.Join(c.Dir, "logs", fmt.Sprintf("shard-%d.log", i)))
				require.NoError(t, err)
				require.NotContains(t, string(log), "discarding")
			}
		})
	}
}
