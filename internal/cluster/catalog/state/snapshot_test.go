package state

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

// tearingFS gives the next copy of a write-ahead log stale bytes in place of a mark, as a
// reused file does to a reader that passes a place just before it is written.
type tearingFS struct {
	vfs.FS
	mark  []byte
	tears int
}

type tearingFile struct {
	vfs.File
	fs *tearingFS
}

func (fs *tearingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".log") {
		return file, err
	}
	return tearingFile{file, fs}, nil
}

func (f tearingFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	if at := bytes.Index(p[:n], f.fs.mark); at >= 0 && f.fs.tears > 0 {
		f.fs.tears--
		clear(p[at : at+len(f.fs.mark)])
	}
	return n, err
}

func TestATornCopyIsTakenAgainBeforeTheDatabaseIsBlamed(t *testing.T) {
	for tears, want := range map[int]error{1: nil, 100: ErrDamaged} {
		fs := &tearingFS{FS: vfs.Default, mark: []byte("the-torn-entry")}
		s, err := Open(fs, t.TempDir())
		require.NoError(t, err)
		h := &history{State: s, t: t}
		h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 16, Replicas: 1}})
		h.write(&wire.Batch{}, addToken("torn", string(fs.mark)))
		for i := range 8 {
			h.write(&wire.Batch{}, addToken(string(rune('a'+i)), strings.Repeat("x", 20_000)))
			require.NoError(t, h.Sync())
		}
		fs.tears = tears
		_, _, err = h.Snapshot(filepath.Join(t.TempDir(), "copy"))
		require.ErrorIs(t, err, want)
		require.Less(t, fs.tears, tears)
		require.NoError(t, s.Close())
	}
}
