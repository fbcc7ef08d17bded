package access

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

// Some of these share a slot of Table.latest, and they lie on three pages.
var repos = []uint32{1, 2, pageLen - 1, pageLen + 1, pageLen + 2, 2*pageLen + 1}

// model keeps every Word at every epoch.
type model struct {
	rng     *rand.Rand
	epochs  []map[uint32]Word
	updates []*wire.Update
	horizon uint64
}

func newModel(seed uint64) *model {
	return &model{rng: rand.New(rand.NewPCG(seed, 0)), epochs: []map[uint32]Word{{}}}
}

// next returns a random update. List n belongs to owner n+100.
func (m *model) next() *wire.Update {
	epoch := uint64(len(m.epochs))
	words := maps.Clone(m.epochs[epoch-1])
	m.horizon = max(m.horizon, epoch-min(epoch, 8+m.rng.Uint64N(20)))
	u := &wire.Update{Epoch: epoch, SnapshotHorizon: m.horizon, Lists: []*wire.ListOwner{{List: uint32(epoch), Owner: uint32(epoch) + 100}}}
	for range m.rng.IntN(4) {
		repo := repos[m.rng.IntN(len(repos))]
		words[repo] = []Word{0, Public(7, m.rng.Uint32N(1500)), Private(uint32(epoch)).With(true, false)}[m.rng.IntN(3)]
		u.Access = append(u.Access, &wire.AccessChange{Repo: repo, Word: uint32(words[repo])})
	}
	m.epochs, m.updates = append(m.epochs, words), append(m.updates, u)
	return u
}

func (m *model) check(t *testing.T, table *Table) {
	require.Equal(t, []uint64{m.horizon, uint64(len(m.updates))}, []uint64{table.Horizon(), table.Epoch()})
	for epoch := m.horizon; epoch <= table.Epoch(); epoch++ {
		for _, repo := range repos {
			want := m.epochs[epoch][repo]
			if got := table.Word(repo, epoch); got != want || table.BestPopularity(repo) < want.Popularity() {
				require.Failf(t, "wrong word or popularity", "repository %d at epoch %d: %x, want %x", repo, epoch, got, want)
			}
			if want.List() != 0 && table.Owner(want) != want.List()+100 {
				require.Failf(t, "wrong owner", "list %d", want.List())
			}
		}
	}

}

func TestTableAgreesWithANaiveModel(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			m, table := newModel(seed), NewTable()
			for range 200 {
				table.Apply(m.next())
				table.Apply(m.updates[m.rng.IntN(len(m.updates))]) // A repeat does nothing.
				m.check(t, table)
			}
			require.LessOrEqual(t, len(table.history), 3*28, "history behind the horizon is dropped")
		})
	}
}

func TestCopyHoldsOneEpochWhileTheTableMovesOn(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			m, table, copied := newModel(seed), NewTable(), NewTable()
			for range 50 {
				table.Apply(m.next())
			}
			then := *m
			require.NoError(t, table.Copy(func(page *wire.AccessPage) error {
				copied.Load(page)
				table.Apply(m.next())
				return nil
			}))
			then.check(t, copied)
			for _, u := range m.updates {
				copied.Apply(u)
			}
			m.check(t, copied)
		})
	}
}

func TestCopyThatTheHorizonOvertakesFails(t *testing.T) {
	m, table := newModel(1), NewTable()
	advance := func(*wire.AccessPage) error {
		for range 50 {
			table.Apply(m.next())
		}
		return nil
	}
	require.NoError(t, advance(nil))
	require.ErrorIs(t, table.Copy(advance), ErrOvertaken)
}

func TestReadersSeeTheirEpochDuringApply(t *testing.T) {
	m, table := newModel(1), NewTable()
	for range 5000 {
		m.next()
	}
	var readers sync.WaitGroup
	for _, repo := range repos {
		readers.Go(func() {
			for epoch := uint64(0); epoch < uint64(len(m.updates)); epoch = table.Epoch() {
				if word := table.Word(repo, epoch); table.Horizon() <= epoch && word != m.epochs[epoch][repo] {
					assert.Failf(t, "wrong word", "repository %d at epoch %d", repo, epoch)
				}
			}
		})
	}
	for _, u := range m.updates {
		table.Apply(u)
	}
	readers.Wait()
}

func TestWhoCanRead(t *testing.T) {
	words := []Word{0, Public(3, 5000).With(true, true), Private(3).With(true, true), Private(4)}
	for name, c := range map[string]struct {
		reader Reader
		want   []bool
	}{
		"anonymous": {Reader{}, []bool{false, true, false, false}},
		"on list 3": {Reader{Lists: roaring.BitmapOf(0, 3)}, []bool{false, true, true, false}},
		"admin":     {Reader{Admin: true}, []bool{false, true, true, true}},
	} {
		for i, word := range words {
			require.Equal(t, c.want[i], c.reader.CanRead(word), "%s, word %x", name, word)
		}
	}
}

func TestRefsHaveWordsOfTheirOwn(t *testing.T) {
	const repo, ref, farRef = 1, wire.RefBit | 1, wire.RefBit | 100_000
	table, copied := NewTable(), NewTable()
	table.Apply(&wire.Update{Epoch: 1, Access: []*wire.AccessChange{{Repo: repo, Word: 1}, {Repo: ref, Word: 2}, {Repo: farRef, Word: 3}}})
	table.Apply(&wire.Update{Epoch: 2, Access: []*wire.AccessChange{{Repo: ref}}})
	err := table.Copy(func(page *wire.AccessPage) error {
		table.Apply(&wire.Update{Epoch: 3, Access: []*wire.AccessChange{{Repo: ref, Word: 4}}})
		copied.Load(page)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, in := range []*Table{table, copied} {
		got := [...]Word{in.Word(repo, 2), in.Word(ref, 1), in.Word(ref, 2), in.Word(farRef, 2), in.Word(farRef&^wire.RefBit, 2)}
		if got != [...]Word{1, 2, 0, 3, 0} {
			t.Errorf("the words are %v", got)
		}
	}
}
