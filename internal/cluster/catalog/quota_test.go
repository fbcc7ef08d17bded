package catalog

import (
	"fmt"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/index/room"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
)

// fillingDisks reports each push only some periods after it was let in, and counts it as pending for longer.
type fillingDisks struct {
	quotas
	now      time.Time
	room     float64
	held     map[uint32]float64
	arriving [periodsUnreported - 1]map[uint32]float64
	pushes   int
	// token is nil if the admin pushes.
	token []byte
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
		d.room -= room.PerByte * bytes
	}
	copy(d.arriving[1:], d.arriving[:])
	d.arriving[0], d.now = map[uint32]float64{}, d.now.Add(spaceCheck)
	d.observe(d.now, leader.Space{Room: d.room, Holdings: d.held}, backlog{pushBytes: pending})
}

func (d *fillingDisks) command(id string, owner uint32) *wire.Command {
	accept := &wire.Accept{Name: fmt.Sprint("owner", owner, "/r")}
	return &wire.Command{Id: []byte(id), ByToken: d.token, Kind: &wire.Command_Accept{Accept: accept}}
}

func (d *fillingDisks) push(owner uint32, bytes uint64) *wire.Refusal {
	d.pushes++
	refusal := d.admit(d.command(fmt.Sprint(d.pushes), owner), bytes, owner)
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
	require.Nil(t, d.admit(d.command("first", 1), 100, 1))
	d.room = 0
	for range 60 {
		d.pass()
		require.Nil(t, d.admit(d.command("first", 1), 100, 1))
	}
	require.NotNil(t, d.admit(d.command("second", 1), 100, 1))
	d.room = 1 << 20
	d.pass()
	require.NotNil(t, d.admit(d.command("second", 1), 100, 1))
}

func TestAPushTokenThatNeverStopsLeavesOthersTheirRoom(t *testing.T) {
	const room = 1 << 30
	d := newFillingDisks(room)
	d.token = []byte("token")
	for period := range uint32(300) {
		for range 50 {
			d.push(1, 1<<20)
		}
		require.Nil(t, d.push(2+period, 4<<10), "in period %d", period)
		d.pass()
	}
	require.Positive(t, d.room)
	require.Less(t, d.room, room/4.0)
}

// largestPush finds the size at which owner 1's pushes are refused, once the reports have settled. None of them is stored.
func (d *fillingDisks) largestPush() int {
	for range periodsUnreported {
		d.pass()
	}
	return sort.Search(1<<40, func(bytes int) bool {
		refusal := d.push(1, uint64(bytes))
		clear(d.arriving[0])
		d.periods[0] = period{room: d.room, byOwner: map[string]float64{}}
		return refusal != nil
	})
}

func TestRefusalsTellAPushTokenNothingOfWhatItsGuessTook(t *testing.T) {
	const file = 2 << 20
	for _, token := range [][]byte{nil, []byte("token")} {
		d := newFillingDisks(50 << 20)
		d.token, d.held[1] = token, 40<<20
		before := d.largestPush()
		d.room, d.held[1] = d.room-file, d.held[1]+file/64 // The guess was wrong, and shifts the sample of holdings too.
		require.Equal(t, token != nil, d.largestPush() == before)
		d.room /= 2
		require.Less(t, d.largestPush(), int(d.room)/room.PerByte)
		d.room *= 4
		require.Greater(t, d.largestPush(), before)
	}
}

func TestRefilingsTakeTheirReserveAndAPartOfTheRoomAndThenWait(t *testing.T) {
	var q quotas
	const files, perRow = 1000, 200
	const price = files * perRow
	observe := func(reserve, room float64, asked backlog) {
		for range periodsUnreported {
			q.observe(time.Time{}, leader.Space{Room: room, RefilingReserve: reserve, BytesPerRow: perRow}, asked)
		}
	}
	observe(price, 0, backlog{refiled: 7})
	require.EqualValues(t, files, q.refilingRoom(7).Files)
	require.Zero(t, q.refilingRoom(7+files).Files, "no report shows the last one yet")
	observe(price, 0, backlog{preparing: files})
	require.Zero(t, q.refilingRoom(0).Files)

	observe(price, refilingsPart*price, backlog{postponed: 3 * files, epoch: 9})
	require.EqualValues(t, files, q.refilingRoom(0).Files, "one that waits holds no smaller ones back")
	require.Zero(t, q.refilingRoom(0).ResumeThrough)
	observe(2*price, refilingsPart*price, backlog{postponed: 3 * files, epoch: 9})
	require.EqualValues(t, 9, q.refilingRoom(0).ResumeThrough)

	observe(0, price, backlog{postponed: files})
	pushOf := func(id string) *wire.Command { return &wire.Command{Id: []byte(id)} }
	require.NotNil(t, q.admit(pushOf("large"), price/8, 1), "the refiling that waits has a claim on the room")
	require.Nil(t, q.admit(pushOf("small"), 100, 1))
}

func TestRefusalsTellAPushTokenNothingOfAFileAsLargeAsTheRoom(t *testing.T) {
	knownbug.Expect(t, "a file that takes much of the last room shows in a push token's refusals", "the token sees what its guess took")
	d := newFillingDisks(4 << 20)
	d.token = []byte("token")
	before := d.largestPush()
	d.room -= 2 << 20
	require.Equal(t, before, d.largestPush(), "the token sees what its guess took")
}

// Random letters take about their price, and as much again of the reserve for their merge.
func TestABurstBetweenTwoReportsLeavesRoomThoughItAddsToTheReserve(t *testing.T) {
	const free, size = 48 << 20, 1 << 20
	d, taken := newFillingDisks(free), 0
	for d.push(1, size) == nil {
		taken++
	}
	require.Greater(t, taken, 4)
	require.LessOrEqual(t, 2*room.PerByte*size*taken, free)
}
