package audit

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/wait"
)

func TestTheLogFollowsARotationAndKeepsEachEntryToOneLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	log, err := Open(path)
	require.NoError(t, err)
	require.NoError(t, log.Write(&Entry{Action: "first"}))
	require.NoError(t, os.Rename(path, path+".1"))
	require.NoError(t, log.Write(&Entry{Detail: Detail{Query: "a\n\x1b[2J\xff"}}))

	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(text), "\n"))
	require.Contains(t, string(text), `"a\n\u001b[2J\ufffd"`)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}

func TestAWriteToADiskThatHangsFailsUntilTheDiskAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, err := Open(filepath.Join(t.TempDir(), "audit.jsonl"))
		require.NoError(t, err)
		thawed := make(chan error)
		go func() { _ = log.disk.Do(func() error { return <-thawed }) }()
		synctest.Wait()
		require.ErrorIs(t, log.Write(&Entry{}), wait.ErrHung)
		require.True(t, log.Failing())
		began := time.Now()
		require.Zero(t, log.SharesTaken(Caller{User: "ann"}))
		require.ErrorIs(t, log.Write(&Entry{}), wait.ErrHung)
		require.Equal(t, began, time.Now(), "later requests don't wait")

		close(thawed)
		synctest.Wait()
		require.NoError(t, log.Write(&Entry{}))
		require.False(t, log.Failing())
	})
}

func BenchmarkWrite(b *testing.B) {
	log, err := Open(filepath.Join(b.TempDir(), "audit.jsonl"))
	require.NoError(b, err)
	entry := &Entry{Time: time.Now(), Action: "search", User: "host:17", TokenID: strings.Repeat("0", 64), Detail: Detail{Query: "parseError lang:go"}}
	for b.Loop() {
		require.NoError(b, log.Write(entry))
	}
}
