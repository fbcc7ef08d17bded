package state

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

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
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_RetireSync{RetireSync: &wire.RetireSync{Name: "five"}}})
	own := &wire.AddToken{Hash: []byte("own"), User: "five", ExpiresMs: 1 << 50, Label: "script", OwnLimit: 10}
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_AddToken{AddToken: own}})
	first := &wire.Accept{Name: "five/new", Commit: &wire.Commit{Id: "n1"}, Settings: &wire.SetRepo{Public: new(true)}}
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_Accept{Accept: first}})
	h.index(&wire.Commit{Id: "c2", Branch: "main"}, "five/r")
	h.index(&wire.Commit{Id: "c1", Files: 3}, "five/r:refs/heads/dev", "five/r:refs/tags/v1")
	h.write(&wire.Batch{}, setReaders("five/r", "user:five"), deleteName("five/r:refs/tags/v1"))
	h.pushPending("five/r:refs/heads/dev", "c2")
	h.write(&wire.Batch{}, setPublic("five/r"))
	h.write(&wire.Batch{}, beginPass())
	h.write(&wire.Batch{}, finishPass(h.Meta().Permissions.Newest.Number))
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_ResetPermissions{ResetPermissions: &wire.ResetPermissions{}}})
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_SetSpeeds{SetSpeeds: &wire.SetSpeeds{ByMachine: map[string]float32{"five": 2}}}})
	h.write(&wire.Batch{Resigns: true}, &wire.Command{Kind: &wire.Command_FinishUpgrade{FinishUpgrade: &wire.FinishUpgrade{Format: Format}}})
}

// splitOneShard takes a new cluster through a whole split. The other fixtures' cluster is damaged, and so can't split.
func splitOneShard(h *history) {
	h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 1, Replicas: 1}})
	h.write(&wire.Batch{Nodes: []*wire.Node{{Name: "n", Machine: "m", Zone: "z", Cores: 4}}}, setPublic("o/r"))
	h.write(&wire.Batch{Placements: []*wire.Placement{{Shard: 0, Nodes: []string{"n"}}}})
	h.publish(h.push("o/r", "c1", 0))
	h.commit(0, h.newFile("whole", 1))
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_SetShape{SetShape: &wire.SetShape{Shards: 2}}})
	h.write(&wire.Batch{Splits: &wire.Splits{Begun: 1}})
	h.publish(h.push("o/r", "c2", 0))
	h.write(&wire.Batch{Splits: &wire.Splits{Begun: 1, Switched: 1}})
	for _, half := range []uint32{1, 2, 1, 2} {
		h.commit(half, h.newFile("half", 1))
	}
	h.write(&wire.Batch{Splits: &wire.Splits{Begun: 1, Switched: 1, Retired: 1}})
	require.EqualValues(h.t, 1, h.Meta().Cluster.Splits.Retired)
	h.publish(h.push("o/r", "c3", 2))
}

// Two releases fold one log during an upgrade, and only the fixtures show that a later one still folds it as this one does.
func TestTheFixturesHaveEveryKindOfCommand(t *testing.T) {
	kinds := new(wire.Command).ProtoReflect().Descriptor().Oneofs().ByName("kind")
	absent := map[protoreflect.Name]bool{}
	for i := range kinds.Fields().Len() {
		absent[kinds.Fields().Get(i).Name()] = true
	}
	for _, payload := range readPayloads(t, fixtures[len(fixtures)-1]) {
		batch := &wire.Batch{}
		require.NoError(t, batch.UnmarshalVT(payload))
		for _, cmd := range batch.Commands {
			delete(absent, cmd.ProtoReflect().WhichOneof(kinds).Name())
		}
	}
	require.Empty(t, absent, "add these to useNewestFormat, and write the fixture again")
}

func TestWriteFixture(t *testing.T) {
	if !*writeFixture {
		t.Skip("-write-fixture isn't given")
	}
	h := replayFixture(t, fixtures[Format-2])
	useNewestFormat(h)
	h.storeAs(t, fixtures[Format-1])
	h = openAt(t, t.TempDir())
	splitOneShard(h)
	h.storeAs(t, splitFixture)
}

func (h *history) storeAs(t *testing.T, fixture string) {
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
