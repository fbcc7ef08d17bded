package fanout

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/wire"
)

// probeEvery spaces a gateway's probes of one process. It is as long as a peer that has failed is avoided.
const probeEvery = suspicion

// lag lists the shards for which a peer is taken to be behind the log: it has declined them, or it has been down.
//
// Such a replica would decline each call, and its twin would then be asked a round trip later. A zone that returns would so add
// a third to the cluster's calls. So the replica is asked only if its twins fail, until a probe shows that it has caught up.
type lag struct {
	// size is that of shards. Nearly every request finds it zero, and needs no lock.
	size atomic.Int32

	mu     sync.Mutex
	shards map[uint32]struct{}
	// nextProbe is a reading of clock.
	nextProbe time.Duration
}

func (l *lag) add(shards []uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.shards == nil {
		l.shards = map[uint32]struct{}{}
	}
	for _, shard := range shards {
		l.shards[shard] = struct{}{}
	}
	l.size.Store(int32(len(l.shards)))
}

func (l *lag) remove(shards []uint32) {
	if l.size.Load() == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, shard := range shards {
		delete(l.shards, shard)
	}
	l.size.Store(int32(len(l.shards)))
}

func (l *lag) hasAny(shards []uint32) bool {
	if l.size.Load() == 0 {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(shards, func(shard uint32) bool {
		_, isBehind := l.shards[shard]
		return isBehind
	})
}

// beginProbe returns the shards to probe, or none if no probe is due.
func (l *lag) beginProbe(now time.Duration) []uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now < l.nextProbe {
		return nil
	}
	l.nextProbe = now + probeEvery
	return slices.Collect(maps.Keys(l.shards))
}

// probe asks in the background whether the peer has caught up with a view, unless it has just been asked.
func (p *Peer) probe(view *wire.View) {
	shards := p.lag.beginProbe(clock())
	if len(shards) == 0 {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), probeEvery)
		defer cancel()
		p.lag.remove(p.answersAt(ctx, view.History, view.AccessEpoch, view.AccessHash, shards))
	}()
}

// answersAt returns those of some shards for which the peer can answer at an entry of the log. If the call fails, that is none.
func (p *Peer) answersAt(ctx context.Context, history, epoch, hash uint64, shards []uint32) []uint32 {
	req := &wire.LookupRequest{History: history, Epoch: epoch, Hash: hash}
	var anyBlob blob.ID
	for _, shard := range shards {
		req.Wants = append(req.Wants, &wire.Want{Shard: shard, Blob: anyBlob[:]})
	}
	resp, _ := p.lookUp(ctx, req)
	return resp.GetAnswered()
}
