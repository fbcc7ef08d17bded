package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestRowsThatWereReadAheadHideNoWriteOfTheSameEntry(t *testing.T) {
	h := newHistory(t)
	firstPush := func(name string) *wire.Command {
		return &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{Name: name, Commit: &wire.Commit{Id: "c1"}}}}
	}
	var commands []*wire.Command
	for i := range manyCommands {
		commands = append(commands, setReaders(fmt.Sprint("o/r", i), "user:ann"), firstPush(fmt.Sprint("o/r", i)))
	}
	h.write(&wire.Batch{}, commands...)
	require.EqualValues(t, manyCommands, h.Meta().Repos)
	require.EqualValues(t, 1, h.Meta().LastOwner)
}

// BenchmarkImport times the fold of first pushes with their settings, in the entries of a leader that is behind.
func BenchmarkImport(b *testing.B) {
	const perEntry, before = 250, 200_000
	h, random := newHistory(b), rand.New(rand.NewPCG(1, 2))
	entry := func() {
		batch, bundle, tree := &wire.Batch{}, h.newObject("bundle"), h.newObject("tree")
		for seq := max(perEntry, h.Meta().LastPush) - perEntry; seq < h.Meta().LastPush; seq++ {
			batch.Publish = append(batch.Publish, seq+1)
		}
		var commands []*wire.Command
		for i := range uint64(perEntry) {
			madeAt := h.Meta().Epoch - random.Uint64N(min(10, h.Meta().Epoch))
			hash, _ := h.table.Hash(madeAt)
			commands = append(commands, &wire.Command{MadeAt: madeAt, MadeAtHash: hash, UnchangedSince: madeAt, Kind: &wire.Command_Accept{Accept: &wire.Accept{
				Name: fmt.Sprintf("owner%d/r%x", random.IntN(10_000), random.Uint64()), Settings: &wire.SetRepo{Public: new(true)},
				Commit:  &wire.Commit{Id: "c1", Tree: []*wire.Run{{Object: tree, Offset: i, Length: 1, ObjectSize: perEntry}}},
				Bundles: []*wire.BundleRef{{Object: bundle}},
			}}})
		}
		h.write(batch, commands...)
		h.payloads = nil
	}
	for range before / perEntry {
		entry()
	}
	for b.Loop() {
		entry()
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*perEntry), "µs/push")
}
