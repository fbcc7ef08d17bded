package fanout

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/wire"
)

const (
	// A machine with at least leastOnMachine processes is a cell by itself. No cell has over cellSize, which is
	// about the square root of the widest cluster's routes, so that a relay and a gateway send as many packets.
	leastOnMachine, cellSize = 4, 24
	// leastRelayed calls are worth a relay on another machine, which is one more that may stall.
	leastRelayed = 4
	// surelyLate is when a relayed call is repeated directly, though its relay seems sound. The link between the two may be cut.
	surelyLate = 200 * time.Millisecond
	// A process isn't used as a relay for relayRest once it has seemed cut off from its cell, or has turned out to be of a release that can't relay.
	relayRest = 30 * time.Second
)

// cell is shard processes that relay for each other: those of one machine, or neighbours in one zone.
//
// A wide request calls hundreds of processes, and their packets would cost its gateway more than all else. So the calls for a cell
// go in one packet to one of the processes that are called. That relay passes the others on, and sends their answers back together.
//
// The gateway still chooses each replica, and times, hedges and judges each call. A relay only carries bytes, so it needs no map and
// can't change an answer. Each request has other relays, and a call that is late behind one is hedged as any other is. If that
// fails, the process is called directly. A relayed call that fails or is lost is never evidence that a shard is missing.
type cell struct {
	// isMachine says that the relay's packets don't leave its machine, and that it stalls when the others do.
	isMachine bool
	// relay, if set, is a process that does nothing else.
	relay *Peer
}

// cellsOf groups a map's processes, given each shard's replicas in order. It returns each one's cell by name.
func cellsOf(nodes []*wire.Node, replicas iter.Seq2[uint32, []*wire.Node]) map[string]*cell {
	onMachine := map[string]int{}
	for _, node := range nodes {
		onMachine[node.Machine]++
	}
	// A request mostly asks the replicas of one index, and so all of a cell or none.
	type place struct {
		zone, machine string
		replicaIndex  int
	}
	cells, filling, members := map[string]*cell{}, map[place]*cell{}, map[*cell]int{}
	for _, holders := range replicas {
		for index, node := range holders {
			if cells[node.Name] != nil {
				continue
			}
			at, isMachine := place{zone: node.Zone, replicaIndex: index}, onMachine[node.Machine] >= leastOnMachine
			if isMachine {
				at = place{machine: node.Machine}
			}
			if filling[at] == nil || members[filling[at]] == cellSize {
				filling[at] = &cell{isMachine: isMachine}
			}
			cells[node.Name] = filling[at]
			members[filling[at]]++
		}
	}
	return cells
}

// shareRelays gives the calls for each cell a relay, if it may. It returns the calls by the packet in which they leave.
func shareRelays(calls []call, rotation uint64, mayRelay bool) (packets [][]*call) {
	byCell := map[*cell]int{}
	now := clock()
	for i := range calls {
		c := &calls[i]
		in := c.peer.cell.Load()
		at, isKnown := byCell[in]
		switch {
		case !mayRelay || in == nil || !c.mayBeRelayed(now):
			packets = append(packets, []*call{c})
		case isKnown:
			packets[at] = append(packets[at], c)
		default:
			byCell[in] = len(packets)
			packets = append(packets, []*call{c})
		}
	}
	for in, at := range byCell {
		together := packets[at]
		var relay *Peer
		if in.isMachine || len(together) >= leastRelayed {
			relay = in.relay
		}
		if relay == nil {
			packets[at] = together[:1]
			packets = slices.AppendSeq(packets, slices.Chunk(together[1:], 1))
			continue
		}
		for _, c := range together {
			if c.peer != relay {
				c.goThrough(relay)
			}
		}
	}
	return packets
}

// mayBeRelayed is false for a repeat of a relayed call, and for a peer that may be gone. Only direct calls can tell.
func (c *call) mayBeRelayed(now time.Duration) bool {
	isRepeat := slices.ContainsFunc(c.groups, func(g *group) bool { return g.avoidsRelays || g.relayedTo(c.peer) != nil })
	state := c.health.stateAt(now)
	return !isRepeat && !c.Insist && state != suspect && state != down
}

// chooseRelay returns the quicker of two peers that can relay, or nil. The rotation says which two, so the searches of a batch agree.
func chooseRelay(calls []*call, rotation uint64, now time.Duration) *Peer {
	var room [2]*call
	fit, first := room[:0], int(draw(rotation)*float64(len(calls)))
	for turn := 0; turn < len(calls) && len(fit) < len(room); turn++ {
		c := calls[(first+turn)%len(calls)]
		if !c.health.pinging && now >= time.Duration(c.peer.relaysFrom.Load()) {
			fit = append(fit, c)
		}
	}
	if len(fit) == 0 {
		return nil
	}
	return slices.MinFunc(fit, func(a, b *call) int { return cmp.Compare(a.health.latency, b.health.latency) }).peer
}

// goThrough also leaves the call's peer to be tried directly.
func (c *call) goThrough(relay *Peer) {
	c.relay, c.To = relay, c.peer.address
	for _, g := range c.groups {
		g.relayed = append(g.relayed, c)
		g.untried = append(g.untried, c.peer)
	}
}

// link returns the peer to which the call is sent.
func (c *call) link() *Peer { return cmp.Or(c.relay, c.peer) }

// relayedTo returns the group's relayed call to a peer, or nil.
func (g *group) relayedTo(peer *Peer) *call {
	for _, c := range g.relayed {
		if c.peer == peer {
			return c
		}
	}
	return nil
}

// isWorthRepeating reports whether a direct call may be quicker than this relayed one, which is late.
func (c *call) isWorthRepeating(now time.Duration) bool {
	relayMayHaveStalled := !c.peer.cell.Load().isMachine && c.relay.read().heardDirectly < c.began
	return c.ended || relayMayHaveStalled || now-c.began >= surelyLate
}

// relayIsCutOff takes a relayed call that may have been lost. It reports whether the relay has answered its own call and
// passed back nothing else, and if so has it rest. A busy machine would be slow with its own call too.
func (c *call) relayIsCutOff(now time.Duration) bool {
	for _, other := range c.packet {
		if isRelaysOwn := other.relay == nil; other.ended != isRelaysOwn {
			return false
		}
	}
	c.relay.relaysFrom.Store(int64(now + relayRest))
	return true
}

// relayIsTooOld reports whether the call failed because its relay is of a release that has no relays, and if so notes that.
func (c *call) relayIsTooOld() bool {
	if c.relay == nil || status.Code(c.err) != codes.Unimplemented {
		return false
	}
	c.relay.relaysFrom.Store(int64(clock() + relayRest))
	return true
}
