package segment

import (
	"slices"
	"testing"

	"github.com/spur-search/spur/internal/index/disk"
)

// BenchmarkDiskReads counts what fresh queries read from their file, past a cache of the size that -cache gives.
func BenchmarkDiskReads(b *testing.B) {
	const warming, counted, files = 5000, 1000, 100
	s := corpusSegment(b)
	searches := freshSearches(b, s, warming+counted)
	var r searcher
	for _, q := range searches[:len(searches)-counted] {
		r.run(s, q, files)
	}
	var meter disk.Meter
	var reads []uint64
	for _, q := range searches[len(searches)-counted:] {
		before := meter.Reads
		r.run(s.Using(&Scratch{Meter: &meter}), q, files)
		reads = append(reads, meter.Reads-before)
	}
	slices.Sort(reads)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(meter.Hits)/counted, "hits/query")
	b.ReportMetric(float64(meter.Reads)/counted, "reads/query")
	b.ReportMetric(float64(reads[counted*99/100]), "p99-reads")
}
