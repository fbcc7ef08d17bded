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
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_FinishUpgrade{FinishUpgrade: &wire.FinishUpgrade{Format: Format}}})
	h.write(&wire.Batch{}, setPublic("seven/trusted"), changeRepo(&wire.SetRepo{Name: "seven/trusted", Source: new("place"), Origin: &wire.Origin{Trusted: true}}))
	h.index(&wire.Commit{Id: "c1"}, "seven/trusted")
	h.write(&wire.Batch{}, setPublic("seven/waiting"), setWait("seven/waiting", "away"), setWait("seven/trusted", "away"))
	h.index(&wire.Commit{Id: "c2"}, "seven/trusted")
	h.write(&wire.Batch{}, setPublic("seven/topical"), setTopics("seven/topical", "go", "old"))
	h.write(&wire.Batch{}, setTopics("seven/topical", "go", "new"), renamed("seven/topical", "seven/renamed"))
	h.write(&wire.Batch{}, setHistory("seven/trusted", wire.HistorySetting_HISTORY_READERS))
	h.publish(h.pushPatches("seven/trusted"))
	h.write(&wire.Batch{}, h.fastForward("seven/trusted", "c3"))
	h.pushPending("seven/trusted", "rewritten")
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_SpreadBlob{SpreadBlob: &wire.SpreadBlob{Blob: []byte("twenty bytes of hash")}}})
	for _, watch := range []*wire.Watch{{Id: "kept", User: "ann"}, {Id: "deleted", User: "ann"}, {Id: "revoked", User: "bob"}} {
		watch.Query, watch.Token = "needle", []byte("a JWT's hash")
		h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_AddWatch{AddWatch: watch}})
	}
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_DeleteWatch{DeleteWatch: &wire.DeleteWatch{Id: "deleted", User: "ann"}}})
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_RevokeTokens{RevokeTokens: &wire.RevokeTokens{User: "bob"}}})
}

// kindsOfUnreleasedFormat are excused until the newest format has its fixture.
var kindsOfUnreleasedFormat = []protoreflect.Name{"hold_moves"}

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
	if len(fixtures) < Format {
		for _, kind := range kindsOfUnreleasedFormat {
			delete(absent, kind)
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
	storeAs(h, t, fixtures[Format-1])
}

// siftedFixture goes on from that of format 6, until the log floor allows a ReplaceKept.
const siftedFixture = "testdata/format6-sifted"

func storeAs(h *history, t *testing.T, fixture string) {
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
