package frame

import (
	"bytes"
	"fmt"

	"github.com/spur-search/spur/internal/base/release"
)

// CutMagic takes the magic off the front of some bytes, and returns the rest. A magic's last byte is the newest version of its format,
// and any from 1 to that passes. The checksum of the bytes must be good, or a flipped bit could pass for release.ErrTooNew.
func CutMagic(data []byte, magic string) ([]byte, error) {
	name, newest := magic[:len(magic)-1], magic[len(magic)-1]
	rest, found := bytes.CutPrefix(data, []byte(name))
	switch {
	case !found || len(rest) == 0 || rest[0] == 0:
		return nil, fmt.Errorf("%w: it doesn't begin with %s and a version", ErrDamaged, name)
	case rest[0] > newest:
		return nil, release.TooNew(name, int(rest[0]), int(newest))
	}
	return rest[1:], nil
}
