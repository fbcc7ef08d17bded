package codec

import (
	_ "embed"
	"slices"

	"github.com/klauspost/compress/zstd"
)

//go:embed zstd.bin
var zstdDictionary []byte

var zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderDicts(zstdDictionary), zstd.WithDecoderLowmem(false), zstd.WithDecoderConcurrency(0))

// ZstdEncoder stands in for Encoder in a comparison.
type ZstdEncoder struct{ e *zstd.Encoder }

// NewZstdEncoder returns a ZstdEncoder.
func NewZstdEncoder() *ZstdEncoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderDict(zstdDictionary), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	return &ZstdEncoder{e}
}

// Append compresses text.
func (z *ZstdEncoder) Append(dst, text []byte) []byte { return z.e.EncodeAll(text, dst) }

// DecodeZstd stands in for Decode.
func DecodeZstd(dst, block []byte, size int) ([]byte, bool) {
	out, err := zstdDecoder.DecodeAll(block, slices.Grow(dst, size+slack))
	return out, err == nil && len(out) == len(dst)+size
}
