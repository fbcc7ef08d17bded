package harness

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// LastRelease is the commit of the newest release. It must be in the clone's history.
	LastRelease = "b65a846a"
	// LastFormat is its cluster's format.
	LastFormat = 7
)

// LastBinary returns the path of LastRelease's spur.
func LastBinary(t testing.TB) string {
	t.Helper()
	path, err := buildLast()
	require.NoError(t, err)
	return path
}

var buildLast = sync.OnceValues(func() (string, error) {
	return inBuildFolder("test-"+LastRelease, func(root, path string) error {
		if _, err := os.Stat(path); err == nil {
			return nil
		}
		sources, err := os.MkdirTemp("", "spur-"+LastRelease)
		if err != nil {
			return err
		}
		defer os.RemoveAll(sources)
		archive, err := exec.Command("git", "-C", root, "archive", LastRelease).Output()
		if err != nil {
			return fmt.Errorf("reading commit %s, which a shallow clone lacks: %w", LastRelease, err)
		}
		unpack := exec.Command("tar", "-x", "-C", sources)
		unpack.Stdin = bytes.NewReader(archive)
		if err := unpack.Run(); err != nil {
			return err
		}
		unfinished := filepath.Join(filepath.Dir(path), "unfinished")
		if err := compile(sources, unfinished, versionFlags(LastRelease)); err != nil {
			return err
		}
		return os.Rename(unfinished, path)
	})
})

// versionFlags has a binary call itself by a version.
func versionFlags(version string) []string {
	return []string{"-ldflags", "-X github.com/spur-search/spur/internal/base/release.linked=" + version}
}
