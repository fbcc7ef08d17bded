package fold_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold/foldtest"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
)

func TestVersionsGrowAndNameTheirEpoch(t *testing.T) {
	l := foldtest.New(t)
	var last uint64
	for range 100 {
		l.Apply(func(e *fold.Entry) {
			for _, serial := range []int{0, 1, 1023} {
				e.Serial = serial
				require.Greater(t, e.Version(), last)
				require.Equal(t, e.Meta.Epoch, fold.EpochOf(e.Version()))
				last = e.Version()
			}
		})
	}
}

func TestTheLowestFreeIDIsGivenBeforeANewOne(t *testing.T) {
	foldtest.New(t).Apply(func(e *fold.Entry) {
		e.Meta.LastList = 9
		e.Rows.Set(rows.In(rows.TableFreeList).ID(7), nil)
		e.Rows.Set(rows.In(rows.TableFreeList).ID(3), nil)
		for _, want := range []uint32{3, 7, 10} {
			require.Equal(t, want, e.NewID(rows.TableFreeList, &e.Meta.LastList))
		}
	})
}

func TestAHorizonPassesWholeEntriesAndAtLeastOne(t *testing.T) {
	l := foldtest.New(t)
	queueChores := func(e *fold.Entry) {
		for range 2 * fold.ExtraChores {
			e.Rows.Later(rows.TableAtHorizon, rows.ChoreDelete, rows.In(rows.TableResult))
		}
	}
	first, second := l.Apply(queueChores), l.Apply(queueChores)
	l.Apply(func(e *fold.Entry) {
		require.Equal(t, first, e.Reach(rows.TableAtHorizon, 0, second))
		require.True(t, e.CatchingUp)
		queueChores(e)
		require.Equal(t, second, e.Reach(rows.TableAtHorizon, 0, second), "an entry may pass as much as it adds")
	})
}
