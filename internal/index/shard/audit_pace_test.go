package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFullShardIsAuditedOnlyEveryFewMinutes(t *testing.T) {
	auditsInAnHour := func(contentBytes uint64, isCrowded bool) (audits int) {
		w := newWorld(t, 1)
		s := w.shards[0]
		s.policy.crowded.Store(isCrowded)
		s.state.write.Lock()
		defer s.state.write.Unlock()
		s.state.current.stats.ContentBytes = contentBytes
		for range 360 {
			w.clock.Add(int64(10 * time.Second))
			s.Retention.auditIf(true)
			if s.merger.nextAudit(0) != nil {
				audits++
			}
		}
		return audits
	}
	require.Equal(t, 12, auditsInAnHour(10<<30, false))
	require.Equal(t, 360, auditsInAnHour(10<<30, true))
	require.Equal(t, 360, auditsInAnHour(900<<20, false))
}
