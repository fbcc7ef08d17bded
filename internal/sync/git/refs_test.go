package git

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleasesComeBeforeTheirPreReleases(t *testing.T) {
	want := []string{"v3.17.1", "v3.17.0", "v3.17.0-rc.10", "v3.17.0-rc.2", "v3.17.0-beta", "3.1.0", "v2.7.3"}
	var listing strings.Builder
	for _, tag := range slices.Sorted(slices.Values(want)) {
		listing.WriteString(strings.Repeat("a", 40) + " refs/tags/" + tag + "\n")
	}
	var got []string
	for _, ref := range ParseListing(listing.String(), func(string) bool { return true }) {
		got = append(got, strings.TrimPrefix(ref.Name, "refs/tags/"))
	}
	require.Equal(t, want, got)
}

func TestFilesThatGitNeverReadsAreNoDamage(t *testing.T) {
	for name, isDamage := range map[string]bool{"refs/heads": false, "refs/heads/.DS_Store": false, "refs/heads/dev": true} {
		dir := t.TempDir()
		path := filepath.Join(dir, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte("this repository uses the reftable format\n"), 0o600))
		require.Equal(t, isDamage, checkLoose(dir, "heads", "tags") != nil, name)
	}
}
