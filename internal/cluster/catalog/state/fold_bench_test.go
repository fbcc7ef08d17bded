package state

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

const (
	wideShards = 2016
	// An import's entries have importedPerEntry pushes, and the peak's peakPerEntry. Each is published entriesPending later.
	importedPerEntry, peakPerEntry, entriesPending = 250, 32, 16
)

// wideHistory makes the entries of a wide cluster's leader, and times their fold.
type wideHistory struct {
	*history
	random  *rand.Rand
	folding time.Duration
}

func newWideHistory(b *testing.B, repos int) *wideHistory {
	w := &wideHistory{history: openAt(b, b.TempDir()), random: rand.New(rand.NewPCG(1, 2))}
	w.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: wideShards, Replicas: 1}})
	for range repos / importedPerEntry {
		w.importSome()
	}
	return w
}

// fold applies an entry whose pushes share their objects, and have so many files each.
func (w *wideHistory) fold(pushes []*wire.Accept, files int, horizon uint64) {
	meta, bundle, tree := w.Meta(), w.newObject("bundle"), w.newObject("tree")
	batch := &wire.Batch{Format: Format, TimeMs: dawn.UnixMilli(), Visible: meta.Epoch + 1, SnapshotHorizon: horizon}
	for seq := meta.LastPush - uint64(len(w.pushes.ByRepo)) + 1; seq+entriesPending*uint64(len(pushes)) <= meta.LastPush; seq++ {
		batch.Publish = append(batch.Publish, seq)
	}
	for i, push := range pushes {
		shards := roaring.New()
		for range files {
			shards.Add(w.random.Uint32N(wideShards))
		}
		push.Bytes = uint64(files) * 8000
		push.Shards, push.Bundles = wire.EncodeBitmap(shards), []*wire.BundleRef{{Object: bundle}}
		push.Commit.Id, push.Commit.Branch = fmt.Sprintf("%040x", w.random.Uint64()), "main"
		push.Commit.Tree = append(push.Commit.Tree, &wire.Run{Object: tree, Offset: uint64(i), Length: 1, ObjectSize: uint64(len(pushes))})
		madeAt := meta.Epoch - w.random.Uint64N(min(10, meta.Epoch))
		hash, _ := w.table.Hash(madeAt)
		cmd := &wire.Command{Id: wire.NewCommandID(), MadeAt: madeAt, MadeAtHash: hash, UnchangedSince: madeAt, Kind: &wire.Command_Accept{Accept: push}}
		batch.Commands = append(batch.Commands, cmd)
	}
	entry := w.Position().Next(encoded(batch))
	began := time.Now()
	w.apply(entry)
	w.folding += time.Since(began)
	w.payloads = nil
}

func (w *wideHistory) importSome() {
	var pushes []*wire.Accept
	for range importedPerEntry {
		owner := w.random.IntN(10_000)
		settings := &wire.SetRepo{Public: new(w.random.IntN(10) >= 3)}
		if !*settings.Public {
			settings.Readers = &wire.Readers{Principals: []string{fmt.Sprint("team:t", owner), fmt.Sprint("user:u", w.random.IntN(3))}}
		}
		pushes = append(pushes, &wire.Accept{Name: fmt.Sprintf("owner%d/r%x", owner, w.random.Uint64()), Settings: settings, Commit: &wire.Commit{}})
	}
	w.fold(pushes, 60, 0)
}

// time reports the time that the fold takes for each push, of which an entry has so many.
func (w *wideHistory) time(b *testing.B, perEntry int, entry func()) {
	w.folding = 0
	for b.Loop() {
		entry()
	}
	b.ReportMetric(float64(w.folding.Microseconds())/float64(b.N*perEntry), "µs/push")
}

// BenchmarkImport times first pushes with their settings, in the entries of a leader that is behind.
func BenchmarkImport(b *testing.B) {
	w := newWideHistory(b, 150_000)
	w.time(b, importedPerEntry, w.importSome)
}

// BenchmarkPeak times small pushes to repositories all over the catalog, while the snapshot horizon moves.
func BenchmarkPeak(b *testing.B) {
	const stride, entriesKept = 7919, 300
	w, id := newWideHistory(b, 150_000), uint32(0)
	settled := w.Meta().LastRepo - 2*entriesPending*importedPerEntry
	w.time(b, peakPerEntry, func() {
		var pushes []*wire.Accept
		w.view(func(v *View) {
			for range peakPerEntry {
				id = (id+stride)%settled + 1
				repo := v.Repos.At(id, v.Meta().Epoch)
				pushes = append(pushes, &wire.Accept{Name: repo.Name, Repo: id, PushNumber: repo.Acknowledged.Number, Commit: &wire.Commit{}})
			}
		})
		w.fold(pushes, 7, w.Meta().Epoch-entriesKept)
	})
}

// BenchmarkGetRepoInAnImport times the read with which each push begins, while 4,000 others are pending.
func BenchmarkGetRepoInAnImport(b *testing.B) {
	w := newWideHistory(b, 10_000)
	for b.Loop() {
		w.view(func(v *View) {
			resp, err := v.Search.GetRepo(&wire.GetRepoRequest{Credentials: &wire.Credentials{Admin: true}, Name: "owner1/new"}, dawn)
			require.NoError(b, err)
			require.NotZero(b, resp.OthersPendingBytes)
		})
	}
}
