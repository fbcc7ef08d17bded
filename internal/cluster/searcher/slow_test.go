package searcher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestSlowQueriesKeepsTheSlowestRecentOnes(t *testing.T) {
	var slow slowQueries
	now := time.Now()
	slow.note(api.SlowQuery{TookMS: 1e6}, now)
	for i := range 100 {
		slow.note(api.SlowQuery{TookMS: float64(i * 37 % 100)}, now.Add(time.Minute))
	}
	list := slow.list(now.Add(slowMemory + time.Second))
	require.Len(t, list, slowKept-1)
	require.Equal(t, []api.SlowQuery{{TookMS: 99}, {TookMS: 98}}, list[:2])
}
