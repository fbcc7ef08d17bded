package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhatACrashLeftBesideAShardsFolderIsRemoved(t *testing.T) {
	for name, test := range map[string]struct {
		endings []string
		// stays is the ending of the one that becomes the shard's folder.
		stays string
	}{
		"at the end of a restore":     {[]string{"", ".replaced"}, ""},
		"between a restore's renames": {[]string{".partial", ".replaced"}, ".replaced"},
		"in a download":               {[]string{"", ".partial"}, ""},
		"in a salvage":                {[]string{"", ".salvage"}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTestHost(t)
			for _, ending := range test.endings {
				require.NoError(t, os.MkdirAll(filepath.Join(h.dir+ending, "was"+ending), 0o700))
			}
			require.NoError(t, h.removeLeftovers())
			left, err := filepath.Glob(filepath.Join(h.feed.Dir, "*", "*"))
			require.NoError(t, err)
			require.Equal(t, []string{filepath.Join(h.dir, "was"+test.stays)}, left)
		})
	}
}
