package leader

import (
	"cmp"
	"slices"
)

// A search makes one call for each run of neighbouring shards that a process holds.
// So repairs and moves go where they lengthen a run, and break as few as they can.

const (
	// maxMoves bounds the work of one round of balancing, each move of which looks at every shard.
	maxMoves = 128
	// A small zone's processes are fuller than the others for good. So once maxUnfilled machines
	// of a zone have found no replica to take, the round doesn't look for its fuller ones.
	maxUnfilled = 4
)

// neighbours returns how many of the two shards beside one a node holds, and is to keep.
func (p *planner) neighbours(n *node, shard uint32) (count int) {
	for _, beside := range []uint32{shard - 1, shard + 1} {
		if slices.Contains(p.nodesOf(beside), n) && p.sets.At(beside).leaving != n {
			count++
		}
	}
	return count
}

// distance returns how far a shard is from the nearest that a node holds. An empty node suits any.
func (p *planner) distance(n *node, shard uint32) int {
	if p.neighbours(n, shard) > 0 {
		return 0
	}
	held := n.held
	if len(held) == 0 {
		return 1
	}
	i, _ := slices.BinarySearch(held, shard)
	return min(apart(held[max(0, i-1)], shard), apart(held[min(i, len(held)-1)], shard))
}

func apart(a, b uint32) int { return int(max(a, b) - min(a, b)) }

// bestHost returns which of the suitable nodes should build a replica, or nil. That is the one that a recount names, or one
// below its share in which it continues a run, or else the nearest of those that it leaves least full.
func (p *planner) bestHost(shard uint32, suits func(*node) bool) (best *node) {
	if i := slices.IndexFunc(p.survey.recount[shard], suits); i >= 0 {
		return p.survey.recount[shard][i]
	}
	for _, n := range p.nodesOf(shard - 1) {
		if n.load < p.fairShare(n) && suits(n) {
			return n
		}
	}
	size := p.sizeOf(shard)
	for _, n := range p.hosts {
		if best != nil && n.fullness(size) > best.fullness(size) || !suits(n) {
			continue
		}
		if best == nil || n.fullness(size) < best.fullness(size) || p.distance(n, shard) < p.distance(best, shard) {
			best = n
		}
	}
	return best
}

// balance begins moves from fuller processes to emptier ones. If there are none to make, it joins runs.
func (p *planner) balance() {
	byLoad := slices.Clone(p.hosts)
	slices.SortStableFunc(byLoad, func(a, b *node) int { return cmp.Compare(a.fullness(1), b.fullness(1)) })
	fullest := p.fullestDonor()
	unfilled := map[string][]string{} // machines, by zone
	for _, to := range byLoad {
		zone := to.logged.Zone
		if len(unfilled[zone]) == maxUnfilled || slices.Contains(unfilled[zone], to.logged.Machine) {
			continue
		}
		for len(p.changes) < maxMoves && fullest != nil && isFuller(fullest, to, 1) && !to.isBusy() && p.takesMore(to) {
			if !p.fill(to) {
				unfilled[zone] = append(unfilled[zone], to.logged.Machine)
				break
			}
			fullest = p.fullestDonor()
		}
	}
	if len(p.changes) == 0 {
		p.evenEachMachine()
	}
	if len(p.changes) == 0 {
		p.joinRuns()
	}
}

// evenEachMachine moves replicas between the processes of one machine. Nothing else can fill a process whose machine has every shard.
func (p *planner) evenEachMachine() {
	fullest := map[string]*node{}
	for _, n := range p.open {
		if other := fullest[n.logged.Machine]; other == nil || n.fullness(0) > other.fullness(0) {
			fullest[n.logged.Machine] = n
		}
	}
	for _, to := range p.hosts {
		from := fullest[to.logged.Machine]
		for _, shard := range slices.Backward(from.held) {
			if len(p.changes) >= maxMoves || to.isBusy() || !p.takesMore(to) {
				break
			}
			// One that is fuller only by its guests keeps its replicas.
			evens := to.fullness(p.sizeOf(shard)) < from.fullness(-from.guests)
			if evens && p.sets.At(shard).settled && p.zoneAllows(to, shard, from) {
				p.move(shard, from, to)
			}
		}
	}
}

// fullestDonor returns the fullest node that has a settled shard, or nil.
func (p *planner) fullestDonor() (fullest *node) {
	isSettled := func(shard uint32) bool { return p.sets.At(shard).settled }
	for _, n := range p.open {
		if (fullest == nil || n.fullness(0) > fullest.fullness(0)) && slices.ContainsFunc(n.held, isSettled) {
			fullest = n
		}
	}
	return fullest
}

// fill moves one replica to a node from a fuller one, and reports whether there was one.
//
// It keeps to blocks of a fair share, which is where the first runs lay. If a node took
// any neighbours, one run that was cut short would shift all those after it.
func (p *planner) fill(to *node) bool {
	var best uint32
	var bestScore []float64
	for block := range slices.Chunk(p.sets.Span().List(), max(1, p.sets.Len()*p.want/len(p.open))) {
		held, alone := 0, 0
		for _, shard := range block {
			if slices.Contains(p.nodesOf(shard), to) {
				held++
			} else if from := p.donor(shard, to); from != nil && p.neighbours(from, shard) == 0 {
				alone++
			}
		}
		for _, shard := range block {
			from := p.donor(shard, to)
			if from == nil {
				continue
			}
			joins := p.neighbours(to, shard) - p.neighbours(from, shard)
			score := []float64{float64(p.mobility(from, shard)), float64(held), float64(alone), float64(joins), from.fullness(0)}
			if slices.Compare(score, bestScore) > 0 {
				best, bestScore = shard, slices.Clone(score)
			}
		}
	}
	if bestScore != nil {
		p.move(best, p.replicaToDrop(best, to), to)
	}
	return bestScore != nil
}

// mobility is 1 for a stand-in whose home may return, and else 0. If those move first, all others are still in place when it does.
func (p *planner) mobility(n *node, shard uint32) int {
	if len(p.open) < int(p.sets.At(shard).standInOn(n).GetProcesses()) {
		return 1
	}
	return 0
}

// donor returns the node that would give a shard to another for the sake of balance, or nil.
func (p *planner) donor(shard uint32, to *node) *node {
	if !p.sets.At(shard).settled {
		return nil
	}
	from, size := p.replicaToDrop(shard, to), p.sizeOf(shard)
	if from == nil || !isFuller(from, to, size) || !p.mayTake(to, shard, from) {
		return nil
	}
	// A node that is fuller only by its guests keeps its own replicas.
	if p.mobility(from, shard) == 0 && to.fullness(size) >= from.fullness(-from.guests) {
		return nil
	}
	return from
}

// replicaToDrop returns which of a settled shard's nodes should give it up in a move: the fullest, then the one whose run suffers
// least, and then not the one that uploads. If the receiver is known, it is one whose place that may take, or nil if there is none.
func (p *planner) replicaToDrop(shard uint32, to *node) (best *node) {
	for _, n := range p.nodesOf(shard) {
		if to != nil && !p.zoneAllows(to, shard, n) {
			continue
		}
		if best == nil || cmp.Or(cmp.Compare(n.fullness(0), best.fullness(0)), p.neighbours(best, shard)-p.neighbours(n, shard)) >= 0 {
			best = n
		}
	}
	return best
}

// joinRuns moves replicas that stand alone to nodes that hold a shard beside them and
// have fewer. Each such move leaves one run fewer and the load as even, so they come to an end.
func (p *planner) joinRuns() {
	for shard, set := range p.sets.All() {
		if !set.settled || len(p.changes) >= maxMoves {
			continue
		}
		from := p.replicaToDrop(shard, nil)
		if p.neighbours(from, shard) > 0 {
			continue
		}
		for _, to := range slices.Concat(p.nodesOf(shard-1), p.nodesOf(shard+1)) {
			if isAsEven(from, to, p.sizeOf(shard)) && to.restoring == 0 && p.neighbours(to, shard) > 0 && p.mayTake(to, shard, from) {
				p.move(shard, from, to)
				break
			}
		}
	}
}

// move adds a shard's new replica. A later round drops the old one.
func (p *planner) move(shard uint32, from, to *node) {
	set := p.sets.At(shard)
	from.load -= p.sizeOf(shard)
	set.leaving = from
	p.add(shard, to, set.standInOn(from))
}
