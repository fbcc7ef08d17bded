package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

// stagesInOrder has a node take some time over each push, one after the other.
func (n *node) stagesInOrder(each time.Duration) {
	ends, last := map[uint64]time.Time{}, n.now
	n.onlySlow = true
	n.stuck = func(push *wire.Push) bool {
		if _, isKnown := ends[push.Seq]; !isKnown {
			last = n.now.Add(max(0, last.Sub(n.now)) + each)
			ends[push.Seq] = last
		}
		return n.now.Before(ends[push.Seq])
	}
}

// The import keeps the quicker replica at work, so that each push finds no queue there, and an ever longer one on the twin.
func TestAnImportOfLargePushesLeavesOnlyAFarSlowerTwinBehind(t *testing.T) {
	const pushes, quickTakes = 40, 2 * time.Second
	for slower, isKept := range map[time.Duration]bool{2: true, 6: true, 30: false} {
		t.Run(fmt.Sprint(int(slower)), func(t *testing.T) {
			w := newWorld(t, 2, 2)
			slow, quick := w.nodes[0], w.nodes[1]
			slow.stagesInOrder(slower * quickTakes)
			quick.stagesInOrder(quickTakes)
			var last string
			wasLeft := false
			for step := range pushes * 6 {
				if step < pushes {
					push := w.prepare(fmt.Sprint("o/r", step), files{"x": step})
					push.GetAccept().Bytes = 20 << 20
					require.Empty(t, w.run(push))
					last = push.GetAccept().Commit.Id
				}
				w.settle(int(2 * quickTakes / time.Second))
				wasLeft = wasLeft || slow.replicas[0].applied < w.meta().Visible
			}
			w.settle(10)
			require.Equal(t, isKept, !wasLeft)
			require.Equal(t, last, w.indexed(fmt.Sprint("o/r", pushes-1)))
		})
	}
}
