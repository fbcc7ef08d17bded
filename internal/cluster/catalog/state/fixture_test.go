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
	for _, name := range []string{"six/kept", "six/dropped", "six/replaced"} {
		h.write(&wire.Batch{}, setPublic(name), changeRepo(&wire.SetRepo{Name: name, Source: new("old/" + name)}))
		h.index(&wire.Commit{Id: "c1"}, name)
		h.index(&wire.Commit{Id: "c1"}, name+":refs/tags/v1")
	}
	require.Empty(h.t, h.refusal(changeRepo(&wire.SetRepo{Name: "six/kept", Source: new("kept"), KeepRefs: true})))
	require.Empty(h.t, h.refusal(changeRepo(&wire.SetRepo{Name: "six/dropped", Source: new("dropped"), DropRefs: true})))
	replace := h.prepare("six/replaced", &wire.Commit{Id: "c2"})
	replace.GetAccept().DropRefs = true
	replace.GetAccept().Growth = &wire.TableGrowth{Total: 600, PerShard: 300}
	require.Empty(h.t, h.refusal(replace))
	// It is refused. A log floor that allowed it would end what the earlier formats have left pending.
	require.NotEmpty(h.t, h.refusal(replaceKept(&wire.LostPush{Bundles: []string{"kept"}}, nil, h.Meta().Epoch)))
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
	if Format == 6 {
		replaceKeptBundle(h)
		h.storeAs(t, siftedFixture)
	}
}

// siftedFixture goes on from that of format 6, until the log floor allows a ReplaceKept.
const siftedFixture = "testdata/format6-sifted"

func replaceKeptBundle(h *history) {
	h.write(&wire.Batch{}, setPublic("six/lost"))
	lost := h.pushBundle("six/lost", &wire.Commit{Id: "c1"})
	h.write(&wire.Batch{Publish: []uint64{lost.Seq}, LostPushes: []*wire.LostPush{lost}})
	h.forgetThePast()
	quiet := h.Meta().Epoch
	h.passFloor()
	require.Empty(h.t, h.refusal(replaceKept(lost, &wire.BundleRef{Object: "rest", Salt: 9}, quiet)))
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
