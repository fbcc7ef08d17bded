package wire

import "slices"

// ShardsOf returns the shards that some wants name, each once and in order.
func ShardsOf(wants []*Want) []uint32 {
	shards := make([]uint32, len(wants))
	for i, want := range wants {
		shards[i] = want.Shard
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}
