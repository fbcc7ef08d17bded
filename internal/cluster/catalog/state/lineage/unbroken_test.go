package lineage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestTheLogKeepsItsLastUnbrokenSpans(t *testing.T) {
	var spans []*wire.TimeSpan
	for _, timeMs := range []int64{1000, 2000, 5000, 8001, 9000} {
		spans = extendUnbroken(spans, timeMs)
	}
	require.Equal(t, []*wire.TimeSpan{{FromMs: 1000, ToMs: 5000}, {FromMs: 8001, ToMs: 9000}}, spans)
	for minute := range int64(20) {
		spans = extendUnbroken(spans, (minute+1)*60_000)
	}
	require.Len(t, spans, keptSpans)
	require.EqualValues(t, 20*60_000, spans[keptSpans-1].FromMs)
}
