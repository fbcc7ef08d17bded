package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/checkpoints"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold/foldtest"
	"github.com/spur-search/spur/internal/cluster/catalog/state/objects"
	"github.com/spur-search/spur/internal/cluster/catalog/state/placement"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

func TestRoomsAreKeptInFormat6AndGoWithTheUpgrade(t *testing.T) {
	l := foldtest.New(t)
	logRoom := func(format uint32) {
		l.Apply(func(e *fold.Entry) {
			e.Meta.Format, e.Batch.Rooms = format, []*wire.ProcessRoom{{Name: "a", Shards: []uint32{0}}}
			placement.NewTxn(e, nil, nil, checkpoints.NewTxn(e, nil, objects.NewTxn(e, nil), checkpoints.LoadFloors(l.Rows()))).KeepRooms()
		})
	}
	logRoom(6)
	require.False(t, l.Rows().IsEmpty(rows.TableRoom))
	logRoom(7)
	require.True(t, l.Rows().IsEmpty(rows.TableRoom))
}
