package scan

import (
	"time"

	"github.com/spur-search/spur/internal/index/segment"
)

// remaining estimates what the rest of a stopped scan would be charged. It supposes that each kind
// of source will go on costing, for its length, what it has cost up to the key reached.
//
// The file in which the scan stopped says nothing of the others, and may be huge. It only
// counts for what was spent on it, which must be spent again.
func (s *scan) remaining(reached segment.Key) time.Duration {
	var kinds [2]struct{ charged, behind, ahead float64 }
	for _, st := range s.streams {
		kind := &kinds[0]
		if _, ok := st.source.(*placeSource); ok {
			kind = &kinds[1]
		}
		done := st.source.weight(st.before(reached))
		kind.charged += float64(st.charged)
		kind.behind += done - st.source.weight(st.first)
		if st.at < st.end {
			kind.ahead += st.source.weight(st.end) - done
		}
	}
	remaining := float64(s.interrupted)
	for _, kind := range kinds {
		remaining += kind.charged / max(1, kind.behind) * kind.ahead
	}
	perCandidate := float64(s.charged()) / float64(max(1, s.work.Candidates))
	for _, e := range s.queue {
		if e.stream == nil {
			remaining += perCandidate
		}
	}
	return time.Duration(remaining)
}
