package feeder

import (
	"math"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/wire"
)

var openStreams = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "spur_feeder_streams", Help: "Streams of the log that this gateway feeds. A shard process opens one, and one for each replica that is catching up.",
})

const (
	// A read of slices passes over up to spanGap shards that nobody here follows, to save a request.
	spanGap = 16
	// spanLimit bounds one read of a large bundle's slices, at an eighth of 2,000 shards.
	spanLimit = 256
)

// demand knows which shards a feeder's processes follow.
type demand struct {
	mu sync.Mutex
	// followed counts the streams that follow each shard.
	followed map[uint32]int
}

// open counts a stream, until the returned function is called.
func (d *demand) open(shards []uint32) (done func()) {
	d.add(shards, 1)
	return func() { d.add(shards, -1) }
}

func (d *demand) add(shards []uint32, streams int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	openStreams.Add(float64(streams))
	for _, shard := range shards {
		d.followed[shard] += streams
		if d.followed[shard] == 0 {
			delete(d.followed, shard)
		}
	}
}

func (d *demand) follows(shard uint32) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.followed[shard] > 0
}

// section is the shards of one bundle that a single read may span.
type section struct {
	object      string
	first, last uint32
}

func sectionOf(ref *wire.BundleRef, shard uint32) section {
	if bundle.IsReadWhole(ref) {
		return section{ref.Object, 0, math.MaxUint32}
	}
	first := shard - shard%spanLimit
	return section{ref.Object, first, first + spanLimit - 1}
}

// span returns the run of followed shards around one shard. Their slices are read together, since each will be asked for.
func (d *demand) span(shard uint32, within section) (first, last uint32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	first, last = shard, shard
	if d.followed[shard] == 0 {
		return first, last
	}
	for s := shard; s > within.first && first-s <= spanGap; s-- {
		if d.followed[s-1] > 0 {
			first = s - 1
		}
	}
	for s := shard; s < within.last && s-last <= spanGap; s++ {
		if d.followed[s+1] > 0 {
			last = s + 1
		}
	}
	return first, last
}
