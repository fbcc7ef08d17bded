package gitpush

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
)

var siteFiles = pushtest.Files{"a": "1", "keys/oops": "secret"}

// followShared follows a folder of siteFiles that others can read. Each look comes withdrawAfter later than the last.
func followShared(t *testing.T) (_ *pushtest.Server, site pushtest.Dir, look func()) {
	s, site := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me/site"), siteFiles)
	f, now := runFollower(t, s, site.Path), time.Now()
	f.now = func() time.Time { return now }
	s.Share("me/site")
	return s, site, func() {
		now = now.Add(withdrawAfter)
		f.lookAndWait(t)
	}
}

func TestASharedFolderLosesItsDeletedFilesAndGainsNone(t *testing.T) {
	s, site, look := followShared(t)
	require.NoError(t, os.RemoveAll(site.Join("keys")))
	site.Write(pushtest.Files{"a": "1", "b": "new"})
	look()
	require.Equal(t, siteFiles, s.Files("me/site"), "it may yet come back")
	for range 2 {
		look()
		require.Equal(t, pushtest.Files{"a": "1"}, s.Files("me/site"))
		require.Equal(t, whyRefused, s.Repo("me/site").SyncError)
	}

	pushAs(t, s, "me/site", site.Path)
	look()
	require.Equal(t, pushtest.Files{"a": "1", "b": "new"}, s.Files("me/site"))
	require.Empty(t, s.Repo("me/site").SyncError)
}

func TestOldTextLeavesASharedFolderWithoutProof(t *testing.T) {
	for name, change := range map[string]func(site pushtest.Dir){
		"it is edited out": func(site pushtest.Dir) { site.Write(pushtest.Files{"a": "2", "keys/oops": "removed"}) },
		"another folder takes its path": func(site pushtest.Dir) {
			require.NoError(t, os.Rename(site.Path, site.Path+"-aside"))
			pushtest.Folder(t, site.Path, pushtest.Files{"b": "1"})
		},
		"it is cleared": func(site pushtest.Dir) {
			require.NoError(t, os.RemoveAll(site.Join("keys")))
			require.NoError(t, os.Remove(site.Join("a")))
		},
	} {
		s, site, look := followShared(t)
		change(site)
		look()
		look()
		require.Empty(t, s.Files("me/site"), name)
	}
}

func TestWithdrawnFilesReturnUnchanged(t *testing.T) {
	s, site, look := followShared(t)
	require.NoError(t, os.RemoveAll(site.Join("keys")))
	site.Write(pushtest.Files{"a": "2"})
	look()
	look()
	require.Empty(t, s.Files("me/site"))

	site.Write(pushtest.Files{"a": "1", "b": "new"})
	look()
	require.Equal(t, pushtest.Files{"a": "1"}, s.Files("me/site"))

	require.NoError(t, os.Remove(site.Join("b")))
	site.Write(siteFiles)
	runFollower(t, s, site.Path)
	require.Equal(t, siteFiles, s.Files("me/site"), "after a restart")
	require.Empty(t, s.Repo("me/site").SyncError)
}

func TestALeftOutCloneStaysStaleThroughARestart(t *testing.T) {
	s, top := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
	pushtest.Init(t, top.Join("one")).Commit(pushtest.Files{"a": "1"})
	f := runFollower(t, s, top.Path)
	require.NoError(t, os.RemoveAll(top.Join("one/.git")))
	f.lookAndWait(t)
	runFollower(t, s, top.Path).lookAndWait(t)
	require.Equal(t, whyLeftOut, s.Repo("src/one").SyncError)
}

func TestOldTextLeavesASharedFolderThatHasBecomeAWorkTree(t *testing.T) {
	s, site, look := followShared(t)
	require.NoError(t, os.RemoveAll(site.Join("keys")))
	pushtest.Init(t, site.Path).Commit(pushtest.Files{"new": "text"})
	look()
	look()
	require.Equal(t, pushtest.Files{"a": "1"}, s.Files("me/site"))
}

func TestOldTextLeavesThoughLookingIsSlow(t *testing.T) {
	s, site := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me/site"), siteFiles)
	f, began := runFollower(t, s, site.Path), time.Now()
	var readings atomic.Int64
	f.now = func() time.Time { return began.Add(time.Duration(readings.Add(1)) * time.Minute) }
	s.Share("me/site")
	require.NoError(t, os.RemoveAll(site.Join("keys")))
	for range 2 {
		require.Equal(t, withdrawAfter, f.lookAndWait(t))
	}
	require.Equal(t, pushtest.Files{"a": "1"}, s.Files("me/site"))
}
