package audit

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

func BenchmarkWrite(b *testing.B) {
	log, err := Open(filepath.Join(b.TempDir(), "audit.jsonl"))
	require.NoError(b, err)
	entry := &Entry{Time: time.Now(), Action: "search", User: "host:17", TokenID: strings.Repeat("0", 64), Detail: Detail{Query: "parseError lang:go"}}
	for b.Loop() {
		require.NoError(b, log.Write(entry))
	}
}
