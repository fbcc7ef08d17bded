package tree

import (
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// CheckRun returns a run's bytes out of its whole object, once it has verified all their checksums.
func CheckRun(ref *wire.Run, object []byte) ([]byte, error) {
	if _, err := objstore.RangeLength(ref.Object, int64(len(object)), int64(ref.Offset), int64(ref.Length)); err != nil {
		return nil, err
	}
	data := object[ref.Offset:][:ref.Length]
	if _, err := parseIndex(ref, data); err != nil {
		return nil, err
	}
	return data, nil
}
