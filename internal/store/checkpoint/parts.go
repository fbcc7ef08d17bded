package checkpoint

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// EachPart passes on a file's parts in order. Only the whole file has a checksum, so
// the last part is passed on once that has held, and vouches for those before it.
func EachPart(ctx context.Context, store objstore.Store, file *wire.CheckpointFile, each func(i int, part []byte) error) error {
	sum := sha256.New()
	for i := range file.Parts {
		part, err := readPart(ctx, store, file, i)
		if err != nil {
			return err
		}
		if err := addPart(sum, file, i, part); err != nil {
			return err
		}
		if err := each(i, part); err != nil {
			return err
		}
	}
	return nil
}

// EachPartAtOnce is EachPart with many parts under way, so each is called in any order. The last part is still passed on only once
// the checksum has held. reserve is called before each read, and bounds them: the part is held until its release is called.
// After a failure it begins no more parts, and lets the others end.
func EachPartAtOnce(ctx context.Context, store objstore.Store, file *wire.CheckpointFile,
	reserve func(size int64) (release func(), _ error), each func(i int, part []byte) error,
) error {
	var parts errgroup.Group
	var failed atomic.Bool
	// The hash goes from part to part. It is nil from the first that can't be read.
	turn := make(chan hash.Hash, 1)
	turn <- sha256.New()
	for i := range file.Parts {
		release, err := reserve(int64(PartLength(file, i)))
		if err != nil {
			return cmp.Or(parts.Wait(), err)
		}
		if failed.Load() {
			release()
			break
		}
		own, next := turn, make(chan hash.Hash, 1)
		turn = next
		parts.Go(func() error {
			defer release()
			part, err := readPart(ctx, store, file, i)
			sum := <-own
			if err != nil || sum == nil {
				failed.Store(true)
				close(next)
				return err
			}
			err = addPart(sum, file, i, part)
			next <- sum
			if err == nil {
				err = each(i, part)
			}
			failed.CompareAndSwap(false, err != nil)
			return err
		})
	}
	return parts.Wait()
}

// addPart hashes a file's next part, and checks the sum if that is the last.
func addPart(sum hash.Hash, file *wire.CheckpointFile, i int, part []byte) error {
	sum.Write(part)
	if i == len(file.Parts)-1 && !bytes.Equal(sum.Sum(nil), file.Checksum) {
		return fmt.Errorf("%w: %s fails its checksum", ErrDamaged, file.Name)
	}
	return nil
}
