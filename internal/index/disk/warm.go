package disk

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"golang.org/x/sync/errgroup"
)

// A process that starts with an empty cache needs several times the reads that its disk can do. So it
// notes now and then which pages are cached, and the next one reads those before it takes searches.
// They go straight into the main queue. Most are wanted only once in some minutes, and on trial they would be evicted before that.
// A note is only a hint: it names files by their digests, and each page is checked as any other is.
const (
	// Cached pages share a read if at most warmGap others lie between them. An SSD's share
	// of 2,500 reads and 100 MiB a second passes over that many in the time of one read.
	warmGap = 10
	// warmers leave room in the disk's queue for the searches of the process's other replicas.
	warmers = maxReading / 4
	// pagesPerPause are looked at in about 0.1 ms.
	pagesPerPause = 4096
)

// pageSet has a bit for each page of a file.
type pageSet []byte

func (s pageSet) has(page int64) bool { return page/8 < int64(len(s)) && s[page/8]>>(page%8)&1 != 0 }

// NoteCached replaces a note of which pages of some files have a place in the cache. It calls pause every so often.
func NoteCached(note Path, files []*File, pause func() error) error {
	cached := map[string]pageSet{}
	for _, f := range files {
		set := make(pageSet, len(f.slots)/8+1)
		for page := range int64(len(f.slots)) {
			if page%pagesPerPause == 0 {
				if err := pause(); err != nil {
					return err
				}
			}
			if f.cache.hasProven(&f.slots[page]) {
				set[page/8] |= 1 << (page % 8)
			}
		}
		cached[f.sums.Digest()] = set
	}
	data, err := json.Marshal(cached)
	if err != nil {
		return err
	}
	note.Remove()
	return note.Write(data)
}

// readNote returns nothing for a note that is absent or torn.
func readNote(note Path) (cached map[string]pageSet) {
	memory, err := note.ReadAllUnchecked()
	if err != nil {
		return nil
	}
	defer memory.Free()
	if json.Unmarshal(memory.Bytes, &cached) != nil {
		return nil
	}
	return cached
}

// warmRead is one read, for the wanted pages in [first, end).
type warmRead struct {
	file       *File
	wanted     pageSet
	first, end int64
	// pages counts the wanted ones.
	pages int64
}

func (f *File) warmReads(wanted pageSet) (reads []warmRead) {
	for page := range int64(len(f.slots)) {
		if !wanted.has(page) {
			continue
		}
		last := len(reads) - 1
		if last < 0 || page-reads[last].end > warmGap || page-reads[last].first >= maxRead/PageSize {
			reads = append(reads, warmRead{file: f, wanted: wanted, first: page})
			last++
		}
		reads[last].end = page + 1
		reads[last].pages++
	}
	return reads
}

// yield is the pages that a read brings for the disk's time.
func (r warmRead) yield() float64 { return float64(r.pages) / float64(max(warmGap, r.end-r.first)) }

func (r warmRead) run() error {
	f := r.file
	buffer := readBuffers.Get().(*[maxRead]byte)
	defer readBuffers.Put(buffer)
	start := r.first * PageSize
	pages := buffer[:min(r.end*PageSize, f.sums.body)-start]
	if err := f.readPages(pages, start); err != nil {
		return err
	}
	for page := r.first; page < r.end; page++ {
		if r.wanted.has(page) {
			f.keepProven(page, pages[page*PageSize-start:])
		}
	}
	return nil
}

// Warm reads into the cache the pages of some files that a note lists, until the cache is full or ctx ends.
// Its only error is an ErrDamaged.
func Warm(ctx context.Context, note Path, files []*File) error {
	cached := readNote(note)
	var reads []warmRead
	for _, f := range files {
		if wanted, isNoted := cached[f.sums.Digest()]; isNoted {
			f.forgetAllBut(wanted) // Opening a shard reads all its locations, which can fill the cache.
			reads = append(reads, f.warmReads(wanted)...)
		}
	}
	slices.SortStableFunc(reads, func(a, b warmRead) int { return cmp.Compare(b.yield(), a.yield()) })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(warmers)
	for _, read := range reads {
		if ctx.Err() != nil || note.Disk.Cache.full() {
			break
		}
		group.Go(read.run)
	}
	return group.Wait()
}
