package checkpoint

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// EachPart passes on a file's parts in order. Only the whole file has a checksum, so
// the last part is passed on once that has held, and vouches for those before it.
func EachPart(ctx context.Context, store objstore.Store, file *wire.CheckpointFile, each func(i int, part []byte) error) error {
	hash := sha256.New()
	for i := range file.Parts {
		part, err := readPart(ctx, store, file, i)
		if err != nil {
			return err
		}
		hash.Write(part)
		if i == len(file.Parts)-1 && !bytes.Equal(hash.Sum(nil), file.Checksum) {
			return fmt.Errorf("%w: %s fails its checksum", ErrDamaged, file.Name)
		}
		if err := each(i, part); err != nil {
			return err
		}
	}
	return nil
}
