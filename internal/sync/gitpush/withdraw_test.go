package gitpush

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
)

var siteFiles = pushtest.Files{"a": "1", "keys/oops": "secret"}

// followShared follows a folder of siteFiles that others can read. Each look comes withdrawAfter later than the last.
func followShared(t *testing.T) (_ *pushtest.Server, site pushtest.Dir, look func()) {
	s, site := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me/site"), siteFiles)
	if (&folder{root: site.Path}).note() == "" {
		t.Skip("this file system doesn't say when a folder was made")
	}
	f, now := newFollower(t, s, site.Path), time.Now()
	f.now = func() time.Time { return now }
	s.Share("me/site")
	return s, site, func() {
		now = now.Add(withdrawAfter)
		f.look(t.Context())
	}
}

func TestASharedFolderLosesItsDeletedFilesAndGainsNone(t *testing.T) {
	s, site, look := followShared(t)
	require.NoError(t, os.RemoveAll(site.Join("keys")))
	site.Write(pushtest.Files{"a": "changed", "b": "new"})
	look()
	require.Equal(t, siteFiles, s.Files("me/site"), "it may yet come back")
	for range 2 {
		look()
		require.Equal(t, pushtest.Files{"a": "1"}, s.Files("me/site"))
		require.Equal(t, whyRefused, s.Repo("me/site").SyncError)
	}

	pushAs(t, s, "me/site", site.Path)
	look()
	require.Equal(t, pushtest.Files{"a": "changed", "b": "new"}, s.Files("me/site"))
	require.Empty(t, s.Repo("me/site").SyncError)
}

func TestOnlyALastingDeletionInTheSameFolderIsWithdrawn(t *testing.T) {
	for name, change := range map[string]func(site pushtest.Dir, look func()){
		"another folder takes its path": func(site pushtest.Dir, _ func()) {
			require.NoError(t, os.Rename(site.Path, site.Path+"-aside"))
			pushtest.Folder(t, site.Path, pushtest.Files{"a": "1"})
		},
		"it is cleared": func(site pushtest.Dir, _ func()) {
			require.NoError(t, os.RemoveAll(site.Join("keys")))
			require.NoError(t, os.Remove(site.Join("a")))
		},
		"a file is made anew": func(site pushtest.Dir, look func()) {
			require.NoError(t, os.Remove(site.Join("a")))
			look()
			site.Write(pushtest.Files{"a": "2"})
		},
	} {
		s, site, look := followShared(t)
		change(site, look)
		for range 3 {
			look()
		}
		require.Equal(t, siteFiles, s.Files("me/site"), name)
	}
}
