package catalog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/wire"
)

// fillingDisks reports each push only some periods after it was let in, and counts it as pending for longer.
type fillingDisks struct {
	quotas
	now      time.Time
	room     float64
	held     map[uint32]float64
	arriving [periodsUnreported - 1]map[uint32]float64
	pushes   int
}

func newFillingDisks(room float64) *fillingDisks {
	d := &fillingDisks{now: time.Unix(1e9, 0), room: room, held: map[uint32]float64{}}
	d.pass()
	return d
}

func (d *fillingDisks) pass() {
	var pending uint64
	for _, period := range d.arriving {
		for _, bytes := range period {
			pending += uint64(bytes)
		}
	}
	for owner, bytes := range d.arriving[len(d.arriving)-1] {
		d.held[owner] += bytes
		d.room -= leader.DiskPerByte * bytes
	}
	copy(d.arriving[1:], d.arriving[:])
	d.arriving[0], d.now = map[uint32]float64{}, d.now.Add(spaceCheck)
	d.observe(d.now, leader.Space{Room: d.room, Holdings: d.held}, pending)
}

func (d *fillingDisks) push(owner uint32, bytes uint64) *wire.Refusal {
	d.pushes++
	refusal := d.admit(fmt.Append(nil, d.pushes), fmt.Sprint("owner", owner, "/r"), bytes, owner)
	if refusal == nil {
		d.arriving[0][owner] += float64(bytes)
	}
	return refusal
}

func TestAnOwnerWhoNeverStopsTakesMostOfTheRoomAndLeavesOthersTheirs(t *testing.T) {
	const room = 1 << 30
	for _, size := range []uint64{1 << 20, 8 << 20, 64 << 20} {
		d := newFillingDisks(room)
		for period := range uint32(300) {
			for range 50 {
				d.push(1, size)
			}
			require.Nil(t, d.push(2+period, 4<<10), "beside pushes of %d bytes, in period %d", size, period)
			d.pass()
		}
		require.Positive(t, d.room)
		require.Less(t, d.room, room/4.0)
		require.NotNil(t, d.push(1, size))
	}
}

func TestAsTheDisksFillTheLargestOwnersAreStoppedFirst(t *testing.T) {
	d := newFillingDisks(0)
	d.held = map[uint32]float64{1: 1 << 40, 2: 1 << 30, 3: 1 << 20}
	for _, step := range []struct {
		room    float64
		refused []uint32
	}{{1 << 40, nil}, {1 << 36, []uint32{1}}, {1 << 26, []uint32{1, 2}}, {1 << 16, []uint32{1, 2, 3}}, {0, []uint32{1, 2, 3, 4}}} {
		d.room = step.room
		for range periodsUnreported {
			d.pass()
		}
		var refused []uint32
		for _, owner := range []uint32{1, 2, 3, 4} {
			if refusal := d.push(owner, 100); refusal != nil {
				require.Equal(t, step.room > 0, strings.Contains(refusal.Message, fmt.Sprint("owner", owner, " over its quota")))
				refused = append(refused, owner)
			}
		}
		require.Equal(t, step.refused, refused)
	}
}

func TestEachTryOfAPushGetsTheSameVerdict(t *testing.T) {
	d := newFillingDisks(1 << 20)
	require.Nil(t, d.admit([]byte("first"), "a/r", 100, 1))
	d.room = 0
	for range 60 {
		d.pass()
		require.Nil(t, d.admit([]byte("first"), "a/r", 100, 1))
	}
	require.NotNil(t, d.admit([]byte("second"), "a/r", 100, 1))
	d.room = 1 << 20
	d.pass()
	require.NotNil(t, d.admit([]byte("second"), "a/r", 100, 1))
}
