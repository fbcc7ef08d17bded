package state

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// Each fixture is a log with every kind of command of its format, and a checkpoint of the catalog that read it.
// A later one goes on from the one before. Never make one anew: add one beside them for a new format.
var fixtures = []string{"testdata/format1", "testdata/format2", "testdata/format3", "testdata/format4", "testdata/format5", "testdata/format6", "testdata/format7"}

// splitFixture is a log of format 5 alone, which takes a new cluster through a whole split. The other fixtures' cluster is damaged, and so can't split.
const splitFixture = "testdata/format5-split"

// eachOpening runs a test on a fixture's log and on its checkpoint, after an entry of today's format.
func eachOpening(t *testing.T, fixture string, test func(*testing.T, *history)) {
	t.Run(filepath.Base(fixture)+"/log", func(t *testing.T) { test(t, replayFixture(t, fixture).upgraded()) })
	t.Run(filepath.Base(fixture)+"/checkpoint", func(t *testing.T) { test(t, restoreFixture(t, fixture).upgraded()) })
}

// upgraded writes the entry with which a catalog takes the lead.
func (h *history) upgraded() *history {
	h.apply(h.Position().Next(encoded(&wire.Batch{Format: Format, TimeMs: dawn.UnixMilli(), ExportPins: h.Meta().ExportPins})))
	return h
}

func readPayloads(t *testing.T, fixture string) (payloads [][]byte) {
	text, err := os.ReadFile(filepath.Join(fixture, "payloads.txt"))
	require.NoError(t, err)
	for line := range strings.FieldsSeq(string(text)) {
		payload, err := hex.DecodeString(line)
		require.NoError(t, err)
		payloads = append(payloads, payload)
	}
	return payloads
}

// replay applies a stored entry, whose commands may be refused: a 404 leaves a row too.
func (h *history) replay(payload []byte) {
	h.payloads = append(h.payloads, payload)
	results, err := h.Apply(h.Position().Next(payload), func(stamp time.Time) time.Time { return stamp })
	require.NoError(h.t, err)
	for _, result := range results {
		// The fixture of format 4 holds one refusal, since a 404 writes a row. That of format 6 adds a ReplaceKept that comes too soon.
		isExpected := result.Refusal.GetCode() == api.CodeNotFound || result.Refusal.GetMessage() == fold.ErrStale("sifting of a bundle").Message
		if h.Meta().Format < 4 || !isExpected {
			require.Nil(h.t, result.Refusal)
		}
	}
}

func replayFixture(t *testing.T, fixture string) *history {
	h := openAt(t, t.TempDir())
	for _, payload := range readPayloads(t, fixture) {
		h.replay(payload)
	}
	return h
}

func restoreFixture(t *testing.T, fixture string) *history {
	objects, dir := t.TempDir(), filepath.Join(t.TempDir(), "db")
	require.NoError(t, os.CopyFS(objects, os.DirFS(filepath.Join(fixture, "objects"))))
	store, err := objstore.OpenDir(objects)
	require.NoError(t, err)
	anchor, err := os.ReadFile(filepath.Join(fixture, "anchor"))
	require.NoError(t, err)
	kept, err := DecodeAnchor(anchor)
	require.NoError(t, err)
	require.NoError(t, checkpoint.Download(t.Context(), store, kept.List[0], dir))
	return openAt(t, dir)
}

func TestStoredFormatsOpen(t *testing.T) {
	for _, fixture := range fixtures {
		eachOpening(t, fixture, func(t *testing.T, h *history) {
			resp, err := h.search(&wire.Credentials{TokenHash: []byte("token")}, "repo:ACME/api", dawn.Add(time.Minute))
			require.NoError(t, err)
			require.Equal(t, []any{"ada", "acme/api", "c1", []uint32{1, 5, 9}, 60.0},
				[]any{resp.User, resp.Named[0].Name, resp.Named[0].Commit, resp.Shards, resp.Lag.Behind[0].Seconds})
			require.False(t, h.canRead("bob", "acme/api"))
			require.False(t, h.canRead("ada", "acme/gone"))
			require.NoError(t, h.Read(func(v *View) error {
				placed := &wire.Placement{} // Only this shard is placed, so the map shows none.
				v.rows.Get(rows.In(rows.TablePlacement).ID(0), placed)
				require.Equal(t, []any{true, []string{"n1"}, "s1"}, []any{v.Placement.Map().Nodes[0].Draining, placed.Nodes, v.Checkpoints.Of(new(uint32(0)))[0].Id})
				require.False(t, v.Objects.Collectable("example.tree.2.bbbbbbbbbbbbbbbb"))
				require.True(t, v.Objects.Collectable("example.tree.2.zzzzzzzzzzzzzzzz"))
				return nil
			}))
		})
	}
}

func TestStoredFormat2Opens(t *testing.T) {
	eachOpening(t, "testdata/format2", func(t *testing.T, h *history) {
		const app = "new/team/app"
		require.Equal(t, []bool{true, false, true}, []bool{h.canRead("cy", app), h.canRead("di", app), h.canRead("ed", app)})
		require.Equal(t, "n1", h.begin("cy", "repo:"+app, 0).Named[0].Commit)
		require.Empty(t, h.begin("flo", "repo:"+app, 0).Named[0].Commit, "a new reader waits for the pending push")
		require.Equal(t, []string{"new/lost"}, h.begin("anyone", "word", 0).Damaged)
		_, err := h.search(&wire.Credentials{TokenHash: []byte("pusher")}, "word", dawn)
		require.Equal(t, identity.ErrPushOnly(), err)
		h.view(func(v *View) {
			shard := uint32(2)
			require.Equal(t, v.Checkpoints.Of(&shard)[0].Files[0].Parts, v.Checkpoints.Renewal(&shard).BadFiles)
		})
	})
}

func TestStoredFormat3Opens(t *testing.T) {
	eachOpening(t, "testdata/format3", func(t *testing.T, h *history) {
		require.Equal(t, "c1 wait", h.sees(0, "alice", "bob"))
		resp, err := h.search(&wire.Credentials{TokenHash: []byte("session")}, "word", dawn)
		require.NoError(t, err)
		require.Equal(t, "alice", resp.User)
		require.NotEmpty(t, h.Meta().ExportPins)
	})
}

func TestStoredFormat4Opens(t *testing.T) {
	eachOpening(t, "testdata/format4", func(t *testing.T, h *history) {
		commitFor := func(user string) string { return h.begin(user, "repo:four/r", 0).Named[0].Commit }
		require.Equal(t, []string{"c1", ""}, []string{commitFor("gil"), commitFor("ivy")}, "a new member waits for the pending push")
		require.False(t, h.canRead("hal", "four/r"))
		require.Equal(t, "taken", h.repo("four/r").Source)
		require.Equal(t, []uint64{7, 3e6, 0}, []uint64{h.Meta().StoreMarker.Id, h.Meta().AgeUs, h.Meta().LostEntry})
	})
}

// dump returns all rows. It lists each chore apart, since it doesn't matter how one entry's chores are packed into rows.
func (h *history) dump() (lines []string) {
	h.view(func(v *View) {
		for k, value := range v.rows.Between(nil, nil) {
			if !slices.Contains(rows.ChoreTables, k[0]) {
				lines = append(lines, fmt.Sprintf("%q %x", k, value))
				continue
			}
			for chore := range v.rows.ChoresIn(value) {
				lines = append(lines, fmt.Sprintf("%q %q", k[:1+rows.StampLen], chore))
			}
		}
	})
	slices.Sort(lines)
	return lines
}

// A catalog that restores and one that replays must go on to judge every command alike.
func TestStoredLogStillFoldsToTheStoredRows(t *testing.T) {
	tier.Integration(t)
	for _, fixture := range slices.Concat(fixtures, []string{splitFixture, siftedFixture}) {
		require.Equal(t, restoreFixture(t, fixture).dump(), replayFixture(t, fixture).dump(), fixture)
	}
}

// After each entry the power fails, and some of what wasn't synced is lost. The catalog then replays the rest.
func TestAPowerCutAtAnyEntryOfTheUpgradeLosesNothing(t *testing.T) {
	tier.Integration(t)
	fixture := fixtures[len(fixtures)-1]
	want, payloads := restoreFixture(t, fixture).dump(), readPayloads(t, fixture)
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	h := openOn(t, fs, "db")
	for i, payload := range payloads {
		h.replay(payload)
		if i%3 == 0 {
			require.NoError(t, h.Sync())
		}
		left := openOn(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}), "db")
		for _, later := range payloads[left.Meta().Epoch:] {
			left.replay(later)
		}
		require.Equal(t, want, left.dump(), "cut after entry %d", i+1)
	}
}

// Release 8a4a678 kept web_url when a push took a repository over.
func TestATakeOverInFormat2KeepsItsLinks(t *testing.T) {
	const link = "https://example.com/{path}"
	for format, want := range map[uint32]string{2: link, 3: ""} {
		h := openAt(t, t.TempDir())
		set := &wire.SetRepo{Name: "o/a", Create: true, Source: new("first"), WebUrl: new(link)}
		accept := &wire.Accept{Name: "o/a", Repo: 1, Commit: &wire.Commit{Id: "1"}, Source: "second", TakeOver: true}
		h.apply(h.Position().Next(encoded(&wire.Batch{Format: format, Cluster: &wire.Cluster{Id: "example", Shards: 1, Replicas: 1}, Commands: []*wire.Command{
			{Id: []byte("set"), Kind: &wire.Command_SetRepo{SetRepo: set}},
			{Id: []byte("push"), Kind: &wire.Command_Accept{Accept: accept}},
		}})))
		require.Equal(t, want, h.repo("o/a").WebUrl, "format %d", format)
	}
}
