package state

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// The fixture is a log with every kind of command and decision, and a checkpoint
// of the catalog that read it. Never make it anew: add one beside it for a new format.
const fixture = "testdata/format1"

func replayFixture(t *testing.T) *history {
	text, err := os.ReadFile(filepath.Join(fixture, "payloads.txt"))
	require.NoError(t, err)
	h := openAt(t, t.TempDir())
	for line := range strings.FieldsSeq(string(text)) {
		payload, err := hex.DecodeString(line)
		require.NoError(t, err)
		h.apply(h.Position().Next(payload))
	}
	return h
}

func restoreFixture(t *testing.T) *history {
	objects, dir := t.TempDir(), filepath.Join(t.TempDir(), "db")
	require.NoError(t, os.CopyFS(objects, os.DirFS(filepath.Join(fixture, "objects"))))
	store, err := objstore.OpenDir(objects)
	require.NoError(t, err)
	anchor, err := os.ReadFile(filepath.Join(fixture, "anchor"))
	require.NoError(t, err)
	kept, err := DecodeAnchor(anchor)
	require.NoError(t, err)
	require.NoError(t, checkpoint.Download(t.Context(), store, kept[0], dir))
	return openAt(t, dir)
}

func TestStoredFormatsOpen(t *testing.T) {
	for name, open := range map[string]func(*testing.T) *history{"log": replayFixture, "checkpoint": restoreFixture} {
		t.Run(name, func(t *testing.T) {
			h := open(t)
			resp, err := h.search(&wire.Credentials{TokenHash: []byte("token")}, "repo:ACME/api", dawn.Add(time.Minute))
			require.NoError(t, err)
			require.Equal(t, []any{"ada", "acme/api", "c1", []uint32{1, 5, 9}, 60.0},
				[]any{resp.User, resp.Named[0].Name, resp.Named[0].Commit, resp.Shards, resp.Lag.Behind[0].Seconds})
			require.False(t, h.canRead("bob", "acme/api"))
			require.False(t, h.canRead("ada", "acme/gone"))
			require.NoError(t, h.Read(func(v *View) error {
				placed := &wire.Placement{} // Only this shard is placed, so the map shows none.
				v.get(in(tablePlacement).id(0), placed)
				require.Equal(t, []any{true, []string{"n1"}, "s1"}, []any{v.Map().Nodes[0].Draining, placed.Nodes, v.Checkpoints(new(uint32(0)))[0].Id})
				require.False(t, v.Collectable("example.tree.2.bbbbbbbbbbbbbbbb"))
				require.True(t, v.Collectable("example.tree.2.zzzzzzzzzzzzzzzz"))
				return nil
			}))
		})
	}
}

// A catalog that restores and one that replays must go on to judge every command alike.
func TestStoredLogStillFoldsToTheStoredRows(t *testing.T) {
	dump := func(h *history) (lines []string) {
		require.NoError(t, h.Read(func(v *View) error {
			for k, value := range v.between(nil, nil) {
				lines = append(lines, fmt.Sprintf("%q %x", k, value))
			}
			return nil
		}))
		return lines
	}
	require.Equal(t, dump(restoreFixture(t)), dump(replayFixture(t)))
}
