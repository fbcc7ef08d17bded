package disk

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
)

// PageSize is the unit of checksums and of the cache. It is the kernel's too, so that
// checking a page reads no more from disk than using it does.
const PageSize = 4096

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of data.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// ExtendChecksum returns the Checksum of some bytes and then data, given that of the first.
func ExtendChecksum(sum uint32, data []byte) uint32 { return crc32.Update(sum, castagnoli, data) }

// PagesIn returns how many pages so many bytes touch.
func PagesIn(size int64) int64 { return (size + PageSize - 1) / PageSize }

// AppendPageSums appends the checksum of each page of data, in 4 little-endian bytes.
func AppendPageSums(dst, data []byte) []byte {
	for len(data) > 0 {
		n := min(PageSize, len(data))
		dst = binary.LittleEndian.AppendUint32(dst, Checksum(data[:n]))
		data = data[n:]
	}
	return dst
}

// Checksums say what every byte of a file should be. A file is a body, with a checksum for each
// page, and then a trailer, which is kept whole.
//
// A format that has a CRC of its own must put it in the trailer. The CRC of any data followed by
// its own CRC is a constant, so the checksum of such a page would identify nothing.
type Checksums struct {
	body     int64
	pageSums []byte
	trailer  []byte
	digest   string
}

// NewChecksums describes a body of so many bytes, with sums from AppendPageSums. It keeps the slices.
func NewChecksums(body int64, pageSums, trailer []byte) *Checksums {
	const digestLen = 16
	hash := sha256.New()
	hash.Write(binary.LittleEndian.AppendUint64(nil, uint64(body)))
	hash.Write(pageSums)
	hash.Write(trailer)
	return &Checksums{body, pageSums, trailer, hex.EncodeToString(hash.Sum(nil)[:digestLen])}
}

// ChecksumsOf describes a file that is in memory, and ends with a trailer of so many bytes.
func ChecksumsOf(data []byte, trailerLen int) *Checksums {
	body := len(data) - trailerLen
	return NewChecksums(int64(body), AppendPageSums(nil, data[:body]), bytes.Clone(data[body:]))
}

// Size returns the file's size.
func (c *Checksums) Size() int64 { return c.body + int64(len(c.trailer)) }

// EndsWith says whether the file's trailer is exactly this.
func (c *Checksums) EndsWith(trailer []byte) bool { return bytes.Equal(c.trailer, trailer) }

// Digest identifies the file's content. It is cheap to work out, so a manifest can name
// it and be compared with a file of any size as that is opened.
func (c *Checksums) Digest() string { return c.digest }

// firstBad returns the offset of the first page that is wrong, among bytes read from the start of a page.
// They must end with a page, or with the body.
func (c *Checksums) firstBad(data []byte, at int64) (int64, bool) {
	for ; len(data) > 0; at += PageSize {
		n := min(PageSize, len(data))
		if Checksum(data[:n]) != binary.LittleEndian.Uint32(c.pageSums[at/PageSize*4:]) {
			return at, true
		}
		data = data[n:]
	}
	return 0, false
}
