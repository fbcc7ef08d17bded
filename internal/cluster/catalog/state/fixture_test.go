package state

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

var writeFixture = flag.Bool("write-fixture", false, "write the fixture of the newest format, which must not have been released")

// useNewestFormat writes entries that use what the newest format has added.
func useNewestFormat(h *history) {
	const marker = 7
	second := uint64(time.Second.Microseconds())
	h.write(&wire.Batch{StoreMarker: &wire.StoreMarker{Id: marker, Copies: []string{h.newObject("marker")}, Stamps: []int64{1}}, ElapsedUs: second, Deaf: true})
	h.write(&wire.Batch{Ailing: true, Archived: h.newObject("archive")})

	// An owner whose id is freed, and a 404.
	deletion := func(name string) *wire.Command {
		return &wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: name}}}
	}
	h.write(&wire.Batch{ElapsedUs: second}, setPublic("brief/r"))
	h.write(&wire.Batch{}, deletion("brief/r"))
	require.NotNil(h.t, h.resultOf(deletion("never/r")).Refusal)
	h.forgetThePast()
	h.forgetThePast()

	// Former names.
	setRepo := func(c *wire.SetRepo) *wire.Command { return &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: c}} }
	h.write(&wire.Batch{}, setRepo(&wire.SetRepo{Name: "former/a", Create: true, Source: new("somewhere")}))
	h.write(&wire.Batch{}, setRepo(&wire.SetRepo{Name: "former/a", NewName: new("former/b")}))
	h.write(&wire.Batch{}, deletion("former/b"))

	// A team with a drafted roster, which someone joins while a push is pending.
	h.write(&wire.Batch{}, setReaders("four/r", "team:four"), h.draft("four", "gil", "hal"))
	h.publish(h.push("four/r", "c1", 0))
	h.push("four/r", "c2", 0)
	h.write(&wire.Batch{ElapsedUs: second}, changeTeam("four", []string{"ivy"}, []string{"hal"}))

	repo := h.repo("four/r")
	repeat := &wire.Accept{Name: repo.Name, Repo: repo.Id, PushNumber: repo.Acknowledged.Number, Commit: repo.Acknowledged, Repeat: true, Source: "taken"}
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_Accept{Accept: repeat}, Store: new(uint64(marker))}, addToken("gil's", "gil"))

	// A repository that loses a push, takes another and is refilled, and one that still keeps its bundle.
	h.write(&wire.Batch{}, setPublic("four/healed"), setPublic("four/damaged"))
	for _, name := range []string{"four/healed", "four/damaged"} {
		lost := h.pushBundle(name, &wire.Commit{Id: "c1", Overlength: 100})
		h.write(&wire.Batch{LostPushes: []*wire.LostPush{lost}, Publish: []uint64{lost.Seq}})
		h.publish(h.pushBundle(name, &wire.Commit{Id: "c2"}).Seq)
	}
	h.publish(h.pushBundle("four/healed", &wire.Commit{Id: "c2", RefillOf: 2}).Seq)

	// A repository that is made public while a push is pending, and a process that joins a drained machine.
	h.write(&wire.Batch{}, setReaders("four/opening", "user:gil"))
	h.publish(h.push("four/opening", "c1", 0))
	h.push("four/opening", "c2", 0)
	h.write(&wire.Batch{}, setPublic("four/opening"))
	h.write(&wire.Batch{Nodes: []*wire.Node{{Name: "first", Machine: "four"}}})
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_Drain{Drain: &wire.Drain{Machine: "four", Draining: true}}})
	h.write(&wire.Batch{Nodes: []*wire.Node{{Name: "second", Machine: "four"}}})

	// A report of an entry that the log does have changes nothing.
	report := &wire.ReportLostEntry{Epoch: h.Meta().Epoch, Hash: shortHash(h.Meta()), Writer: archive.WriterOf(h.Meta().Leader)}
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_ReportLostEntry{ReportLostEntry: report}},
		&wire.Command{Kind: &wire.Command_RevokeTokens{RevokeTokens: &wire.RevokeTokens{User: "gil"}}})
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
