package fanout

import (
	"cmp"
	"fmt"
	"github.com/cespare/xxhash/v2"
	"github.com/spur-search/spur/internal/base/exp"
	"github.com/spur-search/spur/internal/wire"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// TraceID names a search.
func TraceID(v *wire.View) uint64 {
	return (xxhash.Sum64String(v.Query) + v.ContentEpoch*7919 + v.User) % 1e9
}
func (s *scatterer[Resp]) trace(v *wire.View, t0 int64, began, wait time.Duration) {
	var b strings.Builder
	now := clock()
	pick := s.all[:0:0]
	if len(s.all) > 0 {
		pick = append(pick, s.all[rand.IntN(max(1, s.firstCalls))])
	}
	if now-began-wait > 15*time.Millisecond {
		slices.SortFunc(s.all, func(a, b *call) int { return cmp.Compare(b.ended, a.ended) })
		pick = append(pick, s.all[:min(1, len(s.all))]...)
		if len(pick) > 1 {
			for _, c := range s.all[1:] {
				if slices.Contains(c.groups, pick[1].groups[0]) {
					pick = append(pick, c)
				}
			}
		}
	}
	hedges := 0
	for _, c := range s.all {
		if c.second {
			hedges++
		}
	}
	for _, c := range pick {
		flags, end := 0, int64(-1)
		if c.second {
			flags |= 1
		}
		if c.hedged {
			flags |= 2
		}
		if c.denied {
			flags |= 4
		}
		if c.ended > 0 {
			end = exp.D(c.ended - began)
		}
		fmt.Fprintf(&b, " %s,%d,%d,%d,%d,%d", strings.TrimSuffix(c.peer.address, ":7100"), c.ID(), flags, exp.D(c.began-began), max(-1, c.Sent.Load()-t0), end)
	}
	exp.Log("P %d %d %s %t %t %d %d %d %d %d %d%s", TraceID(v), t0, s.method[strings.LastIndex(s.method, "/")+1:][:1], s.isPart, s.brief, s.firstCalls, hedges, exp.D(wait), exp.D(s.median), exp.D(s.lateAfter), exp.D(now-began), b.String())
}
