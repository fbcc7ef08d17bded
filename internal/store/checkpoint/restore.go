package checkpoint

import (
	"context"
	"errors"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// Restore downloads the first of these checkpoints that can be had whole.
func Restore(ctx context.Context, store objstore.Store, newestFirst []*wire.Checkpoint, dir string) (err error) {
	for _, c := range newestFirst {
		failure := Download(ctx, store, c, dir)
		if failure == nil {
			return nil
		}
		err = errors.Join(err, failure)
	}
	return err
}
