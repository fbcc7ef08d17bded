package disk

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
)

// SumLen is the bytes of a checksum that ends a file.
const SumLen = 4

// CheckedByOwnSum is Checked for a file that ends with the Checksum of all that comes before. It reads the
// file once, and takes its pages' checksums from the very bytes that it compares with that. It closes r if it fails.
func (r *Raw) CheckedByOwnSum(pacer *sched.Pacer) (*File, error) {
	sums, err := r.readSums(pacer)
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r.Checked(sums), nil
}

func (r *Raw) readSums(pacer *sched.Pacer) (*Checksums, error) {
	const timeOfRead = 100 * time.Microsecond
	body := r.Size - SumLen
	if body < 0 {
		return nil, r.Damaged("it is too short for a checksum")
	}
	buffer := readBuffers.Get().(*[maxRead]byte)
	defer readBuffers.Put(buffer)
	pageSums, sum := make([]byte, 0, PagesIn(body)*SumLen), uint32(0)
	for at := int64(0); at < body; at += maxRead {
		if at%scanAhead == 0 {
			_ = r.file.Prefetch(at, 2*scanAhead) // Only advice.
		}
		pacer.Did(timeOfRead)
		pages := buffer[:min(maxRead, body-at)]
		if err := r.ReadUnchecked(pages, at); err != nil {
			return nil, err
		}
		pageSums, sum = AppendPageSums(pageSums, pages), ExtendChecksum(sum, pages)
	}
	trailer := make([]byte, SumLen)
	if err := r.ReadUnchecked(trailer, body); err != nil {
		return nil, err
	}
	if binary.LittleEndian.Uint32(trailer) != sum {
		return nil, r.Damaged("bad checksum")
	}
	return NewChecksums(body, pageSums, trailer), nil
}

// Checksums returns what the file is checked against.
func (f *File) Checksums() *Checksums { return f.sums }
