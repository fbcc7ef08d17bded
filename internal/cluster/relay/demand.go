package relay

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/base/wait"
)

var openStreams = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "spur_relay_streams", Help: "Streams of the log and of reports that pass through this process. A shard process opens two.",
})

const (
	// linger keeps a relay following the catalogs while its processes open their streams again.
	linger = 3 * time.Second
	// spanGap is how many shards that nobody here follows are read to save a request.
	spanGap = 16
	// spanLimit bounds one read of slices, at an eighth of a bundle of 2,000 shards.
	spanLimit = 256
)

// demand knows what a relay's processes want from it.
type demand struct {
	changed wait.Signal

	mu      sync.Mutex
	streams int
	// followed counts the streams that follow each shard.
	followed map[uint32]int
}

// open counts a stream, until the returned function is called.
func (d *demand) open(shards []uint32) (done func()) {
	d.add(shards, 1)
	return func() { d.add(shards, -1) }
}

func (d *demand) add(shards []uint32, streams int) {
	defer d.changed.Fire()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.streams += streams
	openStreams.Set(float64(d.streams))
	for _, shard := range shards {
		d.followed[shard] += streams
		if d.followed[shard] == 0 {
			delete(d.followed, shard)
		}
	}
}

func (d *demand) exists() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.streams > 0
}

// serve runs work for as long as there are streams, and a little longer, until ctx ends.
func (d *demand) serve(ctx context.Context, work func(context.Context)) {
	for d.changed.Until(ctx, d.exists) == nil && ctx.Err() == nil {
		wanted, stop := context.WithCancel(ctx)
		go func() {
			defer stop()
			for d.exists() {
				_ = d.changed.Until(ctx, func() bool { return !d.exists() })
				if !wait.Sleep(ctx, linger) {
					return
				}
			}
		}()
		work(wanted)
	}
}

// span returns the run of followed shards around one shard. Their slices are read together, since each will be asked for.
func (d *demand) span(shard uint32) (first, last uint32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	first, last = shard, shard
	if d.followed[shard] == 0 {
		return first, last
	}
	start := shard - shard%spanLimit
	for s := shard; s > start && first-s <= spanGap; s-- {
		if d.followed[s-1] > 0 {
			first = s - 1
		}
	}
	for s := shard; s+1 < start+spanLimit && s-last <= spanGap; s++ {
		if d.followed[s+1] > 0 {
			last = s + 1
		}
	}
	return first, last
}
