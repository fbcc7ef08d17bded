package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
)

func TestANewLeaderCountsTheRoomOfPendingPushes(t *testing.T) {
	knownbug.Expect(t, "a new leader gives away the room for files that pending pushes will take")
	p := twoProcesses{now: time.Unix(1, 0)}
	p.report(1000, 1000)
	row := &wire.PushRow{Push: &wire.Push{Repo: 1, Bytes: 100_000}, Commit: &wire.Commit{Number: 1}}
	p.review(p.now, map[uint32][]*state.Pending{1: {{PushRow: row, Shards: []uint32{0}}}})
	require.NotEmpty(t, p.ask("second", growth{600, 600}, 0))
}
