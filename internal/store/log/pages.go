package log

import (
	"cmp"
	"sync/atomic"
)

const (
	// pageEntries bounds a read to 32 MiB.
	pageEntries = 32
	// pageBytes is what a read aims at. A slow read is asked of every member, and its copies
	// share the link, so a page of many large entries would arrive only over a very fast one.
	pageBytes = 1 << 20
)

// pageSize says how many entries to read at once, since etcd limits a read only by their number. It is safe for concurrent use.
type pageSize struct{ next atomic.Int64 }

func (p *pageSize) entries() int64 { return cmp.Or(p.next.Load(), pageEntries) }

// note takes the outcome of a read.
func (p *pageSize) note(entries []Entry, failure error) {
	if failure != nil {
		p.next.Store(1)
		return
	}
	size := 1
	for _, entry := range entries {
		size += len(entry.Payload)
	}
	if len(entries) > 0 {
		p.next.Store(int64(min(max(1, len(entries)*pageBytes/size), pageEntries)))
	}
}
