package leader

import (
	"cmp"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/wire"
)

// A gateway gives a slow replica's turns to its twin, and hedges to that twin. Neither helps a shard whose replicas are all on slow
// machines, and every wide search waits for that shard. So one of its processes trades all of its shards with a process on a quick
// machine whose twins are quick too. The slow machines then have only quick twins.
//
// The two have the same zone and weight, and twins in the same zones. So a trade changes no load, run or zone, and nothing ever undoes it.
// It is logged at once, as stand-ins whose home is the other process. So any leader finishes it, by the rules of every other move.
//
// A process measures its own machine, with work that no caller chooses: see package slowness. A trade takes the word of
// each of a shard's machines, against the median of all. See journal/slow-twins.md.

const (
	// A machine becomes slow at slowFrom times the median one's time, and stays so down to quickUpTo.
	slowFrom, quickUpTo = 1.4, 1.2
	// leastCompared machines must have a figure, and over half of all processes.
	leastCompared = 9
	// A machine must have been slow or quick for leastSpell, and for as long as it takes to copy its replicas at spellBytesPerSecond.
	// That is a tenth of a copy's rate, so no process spends much of its time on trades, however often speeds change.
	leastSpell, spellBytesPerSecond = 20 * time.Second, 8 << 20
	// One trade for every processesPerTrade may be under way, and each copies one replica at a time. After the first so many, as many begin in each tradeWindow.
	processesPerTrade, tradeWindow = 20, 5 * time.Minute
	// All trades rest while over one in processesPerAbsence is out of use, as when a zone is lost.
	processesPerAbsence = 10
)

// speed is what the leader makes of a process's machine.
type speed struct {
	// workNs is as in its last report.
	workNs uint32
	// slowness is that as a multiple of the median machine's, or zero if either is unknown.
	slowness float64
	// isSlow has been as it is since spellBegan.
	isSlow     bool
	spellBegan time.Time
}

func (s *speed) rate(now time.Time, slowness float64) {
	isSlow := slowness >= slowFrom || s.isSlow && slowness > quickUpTo
	if isSlow != s.isSlow || s.slowness == 0 {
		s.spellBegan = now
	}
	s.slowness, s.isSlow = slowness, isSlow
}

// rateMachines leaves out the processes on loopback, which share one host whatever machines they name.
func (p *planner) rateMachines() {
	isMeasured := func(n *node) bool { return n.isOpen && n.workNs > 0 && n.loopbackDevice == nil }
	var times []uint32
	machines := map[string]bool{}
	for _, n := range p.open {
		if isMeasured(n) {
			times, machines[n.logged.Machine] = append(times, n.workNs), true
		}
	}
	slices.Sort(times)
	areComparable := len(machines) >= leastCompared && 2*len(times) > len(p.survey.roster.layout.Nodes)
	for _, n := range p.survey.roster.nodes {
		var slowness float64
		if areComparable && isMeasured(n) {
			slowness = float64(n.workNs) / float64(times[len(times)/2])
		}
		n.rate(p.survey.now, slowness)
	}
}

func (p *planner) hasLasted(n *node) bool {
	copying := time.Duration(int64(len(n.held))*p.disks.replicaBytes/spellBytesPerSecond) * time.Second
	return p.survey.now.Sub(n.spellBegan) >= max(leastSpell, copying)
}

// slownessOf returns that of a shard's quickest replica if it has several, and all have long been slow. Otherwise it is zero.
func (p *planner) slownessOf(shard uint32) float64 {
	nodes := p.nodesOf(shard)
	if len(nodes) < 2 || slices.ContainsFunc(nodes, func(n *node) bool { return !n.isSlow || !p.hasLasted(n) }) {
		return 0
	}
	return slices.MinFunc(nodes, bySlowness).slowness
}

func bySlowness(a, b *node) int { return cmp.Compare(a.slowness, b.slowness) }

// isTraded tells a trade's stand-in from one that was rebuilt.
func isTraded(standIn *wire.StandIn) bool { return standIn.Processes == 0 }

// tradedReplica is one that a trade has yet to move.
type tradedReplica struct {
	shard    uint32
	from, to *node
}

// Trade is one that the leader has decided on, for its log.
type Trade struct {
	// Shard has only slow replicas. Slow names one of their processes, which trades with Quick.
	Shard       uint32
	Slow, Quick string
	// The shard's quickest replica takes Slowness times as long as the median machine.
	Slowness float64
	// Replicas is how many will move.
	Replicas int
}

// TakeTrade returns the trade that a decision has begun since the last call, or nil.
func (l *Leader) TakeTrade() *Trade {
	begun := l.begunTrade
	l.begunTrade = nil
	return begun
}

// trades is those that are under way. One is not while neither of its processes can take a replica, and balancing then treats them as any others.
type trades struct {
	processes map[*node]bool
	// movable has their replicas whose shards are settled.
	movable []tradedReplica
}

func (p *planner) reserveTrades() trades {
	t := trades{processes: map[*node]bool{}}
	var waiting []tradedReplica
	for shard, set := range p.sets.All() {
		for _, standIn := range set.standIns {
			from, to := p.survey.roster.nodes[standIn.Node], p.survey.roster.nodes[standIn.Home]
			if !isTraded(standIn) || to == nil || to.logged == nil {
				continue
			}
			if from == set.leaving || p.mayTake(to, shard, from) {
				t.processes[from], t.processes[to] = true, true
			}
			if from != set.leaving {
				waiting = append(waiting, tradedReplica{shard, from, to})
			}
		}
	}
	for _, r := range waiting {
		if !t.processes[r.from] {
			continue
		}
		if p.sets.At(r.shard).settled {
			t.movable = append(t.movable, r)
		}
		p.reserve(r.shard, r.from, r.to)
	}
	return t
}

// trade takes the next steps of the trades that are under way, and may begin one. It comes last, so other changes have taken the processes that they need.
func (p *planner) trade(t trades) {
	processes := len(p.survey.roster.layout.Nodes) - p.survey.drained()
	if p.survey.meta.HoldsMoves() || (processes-len(p.open))*processesPerAbsence > processes {
		return
	}
	// The slow shards move first, which is all of a trade's gain. Then the two processes take turns, so neither needs much room.
	slices.SortStableFunc(t.movable, func(a, b tradedReplica) int {
		return cmp.Or(cmp.Compare(p.slownessOf(b.shard), p.slownessOf(a.shard)), len(b.from.held)-len(a.from.held))
	})
	for _, r := range t.movable {
		if r.from.restoring+r.to.restoring == 0 && p.mayTake(r.to, r.shard, r.from) {
			p.move(r.shard, r.from, r.to)
		}
	}
	most := max(1, processes/processesPerTrade)
	owed := max(0, p.survey.tradesPaidUntil.Sub(p.survey.now)) + tradeWindow/time.Duration(most)
	if len(t.processes)/2 >= most || owed > tradeWindow {
		return
	}
	if begun := p.beginTrade(t.processes); begun != nil {
		p.survey.begunTrade, p.survey.tradesPaidUntil = begun, p.survey.now.Add(owed)
	}
}

// beginTrade looks for one that helps the slowest shard, and may return nil. Of its processes, it prefers the one that has most such shards.
func (p *planner) beginTrade(trading map[*node]bool) *Trade {
	type need struct{ worst, sum float64 }
	needs, worstShard := map[*node]need{}, map[*node]uint32{}
	for shard, set := range p.sets.All() {
		slowness := p.slownessOf(shard)
		if slowness == 0 {
			continue
		}
		for _, n := range set.nodes {
			if slowness > needs[n].worst {
				worstShard[n] = shard
			}
			needs[n] = need{max(needs[n].worst, slowness), needs[n].sum + slowness}
		}
	}
	if len(needs) == 0 {
		return nil
	}
	able := slices.DeleteFunc(slices.Clone(p.hosts), func(n *node) bool { return trading[n] || !p.mayTrade(n) })
	slow := slices.DeleteFunc(slices.Clone(able), func(n *node) bool { return needs[n].worst == 0 })
	slices.SortStableFunc(slow, func(a, b *node) int {
		return cmp.Or(cmp.Compare(needs[b].worst, needs[a].worst), cmp.Compare(needs[b].sum, needs[a].sum), bySlowness(a, b))
	})
	partners := p.quickAmongQuick(able)
	for _, n := range slow {
		if i := slices.IndexFunc(partners, func(partner *node) bool { return p.suitEachOther(n, partner) }); i >= 0 {
			p.promise(n, partners[i])
			p.promise(partners[i], n)
			return &Trade{worstShard[n], n.name, partners[i].name, needs[n].worst, len(n.held) + len(partners[i].held)}
		}
	}
	return nil
}

func (p *planner) mayTrade(n *node) bool {
	isUnsettled := func(shard uint32) bool { return !p.sets.At(shard).settled }
	return len(n.held) > 0 && n.guests == 0 && !slices.ContainsFunc(n.held, isUnsettled)
}

// twinsOf returns the other processes that hold any of a process's shards.
func (p *planner) twinsOf(n *node) (twins []*node) {
	for _, shard := range n.held {
		for _, other := range p.nodesOf(shard) {
			if other != n && !slices.Contains(twins, other) {
				twins = append(twins, other)
			}
		}
	}
	return twins
}

// quickAmongQuick returns those of some processes that have long been quick, as have all their twins. The quickest come first.
func (p *planner) quickAmongQuick(nodes []*node) (quick []*node) {
	isDoubtful := func(n *node) bool { return n.slowness == 0 || n.slowness > quickUpTo || !p.hasLasted(n) }
	slowest := map[*node]float64{}
	for _, n := range nodes {
		if group := append(p.twinsOf(n), n); !slices.ContainsFunc(group, isDoubtful) {
			quick, slowest[n] = append(quick, n), slices.MaxFunc(group, bySlowness).slowness
		}
	}
	slices.SortStableFunc(quick, func(a, b *node) int { return cmp.Compare(slowest[a], slowest[b]) })
	return quick
}

// suitEachOther compares the zones of their twins too, so that the loss of a zone still gives each machine only half as much again.
func (p *planner) suitEachOther(a, b *node) bool {
	twinsZones := func(n *node) (zones []string) {
		for _, twin := range p.twinsOf(n) {
			zones = append(zones, twin.logged.Zone)
		}
		return slices.Compact(slices.Sorted(slices.Values(zones)))
	}
	takesAll := func(from, to *node) bool {
		return !slices.ContainsFunc(from.held, func(shard uint32) bool { return !p.mayTake(to, shard, from) })
	}
	return a.logged.Zone == b.logged.Zone && a.capacity == b.capacity && slices.Equal(twinsZones(a), twinsZones(b)) && takesAll(a, b) && takesAll(b, a)
}

// promise makes each of a process's replicas a stand-in for another process.
func (p *planner) promise(from, to *node) {
	for _, shard := range from.held {
		set := p.sets.At(shard)
		set.standIns = slices.DeleteFunc(slices.Clone(set.standIns), func(old *wire.StandIn) bool { return old.Node == from.name })
		set.standIns = append(set.standIns, &wire.StandIn{Node: from.name, Home: to.name})
		p.list(shard, set.nodes)
	}
}
