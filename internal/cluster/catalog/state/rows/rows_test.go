package rows_test

import (
	"iter"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold/foldtest"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

var name = rows.In(rows.TableName).Text("o/r")

func TestKeysSortAsTheirPartsDo(t *testing.T) {
	table := rows.In(rows.TableRef)
	ordered := []rows.Key{
		table.ID(1).Text("a"), table.ID(1).Text("a").Epoch(255), table.ID(1).Text("a").Epoch(256), table.ID(1).Text("a").End(),
		table.ID(1).Text("ab"), table.ID(255).Text("z"), table.ID(255).End(), table.ID(256).Text(""), table.End(),
	}
	require.True(t, slices.IsSortedFunc(ordered, slices.Compare))
}

func TestAnEntryReadsItsWritesBeforeAnyoneElseDoes(t *testing.T) {
	l := foldtest.New(t)
	l.Apply(func(e *fold.Entry) {
		e.Rows.Set(name, []byte("new"))
		own, _ := e.Rows.Bytes(name)
		require.Equal(t, "new", string(own))
		require.False(t, e.Rows.IsEmpty(rows.TableName))
		require.True(t, l.Rows().IsEmpty(rows.TableName))
	})
	stored, _ := l.Rows().Bytes(name)
	require.Equal(t, "new", string(stored))
}

func TestAVersionedRowKeepsEachValueUntilTheHorizonPassesIt(t *testing.T) {
	l := foldtest.New(t)
	want := map[uint64]string{l.Meta.Epoch: ""}
	for _, value := range []string{"first", "second", "", "third"} {
		epoch := l.Apply(func(e *fold.Entry) {
			e.Rows.SetVersion(name, []byte("replaced within the entry"))
			e.Rows.SetVersion(name, []byte(value))
		})
		want[epoch] = value
	}
	for epoch, value := range want {
		require.Equal(t, value, string(l.Rows().ValueAt(name, epoch)), "epoch %d", epoch)
	}
	l.PassHorizon(func(e *fold.Entry, _ byte, target rows.Key) {
		require.False(t, e.Rows.IsExpiredDeletion(target, e.Meta.SnapshotHorizon), "the row was set again after its deletion")
	})
	require.True(t, l.Rows().IsEmpty(rows.TableHistory))
	require.Equal(t, "third", string(l.Rows().ValueAt(name, rows.Now)))
}

func TestARowThatWasReadAheadHidesNoWrite(t *testing.T) {
	l := foldtest.New(t)
	l.Apply(func(e *fold.Entry) { e.Rows.Set(name, []byte("old")) })
	l.Apply(func(e *fold.Entry) {
		next := e.Rows.ReadAhead([][]rows.Key{{name}})
		e.Rows.Delete(name)
		next()
		_, exists := e.Rows.Bytes(name)
		require.False(t, exists)
	})
}

func TestAnEntryThatHasMetABadRowStoresNothing(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()
	w := rows.NewWriter(db, 1, 0)
	defer w.Close()
	w.Set(name, []byte{0xff})
	w.Get(name, &wire.Repo{})
	require.ErrorIs(t, w.Commit(), rows.ErrDamaged)
	require.True(t, new(rows.NewReader(db)).IsEmpty(rows.TableName))
}

func TestEachScanOfAnEntrySeesTheWritesBeforeIt(t *testing.T) {
	l := foldtest.New(t)
	first, second := rows.In(rows.TableName), rows.In(rows.TableName+1)
	l.Apply(func(e *fold.Entry) {
		e.Rows.Set(first.ID(1), []byte("a"))
		e.Rows.Set(first.ID(2), []byte("b"))
	})
	values := func(scan iter.Seq2[rows.Key, []byte]) (all string) {
		for _, value := range scan {
			all += string(value)
		}
		return all
	}
	l.Apply(func(e *fold.Entry) {
		e.Rows.Delete(first.ID(1))
		e.Rows.Set(first.ID(3), []byte("c"))
		e.Rows.Set(second.ID(1), []byte("d"))
		require.Equal(t, "bcd", values(e.Rows.Between(first, second.ID(2))))
		e.Rows.Set(first.ID(1), []byte("e"))
		e.Rows.Delete(first.ID(3))
		require.Equal(t, "eb", values(e.Rows.Under(first)))
		e.Rows.Set(second.ID(1), []byte("f"))
		require.Equal(t, "ebf", values(e.Rows.UnderEach(slices.Values([]rows.Key{first, second}))))
	})
	require.Equal(t, "ebf", values(l.Rows().Between(first, second.End())))
}

func TestAnEntryFindsStoredRowsInAnyOrderAndNoneByAPrefix(t *testing.T) {
	l := foldtest.New(t)
	l.Apply(func(e *fold.Entry) {
		for _, id := range []uint32{2, 4, 6} {
			e.Rows.Set(name.ID(id), rows.IDBytes(id))
		}
	})
	l.Apply(func(e *fold.Entry) { e.Rows.Delete(name.ID(4)) })
	l.Apply(func(e *fold.Entry) {
		var found []uint32
		for _, k := range []rows.Key{name.ID(6), name, name.ID(1), name.ID(2), name.ID(2).ID(0), name.ID(4), name.ID(7)} {
			if value, exists := e.Rows.Bytes(k); exists {
				found = append(found, rows.ReadID(value))
			}
		}
		require.Equal(t, []uint32{6, 2}, found)
	})
}
