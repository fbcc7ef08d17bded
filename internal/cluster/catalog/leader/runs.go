package leader

import (
	"cmp"
	"slices"
)

// A search makes one call for each run of neighbouring shards that a process holds.
// So repairs and moves go where they lengthen a run, and break as few as they can.

// maxMoves bounds the work of one round of balancing, each move of which looks at every shard.
const maxMoves = 128

// neighbours returns how many of the two shards beside one a node holds.
func (p *planner) neighbours(n *node, shard uint32) (count int) {
	for _, beside := range []uint32{shard - 1, shard + 1} {
		if slices.Contains(p.placed.At(beside), n) {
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
	held := p.held[n]
	if len(held) == 0 {
		return 1
	}
	i, _ := slices.BinarySearch(held, shard)
	return min(apart(held[max(0, i-1)], shard), apart(held[min(i, len(held)-1)], shard))
}

func apart(a, b uint32) int { return int(max(a, b) - min(a, b)) }

// fairShare is the number of replicas on each open node when all are even, rounded down.
func (p *planner) fairShare() int { return p.placed.Len() * p.want / len(p.open) }

// replacement returns where to rebuild a lost replica, or nil to wait. That is a node with room
// in which it continues a run, or else the nearest of those with the fewest replicas.
func (p *planner) replacement(shard uint32, others []*node) *node {
	if shard > 0 {
		for _, n := range p.placed.At(shard - 1) {
			if p.load[n] < p.fairShare() && slices.Contains(p.open, n) && !sharesMachine(n, others) {
				return p.unlessBusy(n)
			}
		}
	}
	var best *node
	for _, n := range p.open {
		if best != nil && p.load[n] > p.load[best] || sharesMachine(n, others) {
			continue
		}
		if best == nil || p.load[n] < p.load[best] || p.distance(n, shard) < p.distance(best, shard) {
			best = n
		}
	}
	return p.unlessBusy(best)
}

// unlessBusy returns nil for a node that is building all that it may. Waiting for
// it is better than filling a fuller one, and moving the replica again.
func (p *planner) unlessBusy(n *node) *node {
	if n == nil || p.restoring[n] >= maxRestores {
		return nil
	}
	return n
}

// replicaToDrop returns which of a shard's nodes gives it up in a move: the fullest, then
// the one whose run suffers least, and then not the one that uploads.
func (p *planner) replicaToDrop(shard uint32, nodes []*node) *node {
	best := nodes[0]
	for _, n := range nodes[1:] {
		if cmp.Or(p.load[n]-p.load[best], p.neighbours(best, shard)-p.neighbours(n, shard)) >= 0 {
			best = n
		}
	}
	return best
}

// balance begins moves from fuller processes to emptier ones. If there are none to make, it joins runs.
func (p *planner) balance() {
	byLoad := slices.Clone(p.open)
	slices.SortStableFunc(byLoad, func(a, b *node) int { return p.load[a] - p.load[b] })
	most := p.load[byLoad[len(byLoad)-1]]
	for _, to := range byLoad {
		for len(p.changes) < maxMoves && most-p.load[to] >= 2 && p.restoring[to] < maxRestores {
			if !p.fill(to) {
				break
			}
		}
	}
	if len(p.changes) == 0 {
		p.joinRuns()
	}
}

// fill moves one replica to a node from one that has at least two more, and reports whether there was one.
//
// It keeps to blocks of a fair share, which is where the first runs lay. If a node took
// any neighbours, one run that was cut short would shift all those after it.
func (p *planner) fill(to *node) bool {
	var best uint32
	var bestScore []int
	for block := range slices.Chunk(p.placed.Span().List(), max(1, p.fairShare())) {
		held, alone := 0, 0
		for _, shard := range block {
			if slices.Contains(p.placed.At(shard), to) {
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
			score := []int{held, alone, p.neighbours(to, shard) - p.neighbours(from, shard), p.load[from]}
			if slices.Compare(score, bestScore) > 0 {
				best, bestScore = shard, score
			}
		}
	}
	if bestScore != nil {
		p.move(best, to)
	}
	return bestScore != nil
}

// donor returns the node that would give a shard to another for the sake of balance, or nil.
func (p *planner) donor(shard uint32, to *node) *node {
	nodes := p.placed.At(shard)
	from := p.replicaToDrop(shard, nodes)
	if p.load[from]-p.load[to] < 2 || len(nodes) != len(p.roster.placed.At(shard)) || sharesMachine(to, nodes) {
		return nil
	}
	return from
}

// joinRuns moves replicas that stand alone to nodes that hold a shard beside them and
// have fewer. Each such move leaves one run fewer and the load as even, so they come to an end.
func (p *planner) joinRuns() {
	for shard, nodes := range p.placed.All() {
		from := p.replicaToDrop(shard, nodes)
		if p.neighbours(from, shard) > 0 || len(p.changes) >= maxMoves {
			continue
		}
		for _, to := range slices.Concat(p.placed.At(shard-1), p.placed.At(shard+1)) {
			if p.load[to] < p.load[from] && p.restoring[to] == 0 && !sharesMachine(to, nodes) && slices.Contains(p.open, to) {
				p.move(shard, to)
				break
			}
		}
	}
}

// move adds a shard's new replica. A later round drops the replicaToDrop's.
func (p *planner) move(shard uint32, to *node) {
	p.load[p.replicaToDrop(shard, p.placed.At(shard))]--
	p.add(shard, p.placed.At(shard), to)
}
