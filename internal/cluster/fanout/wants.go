package fanout

import (
	"slices"

	"github.com/spur-search/spur/internal/wire"
)

// wants is the files that a request asks for, with their positions in its list by shard.
type wants struct {
	list   []*wire.Want
	places map[uint32][]int
}

func byShard(list []*wire.Want) wants {
	w := wants{list, map[uint32][]int{}}
	for i, want := range list {
		w.places[want.Shard] = append(w.places[want.Shard], i)
	}
	return w
}

// of returns the wants of some shards. It keeps the request's order, so that the first is the first to be given room.
func (w wants) of(shards []uint32) []*wire.Want {
	var places []int
	for _, shard := range shards {
		places = append(places, w.places[shard]...)
	}
	slices.Sort(places)
	list := make([]*wire.Want, len(places))
	for i, place := range places {
		list[i] = w.list[place]
	}
	return list
}
