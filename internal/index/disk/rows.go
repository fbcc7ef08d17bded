package disk

import (
	"context"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/base/sched"
)

// rowReads counts the misses of ReadAlong.
var rowReads atomic.Uint64

var _ = promauto.NewCounterFunc(prometheus.CounterOpts{
	Name: "spur_shard_location_reads_total", Help: "Those of spur_shard_disk_reads_total that were for the tables of files.",
}, func() float64 { return float64(RowReads()) })

// RowReads returns how often the process has read rows of tables from disk.
func RowReads() uint64 { return rowReads.Load() }

// Trail remembers the last miss in a table, to tell a pass through it from lookups here and there. It is safe for concurrent use.
type Trail struct {
	// end is the page after those that the miss read.
	end, pages atomic.Int64
}

// ReadAlong is Read for a few rows of a table, which must be within the body. A miss reads only their pages, or
// twice as many as the last miss did if it goes on from there. meter may be nil.
func (f *File) ReadAlong(dst []byte, at int64, trail *Trail, meter *Meter) error {
	for len(dst) > 0 {
		n := f.copyCached(dst, at)
		if n == 0 {
			var err error
			if n, err = f.load(dst, at, trail.follow(at/PageSize, PagesIn(at+int64(len(dst)))), meter); err != nil {
				return err
			}
			rowReads.Add(1)
		}
		dst, at = dst[n:], at+int64(n)
	}
	return nil
}

// follow returns what to read for a miss, by a caller who needs the pages in [page, end).
func (t *Trail) follow(page, end int64) Span {
	pages := end - page
	if page == t.end.Load() {
		pages = max(pages, 2*t.pages.Load())
	}
	pages = min(pages, maxRead/PageSize)
	t.end.Store(page + pages)
	t.pages.Store(pages)
	return Span{page * PageSize, (page + pages) * PageSize}
}

// CachedBytes returns the bytes of the cached pages that a span of the body touches.
func (f *File) CachedBytes(span Span) (bytes int64) {
	for page := span.From / PageSize; page < PagesIn(span.To); page++ {
		if f.isCached(page) {
			bytes += PageSize
		}
	}
	return bytes
}

// WarmSpan reads a span of the body into the cache, as pages that have proved their use. It reads at a Scanner's pace, and gives way to searches.
func (f *File) WarmSpan(ctx context.Context, span Span) error {
	scanner := f.Scan()
	for page := span.From / PageSize; page < PagesIn(span.To); page++ {
		if err := sched.Pause(ctx); err != nil {
			return err
		}
		checked, err := scanner.Bytes(page*PageSize, min(PageSize, f.sums.body-page*PageSize))
		if err != nil {
			return err
		}
		f.keepProven(page, checked)
	}
	return nil
}
