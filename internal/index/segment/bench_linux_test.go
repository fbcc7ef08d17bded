package segment

import (
	"os"
	"slices"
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
	const warming, counted, files = 5000, 1000, 100
	s := corpusSegment(b)
	searches := freshSearches(b, s, warming+counted)
	for at := uint64(0); at < s.sums; at += scanAhead {
		s.read(at, min(scanAhead, s.sums-at)) // A running shard has long since checked the pages in use.
	}
	cache := fullCache(b, s)
	var r searcher
	var touched, missedText int
	var missed []int
	var cold time.Duration
	for b.Loop() {
		for i, q := range searches {
			if i == warming {
				touched, missedText, missed, cold = 0, 0, nil, 0
			}
			evict(b, s)
			start := time.Now()
			r.run(s, q, files)
			cold += time.Since(start)
			missed = append(missed, 0)
			for _, page := range residentPages(b, s) {
				if touched++; !cache.Contains(page) {
					missed[len(missed)-1]++
					if uint64(page)*pageSize < s.recordBytes {
						missedText++
					}
				}
				cache.Add(page, struct{}{})
			}
		}
	}
	total := 0
	for _, n := range missed {
		total += n
	}
	slices.Sort(missed)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(touched)/counted, "pages/query")
	b.ReportMetric(float64(missedText)/counted, "text-misses/query")
	b.ReportMetric(float64(total-missedText)/counted, "index-misses/query")
	b.ReportMetric(float64(missed[counted*99/100]), "p99-misses")
	b.ReportMetric(float64(cold.Milliseconds())/counted, "all-cold-ms/query")
}

// fullCache starts with an even share of the file's pages, as if left by earlier work.
func fullCache(b *testing.B, s *Segment) *simplelru.LRU[int, struct{}] {
	cache, err := simplelru.NewLRU[int, struct{}](int(s.rawBytes*35/100/pageSize), nil)
	require.NoError(b, err)
	for page := range int(pagesIn(s.sums)) {
		if page*37%100 < int(s.rawBytes*35/s.sums) {
			cache.Add(page, struct{}{})
		}
	}
	return cache
}

func evict(b *testing.B, s *Segment) {
	file, err := os.Open(s.name)
	require.NoError(b, err)
	defer file.Close()
	require.NoError(b, unix.Madvise(s.data, unix.MADV_DONTNEED))
	require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

func residentPages(b *testing.B, s *Segment) (found []int) {
	states := make([]byte, pagesIn(uint64(len(s.data))))
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&s.data[0])), uintptr(len(s.data)), uintptr(unsafe.Pointer(&states[0])))
	require.Zero(b, errno)
	for page, state := range states {
		if state&1 != 0 {
			found = append(found, page)
		}
	}
	return found
}
