package leader

import (
	"cmp"
	"slices"
)

// A search makes one call for each run of neighbouring shards that a process holds.
// So repairs and moves go where they lengthen a run, and break as few as they can.

// maxMoves bounds the work of one round of balancing, each move of which looks at every shard.
const maxMoves = 128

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

// bestHost returns which of the suitable nodes should build a replica, or nil. That is one
// below its share in which it continues a run, or else the nearest of those with the fewest replicas.
func (p *planner) bestHost(shard uint32, suits func(*node) bool) (best *node) {
	for _, n := range p.nodesOf(shard - 1) {
		if n.load < p.fairShare() && suits(n) {
			return n
		}
	}
	for _, n := range p.hosts {
		if best != nil && n.load > best.load || !suits(n) {
			continue
		}
		if best == nil || n.load < best.load || p.distance(n, shard) < p.distance(best, shard) {
			best = n
		}
	}
	return best
}

// balance begins moves from fuller processes to emptier ones. If there are none to make, it joins runs.
func (p *planner) balance() {
	byLoad := slices.Clone(p.hosts)
	slices.SortStableFunc(byLoad, func(a, b *node) int { return a.load - b.load })
	fullest := p.fullestDonor()
	for _, to := range byLoad {
		for len(p.changes) < maxMoves && fullest != nil && isFuller(fullest.load, to.load) && !to.isBusy() && p.takesMore(to) {
			if !p.fill(to) {
				break
			}
			fullest = p.fullestDonor()
		}
	}
	if len(p.changes) == 0 {
		p.joinRuns()
	}
}

// fullestDonor returns the fullest node that has a settled shard, or nil.
func (p *planner) fullestDonor() (fullest *node) {
	isSettled := func(shard uint32) bool { return p.sets.At(shard).settled }
	for _, n := range p.open {
		if (fullest == nil || n.load > fullest.load) && slices.ContainsFunc(n.held, isSettled) {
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
	var bestScore []int
	for block := range slices.Chunk(p.sets.Span().List(), max(1, p.fairShare())) {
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
			score := []int{p.mobility(from, shard), held, alone, p.neighbours(to, shard) - p.neighbours(from, shard), from.load}
			if slices.Compare(score, bestScore) > 0 {
				best, bestScore = shard, slices.Clone(score)
			}
		}
	}
	if bestScore != nil {
		p.move(best, p.replicaToDrop(best), to)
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
	from := p.replicaToDrop(shard)
	if !isFuller(from.load, to.load) || !p.mayTake(to, shard) {
		return nil
	}
	// A node that is fuller only by its guests keeps its own replicas.
	if p.mobility(from, shard) == 0 && !isFuller(from.load-from.guests, to.load) {
		return nil
	}
	return from
}

// replicaToDrop returns which of a settled shard's nodes should give it up in a move: the
// fullest, then the one whose run suffers least, and then not the one that uploads.
func (p *planner) replicaToDrop(shard uint32) *node {
	nodes := p.nodesOf(shard)
	best := nodes[0]
	for _, n := range nodes[1:] {
		if cmp.Or(n.load-best.load, p.neighbours(best, shard)-p.neighbours(n, shard)) >= 0 {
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
		from := p.replicaToDrop(shard)
		if p.neighbours(from, shard) > 0 {
			continue
		}
		for _, to := range slices.Concat(p.nodesOf(shard-1), p.nodesOf(shard+1)) {
			if to.load < from.load && to.restoring == 0 && p.neighbours(to, shard) > 0 && p.mayTake(to, shard) {
				p.move(shard, from, to)
				break
			}
		}
	}
}

// move adds a shard's new replica. A later round drops the old one.
func (p *planner) move(shard uint32, from, to *node) {
	set := p.sets.At(shard)
	from.load--
	set.leaving = from
	p.add(shard, to, set.standInOn(from))
}
