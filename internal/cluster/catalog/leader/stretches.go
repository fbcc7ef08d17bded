package leader

import "slices"

// This is the recount of unequal processes or shards. It walks along the shards, and stays with one process for as long as that is due more.
// For a replica fewer it has no preference, and the newest go.

// dueAt returns how much load each open process is to gain, beyond what the recount gives it, once shards have so many replicas.
func (p *planner) dueAt(replicas int) map[*node]float64 {
	due, zones := make(map[*node]float64, len(p.open)), map[string]float64{}
	for _, n := range p.open {
		zones[n.zone] += n.capacity
	}
	for _, n := range p.open {
		share := float64(replicas) / p.openCapacity
		if len(zones)*p.mostInZone == replicas {
			share = float64(p.mostInZone) / zones[n.zone] // Each zone has as many, whatever its size.
		}
		due[n] = share * n.capacity / p.smallestShare
	}
	for shard, nodes := range p.survey.recount {
		for _, n := range nodes {
			due[n] -= float64(p.sizeOf(shard))
		}
	}
	return due
}

// addStretches gives each shard one more replica.
func (p *planner) addStretches(shards []uint32, due map[*node]float64) {
	r, lastHeld := p.survey.recount, map[*node]uint32{}
	for _, shard := range shards {
		for _, n := range r[shard] {
			lastHeld[n] = shard
		}
	}
	for len(shards) > 0 {
		var best *node
		var bestScore []float64
		bestLength := 1
		for _, n := range p.open {
			length, left := 0, due[n]
			for length < len(shards) && p.mayJoin(n, r[shards[length]]) && (length == 0 || 2*left >= float64(p.sizeOf(shards[length]))) {
				left -= float64(p.sizeOf(shards[length]))
				length++
			}
			// Those that hold later shards go first, since they can't take the last stretches.
			isDue, getsAll := 2*due[n] >= float64(p.sizeOf(shards[0])), left < 1
			score := []float64{0, due[n] / n.capacity}
			if isDue {
				score = []float64{1, oneIf(getsAll), oneIf(slices.Contains(r[shards[0]-1], n)), float64(lastHeld[n])}
			}
			if length > 0 && slices.Compare(score, bestScore) > 0 {
				best, bestScore, bestLength = n, score, length
			}
		}
		for _, shard := range shards[:bestLength] {
			if best != nil {
				r[shard], due[best] = append(r[shard], best), due[best]-float64(p.sizeOf(shard))
			}
		}
		shards = shards[bestLength:]
	}
}

func oneIf(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}
