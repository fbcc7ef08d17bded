package segment

import (
	"os"
	"testing"
	"time"
	"unsafe"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// BenchmarkDiskReads counts what fresh queries would read from disk if the page
// cache held 0.35 of the content, as on a 10 GB shard with 4 GB of memory. It
// needs no cgroup: each query starts with the file evicted, and the pages that
// it then brings in are played through an LRU cache.
func BenchmarkDiskReads(b *testing.B) {
	s := corpusSegment(b)
	file, err := os.Open(s.name)
	require.NoError(b, err)
	defer file.Close()
	evict := func() {
		require.NoError(b, unix.Madvise(s.data, unix.MADV_DONTNEED))
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	}
	const warming, counted, files = 5000, 1000, 100
	searches := freshSearches(b, s, warming+counted)
	for at := uint64(0); at < s.sums; at += scanAhead {
		s.read(at, min(scanAhead, s.sums-at)) // A running shard has long since checked the pages in use.
	}
	cache, err := simplelru.NewLRU[int, struct{}](int(s.rawBytes*35/100/pageSize), nil)
	require.NoError(b, err)
	// The tables and the directory are small and in constant use. Of the rest, any
	// page is as likely as another to be left from before, so start with an even share.
	for page, total := 0, int(pagesIn(s.sums)); page < total; page++ {
		if share := int(s.rawBytes * 35 / s.sums); page*37%100 < share {
			cache.Add(page, struct{}{})
		}
	}
	resident := make([]byte, pagesIn(uint64(len(s.data))))
	var r searcher
	var touched, missedText, missedIndex float64
	var cold time.Duration
	for b.Loop() {
		for i, q := range searches {
			if i == warming {
				touched, missedText, missedIndex, cold = 0, 0, 0, 0
			}
			evict()
			start := time.Now()
			r.run(s, q, files)
			cold += time.Since(start)
			_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&s.data[0])), uintptr(len(s.data)), uintptr(unsafe.Pointer(&resident[0])))
			require.Zero(b, errno)
			for page, state := range resident {
				if state&1 == 0 {
					continue
				}
				if touched++; !cache.Contains(page) && uint64(page)*pageSize < s.recordBytes {
					missedText++
				} else if !cache.Contains(page) {
					missedIndex++
				}
				cache.Add(page, struct{}{})
			}
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(touched/counted, "pages/query")
	b.ReportMetric(missedText/counted, "text-misses/query")
	b.ReportMetric(missedIndex/counted, "index-misses/query")
	b.ReportMetric(float64(cold.Milliseconds())/counted, "all-cold-ms/query")
}
