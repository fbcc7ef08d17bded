// Package frame holds the two envelopes that bundles and trees share: a
// trailing checksum, and compression whose expansion is bounded.
package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// ErrDamaged marks stored bytes that aren't what was written.
var ErrDamaged = errors.New("damaged data")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Salt starts the checksums of one stored thing, and is kept with the reference to it.
// So bytes that are good in themselves, such as a disk's stale blocks, can't pass for its
// own. Zero is no salt.
type Salt uint32

// NewSalt returns a random one.
func NewSalt() Salt { return Salt(1 + rand.Uint32N(math.MaxUint32)) }

// Seal is Salt.Seal with no salt.
func Seal(buf []byte, start int) []byte { return Salt(0).Seal(buf, start) }

// Unseal is Salt.Unseal with no salt.
func Unseal(data []byte) ([]byte, error) { return Salt(0).Unseal(data) }

// Seal appends the checksum of buf[start:].
func (s Salt) Seal(buf []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(buf, crc32.Update(uint32(s), castagnoli, buf[start:]))
}

// Unseal checks the checksum that ends data, and returns what it covers.
func (s Salt) Unseal(data []byte) ([]byte, error) {
	end := len(data) - crc32.Size
	if end < 0 || binary.LittleEndian.Uint32(data[end:]) != crc32.Update(uint32(s), castagnoli, data[:end]) {
		return nil, fmt.Errorf("%w: wrong checksum", ErrDamaged)
	}
	return data[:end], nil
}

// The first byte of Compress's output.
const (
	codecNone = 0
	codecZstd = 1
)

// minCompressed is the size under which zstd's fixed cost, in bytes and in time, outweighs its gain.
const minCompressed = 256

// mostEncoders compress over a gigabyte a second. Each keeps megabytes: its window, and its last input.
const mostEncoders = 8

// With valid options these constructors can't fail. Both are safe for concurrent use.
var (
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true), zstd.WithEncoderConcurrency(min(runtime.GOMAXPROCS(0), mostEncoders)))
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
)

// Compress appends raw in a form that Expand reads.
func Compress(dst, raw []byte) []byte {
	if len(raw) < minCompressed {
		return append(append(dst, codecNone), raw...)
	}
	return encoder.EncodeAll(raw, binary.AppendUvarint(append(dst, codecZstd), uint64(len(raw))))
}

// Expand undoes Compress, and refuses to make more than limit bytes. The result may share data's memory.
func Expand(data []byte, limit int) ([]byte, error) {
	if len(data) > 0 && data[0] == codecNone {
		return slices.Clip(data[1:]), nil
	}
	if len(data) == 0 || data[0] != codecZstd {
		return nil, fmt.Errorf("%w: unknown compression", ErrDamaged)
	}
	size, n := binary.Uvarint(data[1:])
	if n <= 0 || size > uint64(limit) {
		return nil, fmt.Errorf("%w: impossible size", ErrDamaged)
	}
	const slack = 16 // Lets the decoder copy in whole words.
	raw, err := decoder.DecodeAll(data[1+n:], make([]byte, 0, size+slack))
	if err != nil || uint64(len(raw)) != size {
		return nil, fmt.Errorf("%w: it doesn't expand to its stated size", ErrDamaged)
	}
	return raw, nil
}

// Reader takes fields off the front of a byte slice. After one that is cut off
// every read gives zero and Err fails, so a parser may check once, at its end.
type Reader struct {
	Rest []byte
	bad  bool
}

// Uvarint reads a number that may be at most limit.
func (r *Reader) Uvarint(limit int) int {
	v, n := binary.Uvarint(r.Rest)
	if n <= 0 || limit < 0 || v > uint64(limit) {
		r.Rest, r.bad = nil, true
		return 0
	}
	r.Rest = r.Rest[n:]
	return int(v)
}

// Bytes reads n bytes, without copying them.
func (r *Reader) Bytes(n int) []byte {
	if n > len(r.Rest) {
		r.Rest, r.bad = nil, true
		return nil
	}
	out := r.Rest[:n:n]
	r.Rest = r.Rest[n:]
	return out
}

// Err reports whether a field was cut off or out of range.
func (r *Reader) Err() error {
	if r.bad {
		return fmt.Errorf("%w: a field is cut off or out of range", ErrDamaged)
	}
	return nil
}
