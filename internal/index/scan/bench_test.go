package scan_test

import (
	"os"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
)

// BenchmarkStages gives what each stage of a scan takes for a hit. Every file is one, and is a copy of scan.go with a last line of its own.
func BenchmarkStages(b *testing.B) {
	const files = 2000
	text, err := os.ReadFile("scan.go")
	require.NoError(b, err)
	s, member := newShard(b, string(text)+"//", files, files), scan.Run{Reader: access.Reader{Lists: roaring.BitmapOf(2)}}
	for name, query := range map[string]string{
		"a name": "boundsFrom", "two words": "queue candidate", "a regex": "/func.*entry/", "a symbol": "symbol:newScan",
	} {
		b.Run(name, func(b *testing.B) {
			req := &wire.SearchRequest{View: view(query), Detail: &wire.Detail{MaxLines: 10, MaxLocations: 5}}
			var took [len(scan.Stages)]time.Duration
			for b.Loop() {
				hits, err := scan.TimeStages(b.Context(), s, req, member, &took)
				require.NoError(b, err)
				require.Equal(b, files, hits)
			}
			for i, stage := range scan.Stages {
				b.ReportMetric(float64(took[i].Nanoseconds())/float64(b.N*files), stage+"-ns/hit")
			}
		})
	}
}
