package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

// Six gateways have called a follower until a fault. Some of them then seek a leader there, and some go on calling.
func TestAFollowerTakesOverOnlyIfItWouldHearMoreGateways(t *testing.T) {
	const gateways, step = 6, 500 * time.Millisecond
	for name, c := range map[string]struct {
		seekers, callers  int
		leaderHears       uint32
		relays, takesOver bool
	}{
		"the leader is walled in with most":     {seekers: 1, callers: 6, leaderHears: 5, takesOver: true},
		"it is walled in with half":             {seekers: 3, callers: 6, leaderHears: 3, takesOver: true},
		"it is cut off with a few":              {seekers: 4, callers: 4, leaderHears: 2, takesOver: true},
		"it is cut off with half":               {seekers: 3, callers: 3, leaderHears: 3},
		"two of three zones are cut apart":      {seekers: 2, callers: 4, leaderHears: 4},
		"one gateway's link to it is broken":    {seekers: 1, callers: 6, leaderHears: 5, relays: true},
		"only the follower's link to it is cut": {callers: 6, leaderHears: 6},
	} {
		t.Run(name, func(t *testing.T) {
			fault := time.Unix(1000, 0)
			s, takesOver := newSought(fault.Add(-claimEvery)), false
			for g := range gateways {
				s.noteCaller(fault, fmt.Sprint(g))
			}
			for now := fault.Add(step); now.Sub(fault) < 5*time.Second; now = now.Add(step) {
				for g := range c.callers {
					s.noteCaller(now, fmt.Sprint(g))
				}
				for g := range c.seekers {
					s.note(now, fmt.Sprint(g))
				}
				if c.relays {
					s.noteLeaderReached(now.Add(-claimEvery))
				}
				takesOver = takesOver || s.outdoes(now, &wire.Meta{GatewaysHeard: c.leaderHears})
			}
			require.Equal(t, c.takesOver, takesOver)
		})
	}
}
