package fanout

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/wire"
)

const (
	// With fewer than leastOnMachine processes on a machine, a batch seldom calls two of them.
	leastOnMachine = 4
	// A process of a release that can't forward is tried again after oldReleaseRest, since it may have been upgraded.
	oldReleaseRest = 30 * time.Second
)

// machine is the shard processes that share a host.
//
// A packet between machines costs both ends several times what one within a machine does, and a wide search would send hundreds. So its brief
// calls for a machine all go to one process there, the proxy, which forwards them and sends their answers back together. See mux.Server.Forward.
//
// The gateway still chooses each replica, and times, hedges and judges each call. A proxy only carries bytes, so it needs no map and can't
// change an answer. A call that a proxy fails or seems to have lost is made again directly, so it is never evidence that a shard is missing.
type machine struct {
	// peers is in the map's order, which is the same for all gateways.
	peers []*Peer
}

// groupByMachine tells each of a map's peers whom it shares a host with.
func groupByMachine(nodes []*wire.Node, peers map[peerKey]*Peer) {
	machines := map[string]*machine{}
	for _, node := range nodes {
		if machines[node.Machine] == nil {
			machines[node.Machine] = &machine{}
		}
		m := machines[node.Machine]
		m.peers = append(m.peers, peers[keyOf(node)])
	}
	for name, m := range machines {
		shared := m
		if name == "" || len(m.peers) < leastOnMachine {
			shared = nil
		}
		for _, peer := range m.peers {
			peer.machine.Store(shared)
		}
	}
}

// proxy returns the first process that is fit to forward, or nil. It seldom changes, so a batch's calls and their hedges share one connection.
func (m *machine) proxy(now time.Duration) *Peer {
	for _, peer := range m.peers {
		if h := peer.read(); h.stateAt(now) == healthy && now >= time.Duration(peer.proxiesFrom.Load()) {
			return peer
		}
	}
	return nil
}

// proxyFor returns who is to forward a call, or nil if it goes directly. Only direct calls can tell whether a peer that has failed is back.
func (s *scatterer[Resp]) proxyFor(c *call, peerState state, now time.Duration) *Peer {
	m := c.peer.machine.Load()
	avoidsProxies := func(g *group) bool { return g.avoidsProxies }
	if m == nil || s.batcher == nil || !s.brief || peerState != healthy || c.Insist || slices.ContainsFunc(c.groups, avoidsProxies) {
		return nil
	}
	if proxy := m.proxy(now); proxy != c.peer {
		return proxy
	}
	return nil
}

// link returns the peer to which the call is sent.
func (c *call) link() *Peer {
	if c.proxy != nil {
		return c.proxy
	}
	return c.peer
}

// restAfterFailure returns for how long the call's proxy isn't to be used. It is zero unless the call has failed and the proxy may be the cause.
func (c *call) restAfterFailure() time.Duration {
	switch code := status.Code(c.err); {
	case c.proxy != nil && code == codes.Unimplemented:
		return oldReleaseRest
	case c.proxy != nil && code == codes.Unavailable:
		return suspicion
	default:
		return 0
	}
}

// proxySeemsStuck reports whether the call's proxy has said nothing at all for pingAfter. A proxy on an overloaded machine does pass
// other answers back, so this repeats no call in an overload.
func (c *call) proxySeemsStuck(now time.Duration) bool {
	return c.proxy != nil && now-max(c.began, c.proxy.read().heard) >= pingAfter
}

// bypassProxy gives up a forwarded call and rests its proxy. It returns the groups to ask again, which try the call's peer next, and directly.
func (s *scatterer[Resp]) bypassProxy(c *call, rest time.Duration) []*group {
	c.proxy.caller.Abandon(&c.Call)
	c.proxy.proxiesFrom.Store(int64(clock() + rest))
	c.proxy.ping()
	delete(s.inFlight, c)
	for _, g := range c.groups {
		g.shards = s.unanswered(g.shards)
		g.avoidsProxies = true
		g.untried = slices.Insert(g.untried, 0, c.peer)
	}
	return c.groups
}
