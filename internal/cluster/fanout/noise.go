package fanout

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/trial"
)

type noise struct {
	hop, judged atomic.Int64
	aside       atomic.Bool
}

func (o *Owners) noteHop(hop time.Duration) {
	was := o.noise.hop.Load()
	if was == 0 {
		was = int64(hop)
	}
	own := was + (min(int64(hop), 6*was)-was)/400
	o.noise.hop.Store(own)
	if now := int64(clock()); now-o.noise.judged.Load() > int64(250*time.Millisecond) {
		o.noise.judged.Store(now)
		hops := []int64{own}
		for _, other := range o.roster.Load().gateways {
			if other != nil && other.hop.Load() > 0 {
				hops = append(hops, other.hop.Load())
			}
		}
		slices.Sort(hops)
		limit := max(1.25*float64(hops[len(hops)/3]), float64(hops[(len(hops)-1)*3/5]))
		if o.noise.aside.Load() {
			limit *= 0.95
		}
		o.noise.aside.Store(float64(own) > limit)
		trial.Trace("G", time.Duration(own), time.Duration(limit), o.noise.aside.Load(), len(o.bypassed()))
	}
}

func (o *Owners) hearScore(of *owner, hopUs uint64, aside bool) {
	of.hop.Store(int64(hopUs) * 1000)
	of.aside.Store(aside)
}

func (o *Owners) quietRoster() *roster {
	r := o.roster.Load()
	if r == nil || !trial.On(trial.QuietOwners) {
		return r
	}
	quiet := &roster{gateways: r.gateways, inUse: slices.Clone(r.inUse)}
	for i, other := range r.gateways {
		if other == nil && o.noise.aside.Load() || other != nil && other.aside.Load() {
			quiet.inUse[i] = false
		}
	}
	return quiet
}
