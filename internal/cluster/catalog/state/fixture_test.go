package state

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

var writeFixture = flag.Bool("write-fixture", false, "write the fixture of the newest format, which must not have been released")

// useNewestFormat writes entries that use what the newest format has added.
func useNewestFormat(h *history) {
	lost := &wire.CheckpointFile{Name: "lost", Parts: []string{h.newObject("part")}}
	h.commit(1, lost)
	h.commitKeeping(1, lost.ID())
	h.write(&wire.Batch{Nodes: []*wire.Node{{Name: "five", Machine: "five"}}}, setPublic("five/r"))
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_SetShape{SetShape: &wire.SetShape{Replicas: 1}}})
	labelled := &wire.AddToken{Hash: []byte("five"), User: "five", ExpiresMs: 1 << 50, Label: "laptop"}
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_AddToken{AddToken: labelled}})
	h.publish(h.push("five/r", "c1", 0))
	h.write(&wire.Batch{}, setOrigin("five/r", everyDetail))
	h.write(&wire.Batch{}, reportSync(&wire.Sync{Name: "five", Failing: []*wire.SyncFailure{{Name: "five/r", Error: "down"}}}, "five/r"))
}

func TestWriteFixture(t *testing.T) {
	if !*writeFixture {
		t.Skip("-write-fixture isn't given")
	}
	fixture := fixtures[Format-1]
	h := replayFixture(t, fixtures[Format-2])
	useNewestFormat(h)
	require.NoError(t, os.RemoveAll(fixture))
	require.NoError(t, os.MkdirAll(filepath.Join(fixture, "objects"), 0o755))

	var payloads strings.Builder
	for _, payload := range h.payloads {
		fmt.Fprintf(&payloads, "%x\n", payload)
	}
	require.NoError(t, os.WriteFile(filepath.Join(fixture, "payloads.txt"), []byte(payloads.String()), 0o644))

	copied := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, h.db.Flush())
	epoch, files, err := h.Snapshot(copied)
	require.NoError(t, err)
	store, err := objstore.OpenDir(filepath.Join(fixture, "objects"))
	require.NoError(t, err)
	uploaded, err := (&checkpoint.Uploader{Store: store}).Upload(t.Context(), "example", epoch, epoch, copied, files, nil)
	require.NoError(t, err)
	anchor, err := EncodeAnchor(h.Meta().Cluster, uploaded)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(fixture, "anchor"), anchor, 0o644))
}
