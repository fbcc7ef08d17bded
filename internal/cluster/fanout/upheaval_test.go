package fanout

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

// adoptAll gives every gateway the layout.
func (c *wideCluster) adoptAll() {
	for i := range c.gateways {
		c.gateways[i].router.Adopt(c.layout)
	}
}

// toZone does something to every third process. No two of them are twins, and the first is process 0.
func (c *wideCluster) toZone(do func(*wideProcess, *wire.Node)) {
	for i := 0; i < len(c.processes); i += 3 {
		do(&c.processes[i], c.layout.Nodes[i])
	}
}

func TestASurvivorThatStallsAsAZoneGoesOrReturnsIsLateAndNotMissing(t *testing.T) {
	lose := func(p *wideProcess, node *wire.Node) {
		pause(&p.way)
		node.Down = true
	}
	for name, upheave := range map[string]func(*wideCluster){
		"the zone has just fallen silent": func(c *wideCluster) {
			c.toZone(func(p *wideProcess, _ *wire.Node) { pause(&p.way) })
		},
		"it has long been down": func(c *wideCluster) {
			c.toZone(lose)
			c.adoptAll()
			time.Sleep(time.Minute)
		},
		"it is back, and behind": func(c *wideCluster) {
			c.toZone(lose)
			c.adoptAll()
			time.Sleep(time.Minute)
			c.toZone(func(p *wideProcess, node *wire.Node) {
				p.slowBy(time.Millisecond)
				p.isBehind.Store(true)
				node.Down = false
			})
			c.adoptAll()
			time.Sleep(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				defer time.Sleep(2 * pingTimeout)
				c := newWideCluster()
				upheave(c)
				pause(&c.processes[1].way)
				for i := range 3 {
					round := c.search(t, c.gateways[0].Spread, &wire.View{})
					require.Len(t, append(round.answered, round.late...), len(c.shards), "search %d", i)
				}

				c.layout.Nodes[0].Down, c.layout.Nodes[1].Down = true, true
				c.adoptAll()
				round := c.search(t, c.gateways[0].Spread, &wire.View{})
				require.Equal(t, []int{len(c.shards) - 2, 0}, []int{len(round.answered), len(round.late)}, "the catalog agrees")
			})
		})
	}
}

func TestInANarrowClusterTheLossOfOneZonesWorthIsAnUpheaval(t *testing.T) {
	for zones, isUpheaval := range map[int]bool{1: false, 2: false, 3: true} {
		bubble(t, func(t *testing.T) {
			c := newWideCluster()
			c.layout.Nodes, c.layout.Placements = c.layout.Nodes[:6], nil
			for i, node := range c.layout.Nodes {
				node.Zone, node.Down = fmt.Sprint(i%zones), i%3 == 0
			}
			c.adoptAll()
			require.Equal(t, isUpheaval, c.gateways[0].surroundings.look().inUpheaval, "%d zones", zones)
		})
	}
}
