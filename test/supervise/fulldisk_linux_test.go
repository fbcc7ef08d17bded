//go:build integration

package supervise_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// smallDisk returns the folder of a file system that the test may fill. That takes a mount namespace,
// so the first call runs the test again in one, and returns "".
func smallDisk(t *testing.T, size string) string {
	const diskVariable = "SPUR_TEST_SMALL_DISK"
	if dir := os.Getenv(diskVariable); dir != "" {
		return dir
	}
	dir := t.TempDir()
	withDisk := func(command ...string) *exec.Cmd {
		mounting := []string{"--map-root-user", "--mount", "sh", "-c", "mount -t tmpfs -o size=" + size + ` none "$0" && exec "$@"`, dir}
		return exec.CommandContext(t.Context(), "unshare", append(mounting, command...)...)
	}
	if said, err := withDisk("true").CombinedOutput(); err != nil {
		t.Skipf("this system allows no private mounts: %v: %s", err, said)
	}
	again := withDisk(os.Args[0], "-test.run", "^"+t.Name()+"$", "-room-seed", fmt.Sprint(*roomSeed))
	again.Env = append(os.Environ(), diskVariable+"="+dir, "SPUR_TEST_BINARY="+harness.Binary(t))
	said, err := again.CombinedOutput()
	require.NoError(t, err, "%s", said)
	return ""
}

func TestSearchesGoOnWhileTheOnlyDiskIsFull(t *testing.T) {
	t.Parallel()
	disk := smallDisk(t, "192m")
	if disk == "" {
		return
	}
	c := harness.NewCluster(t)
	c.Dir = filepath.Join(disk, "data")
	c.Start("--checkpoint-every=2s")
	pushOf := func(number int) contract.Push {
		file := contract.File{Path: "a.txt", Content: fmt.Sprintln("needle", number)}
		return contract.Push{Repo: fmt.Sprint("o/r", number), Commit: "1", Full: true, Files: []contract.File{file}}
	}
	harness.PushSearchable(t, c.Admin, pushOf(1))
	before := c.Processes()

	filler, err := os.Create(filepath.Join(disk, "filler"))
	require.NoError(t, err)
	defer filler.Close()
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(100 * time.Millisecond) {
		fill(t, filler) // It takes whatever the cluster frees, too.
		page, err := c.Admin.Search(t.Context(), contract.Search{Query: "needle"})
		require.NoError(t, err)
		require.True(t, len(page.Results) == 1 || page.Partial)
	}
	awaitFound(t, c.URL, c.AdminToken, "needle")
	for _, p := range before {
		require.True(t, p.Alive(), p.Name)
	}

	require.NoError(t, filler.Truncate(0))
	harness.Eventually(t, "a push", func(ctx context.Context) error {
		_, err := c.Admin.Push(ctx, pushOf(2))
		return err
	})
	awaitFound(t, c.URL, c.AdminToken, `"needle 2"`)
}

func TestForksThatWouldFitDoNotFillAShardsDisk(t *testing.T) {
	t.Parallel()
	disk := smallDisk(t, "192m")
	if disk == "" {
		return
	}
	c := harness.NewCluster(t)
	store := c.Dir
	c.Dir = filepath.Join(disk, "data")
	c.Start("--store", store, "--shards=1", "--nodes=1")
	// The disk must not be full even for a moment, or the filler itself could fail one of Spur's writes.
	var space syscall.Statfs_t
	require.NoError(t, syscall.Statfs(disk, &space))
	filler := make([]byte, int64(space.Bavail)*space.Bsize-24<<20)
	require.NoError(t, os.WriteFile(filepath.Join(disk, "filler"), filler, 0o600))

	var text strings.Builder
	for text.Len() < 900<<10 {
		fmt.Fprintln(&text, rand.Text())
	}
	for fork := range 60 {
		files := []contract.File{{Path: "a.txt", Content: text.String()}}
		harness.PushSearchable(t, c.Admin, contract.Push{Repo: fmt.Sprintf("fork%d/r", fork), Commit: "1", Full: true, Files: files})
	}
	harness.Eventually(t, "the replica to be saved, and its slice log trimmed", func(context.Context) error {
		var segments, logs int
		for path := range harness.Files(c.Processes("shard")[0].Dir) {
			switch {
			case strings.HasSuffix(path, ".seg"):
				segments++
			case strings.Contains(path, "writeaheadslices"):
				logs++
			}
		}
		if segments == 0 || logs > 0 {
			return fmt.Errorf("it has %d segments, and %d files of slices", segments, logs)
		}
		return nil
	})
	log, err := os.ReadFile(filepath.Join(c.Dir, "logs", "shard-0.log"))
	require.NoError(t, err)
	require.NotContains(t, string(log), syscall.ENOSPC.Error(), "a save that fails drops the slice log too")
}

func fill(t *testing.T, file *os.File) {
	block := make([]byte, 1<<20)
	for {
		if _, err := file.Write(block); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
			return
		}
	}
}
