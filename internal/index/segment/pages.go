package segment

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// pageSize is the unit of checksums. It is the kernel's too, so that checking
	// a page reads no more from disk than using it does.
	pageSize = 4096
	// scanAhead is how far a scan asks the kernel to read ahead of it.
	scanAhead = 1 << 20
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

func pagesIn(size uint64) uint64 { return (size + pageSize - 1) / pageSize }

// pages gives out a segment's bytes, checking each page the first time that it is needed.
type pages struct {
	name    string
	data    []byte // the whole segment
	sums    uint64 // where the checksums start; they cover all before them
	checked []atomic.Uint64
	mapped  bool
	scan    bool // pages are needed roughly in order
}

func (p *pages) fail(format string, args ...any) {
	panic(damage{fmt.Errorf("%w: %s: %s", ErrDamaged, p.name, fmt.Sprintf(format, args...))})
}

// forget makes every page unchecked.
func (p *pages) forget() { p.checked = make([]atomic.Uint64, pagesIn(p.sums)/64+1) }

// read returns size checked bytes at offset at.
func (p *pages) read(at, size uint64) []byte {
	if at > p.sums || size > p.sums-at {
		p.fail("%d bytes at %d are out of range", size, at)
	}
	for page := at / pageSize; page*pageSize < at+size; page++ {
		if p.checked[page/64].Load()>>(page%64)&1 == 0 {
			p.check(page, pagesIn(at+size))
			break
		}
	}
	return p.data[at : at+size]
}

func (p *pages) check(first, end uint64) {
	if end-first > 1 && !p.scan {
		p.prefetch(first*pageSize, (end-first)*pageSize)
	}
	for page := first; page < end; page++ {
		at := page * pageSize
		if p.scan && at%scanAhead == 0 {
			p.prefetch(at, 2*scanAhead)
		}
		if checksum(p.data[at:min(at+pageSize, p.sums)]) != le.Uint32(p.data[p.sums+4*page:]) {
			p.fail("bad checksum for the page at %d", at)
		}
		p.checked[page/64].Or(1 << (page % 64))
	}
}

// prefetch starts one read for a range that would otherwise fault in page by page.
func (p *pages) prefetch(at, size uint64) {
	if p.mapped {
		start := at - at%uint64(os.Getpagesize())
		_ = unix.Madvise(p.data[start:min(at+size, uint64(len(p.data)))], unix.MADV_WILLNEED) // Only advice.
	}
}

// mapFile maps a whole file, with the kernel's read-ahead off: a search wants a
// page here and there, and their neighbours would only evict what is in use.
func mapFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	stat, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if stat.Size() < footerSize {
		return nil, fmt.Errorf("%w: %s: too short", ErrDamaged, path)
	}
	data, err := unix.Mmap(int(file.Fd()), 0, int(stat.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, &os.PathError{Op: "mmap", Path: path, Err: err}
	}
	_ = unix.Madvise(data, unix.MADV_RANDOM) // Only advice.
	return data, nil
}
