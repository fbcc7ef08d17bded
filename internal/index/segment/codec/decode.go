package codec

import (
	"slices"

	"github.com/pierrec/lz4/v4"
)

const (
	// MaxRatio bounds how many bytes of text one compressed byte can give.
	MaxRatio = 255
	// Slack is how far past the end of its buffers Decode may go.
	Slack = 64
)

// Decode appends the text of a compressed block, and says whether the block was
// well formed and gave exactly size bytes. It may write up to Slack bytes past
// them, and is faster if block has some spare capacity, which it only reads.
func Decode(dst, block []byte, size int) ([]byte, bool) {
	start := len(dst)
	dst = slices.Grow(dst, size+Slack)[:start+size]
	if size >= longText {
		return dst, decodeLong(dst[start:], block)
	}
	if len(block) > 0 && cap(block)-len(block) >= Slack && decodeFast(dst[start:], block) {
		return dst, true
	}
	return dst, decodePortable(dst[start:], block)
}

func decodePortable(dst, block []byte) bool {
	n, err := lz4.UncompressBlockWithDict(block, dst, dictionary)
	return err == nil && n == len(dst)
}
