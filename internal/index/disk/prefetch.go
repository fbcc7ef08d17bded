package disk

import (
	"cmp"
	"slices"
)

const (
	// A page that the kernel has been asked to read ahead may never be wanted after all, and the kernel has little room
	// to keep it. So a request lapses once the cache has taken in requestLasts pages, which is a second's worth in a full shard.
	requestLasts = 2048
	// Spans share a read if at most nearBytes lie between them. Passing over so many takes less of the processor than another read.
	nearBytes = 4 * PageSize
)

func (f *File) isRequested(page int64) bool {
	e := f.slots[page].load()
	return uint32(e) == uint32(requested) && f.cache.puts.Load()-e.time() < requestLasts
}

// requestedFrom returns the run of requested pages that starts at one, up to a limit. Reading more would wait for the disk again.
func (f *File) requestedFrom(page, limit int64) (first, end int64) {
	end = page + 1
	for end < limit && f.isRequested(end) {
		end++
	}
	return page, end
}

// firstMissing returns the first page in [first, end) that is neither cached nor requested, or end.
func (f *File) firstMissing(first, end int64) int64 {
	for first < end && (f.isRequested(first) || f.isCached(first)) {
		first++
	}
	return first
}

// Has reports whether a span of the body is cached, or has been asked for.
func (f *File) Has(span Span) bool {
	end := PagesIn(span.To)
	return f.checkRange(span.From, span.To-span.From) == nil && f.firstMissing(span.From/PageSize, end) == end
}

// Prefetch starts the reads that misses at the starts of some spans would make, and doesn't wait for them. It reorders the spans.
func (f *File) Prefetch(spans ...Span) {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	for len(spans) > 0 {
		joined, count := spans[0], 1
		for _, next := range spans[1:] {
			if next.From-joined.To > nearBytes || next.To-joined.From > maxRead-PageSize {
				break
			}
			joined.To = max(joined.To, next.To)
			count++
		}
		f.request(joined)
		spans = spans[count:]
	}
}

// request asks the kernel for as much of a span as one read can hold.
func (f *File) request(span Span) {
	limit := PagesIn(min(span.To, f.sums.body))
	missing := f.firstMissing(max(0, span.From)/PageSize, limit)
	if missing >= limit {
		return
	}
	span.From = missing * PageSize
	first, end := f.pagesFor(span.From, span)
	for page := first; page < end; page++ {
		if e := f.slots[page].load(); !e.isCached() {
			f.slots[page].replace(e, newEntry(noFrame, f.cache.puts.Load())|requested)
		}
	}
	countRead(int(end-first) * PageSize)
	_ = f.raw.file.Prefetch(first*PageSize, (end-first)*PageSize) // Only advice.
}
