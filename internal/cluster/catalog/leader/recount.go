package leader

import (
	"cmp"
	"math"
	"slices"
)

// recount says where each shard's replicas should be once their number has changed.
//
// A process builds only a few at a time, so choosing shard by shard would scatter its run. Instead the shards are cut
// into as many blocks as there are processes. For each replica more or fewer, every process gains or loses one whole block,
// at an end of its run if it can. That keeps the load even, and copies nothing more than the change itself needs.
// Equal blocks don't suit unequal processes or shards. Each process then gains a stretch of its own length: see stretches.go.
//
// It is only a preference of repair's.
type recount map[uint32][]*node

// recountGrounds is what a recount was made for.
type recountGrounds struct{ replicas, open int }

// followReplicas makes a recount if the map has another number of replicas than it should. New replicas
// are listed last, so a leader that takes over in mid-change finds the same one from the others.
func (p *planner) followReplicas() {
	after := int(p.survey.meta.Cluster.GetReplicas())
	grounds := recountGrounds{after, len(p.open)}
	if grounds == p.survey.recountedFor {
		return
	}
	p.survey.recountedFor, p.survey.recount = grounds, nil
	shards, before := p.survey.roster.placed.Span().List(), math.MaxInt
	for _, shard := range shards {
		before = min(before, len(p.survey.roster.placed.At(shard)))
	}
	if before == after || len(shards) == 0 || len(p.open) == 0 {
		return
	}
	p.survey.recount = recount{}
	for _, shard := range shards {
		p.survey.recount[shard] = slices.Clone(p.survey.roster.placed.At(shard)[:before])
	}
	isUneven := slices.ContainsFunc(p.open, func(n *node) bool { return n.capacity != p.open[0].capacity }) ||
		slices.ContainsFunc(shards, func(shard uint32) bool { return p.sizeOf(shard) != 1 })
	if isUneven {
		for replicas := before; replicas < after; replicas++ {
			p.addStretches(shards, p.dueAt(replicas+1))
		}
		return
	}
	count := min(len(p.open), len(shards))
	blocks := make([][]uint32, count)
	for i, shard := range shards {
		block := i * count / len(shards) // As in first, so a run that was dealt is made of whole blocks.
		blocks[block] = append(blocks[block], shard)
	}
	for range after - before {
		p.addBlocks(blocks)
	}
	for range before - after {
		p.survey.recount.dropBlocks(blocks)
	}
}

// beside returns the holders of the two shards next to a block. One that has both is there twice.
func (r recount) beside(block []uint32) []*node {
	return slices.Concat(r[block[0]-1], r[block[len(block)-1]+1])
}

func (p *planner) addBlocks(blocks [][]uint32) {
	isBarred := func(n *node, block []uint32) bool {
		return !n.isOpen || slices.ContainsFunc(block, func(shard uint32) bool { return !p.mayJoin(n, p.survey.recount[shard]) })
	}
	chosen := matchBlocks(blocks, func(block []uint32) []*node {
		return slices.DeleteFunc(p.survey.recount.beside(block), func(n *node) bool { return isBarred(n, block) })
	})
	// The rest take any block, and trade it if they must.
	spare := slices.DeleteFunc(slices.Clone(p.open), func(n *node) bool { return slices.Contains(chosen, n) })
	for _, n := range spare {
		vacant := slices.Index(chosen, nil)
		if vacant < 0 {
			break
		}
		if !isBarred(n, blocks[vacant]) {
			chosen[vacant] = n
			continue
		}
		for i, other := range chosen {
			if !isBarred(n, blocks[i]) && (other == nil || !isBarred(other, blocks[vacant])) {
				chosen[vacant], chosen[i] = other, n
				break
			}
		}
	}
	for i, n := range chosen {
		if n == nil {
			continue
		}
		for _, shard := range blocks[i] {
			p.survey.recount[shard] = append(p.survey.recount[shard], n)
		}
	}
}

func (r recount) dropBlocks(blocks [][]uint32) {
	chosen := matchBlocks(blocks, func(block []uint32) []*node {
		sides := map[*node]int{}
		for _, n := range r.beside(block) {
			sides[n]++
		}
		return slices.SortedStableFunc(slices.Values(r[block[len(block)/2]]), func(a, b *node) int { return cmp.Compare(sides[a], sides[b]) })
	})
	for i, block := range blocks {
		for _, shard := range block {
			r[shard] = slices.DeleteFunc(r[shard], func(n *node) bool { return n == chosen[i] })
		}
	}
}

// matchBlocks gives as many blocks as it can a node of their own, and the rest nil. It is Kuhn's algorithm.
func matchBlocks(blocks [][]uint32, candidatesOf func(block []uint32) []*node) []*node {
	candidates := make([][]*node, len(blocks))
	chosen, blockOf, tried := make([]*node, len(blocks)), map[*node]int{}, map[*node]bool{}
	var match func(block int) bool
	match = func(block int) bool {
		for _, n := range candidates[block] {
			if tried[n] {
				continue
			}
			tried[n] = true
			rival, taken := blockOf[n]
			isFree := !taken || match(rival)
			if isFree {
				chosen[block], blockOf[n] = n, block
				return true
			}
		}
		return false
	}
	for i, block := range blocks {
		candidates[i] = candidatesOf(block)
		clear(tried)
		match(i)
	}
	return chosen
}
