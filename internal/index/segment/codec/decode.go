package codec

import (
	"slices"

	"github.com/pierrec/lz4/v4"
)

// MaxRatio bounds how many bytes of text one compressed byte can give.
const MaxRatio = 255

// Decode appends the text of a compressed block, and says whether the block was
// well formed and gave exactly size bytes. It may write anywhere in dst's spare capacity.
func Decode(dst, block []byte, size int) ([]byte, bool) {
	dst = slices.Grow(dst, size)
	end := len(dst) + size
	n, err := lz4.UncompressBlockWithDict(block, dst[len(dst):end], dictionary)
	return dst[:end], err == nil && n == size
}
