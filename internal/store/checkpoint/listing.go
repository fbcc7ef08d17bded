package checkpoint

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// listingName is the file that lists a checkpoint's other files. A record that
// has only this one stands for the whole checkpoint, and its size is fixed.
const listingName = "LISTING"

// AddListing stores a checkpoint's record, and adds that to it as one more file.
func AddListing(ctx context.Context, store objstore.Store, cluster string, begun uint64, c *wire.Checkpoint) error {
	raw, err := (&wire.Checkpoint{Files: c.Files}).MarshalVT()
	if err != nil {
		return err
	}
	sum := sha256.Sum256(raw)
	listing := &wire.CheckpointFile{Name: listingName, Size: uint64(len(raw)), Checksum: sum[:]}
	for part := range slices.Chunk(raw, partSize) {
		name, err := store.Put(ctx, cluster, Kind, begun, part)
		if err != nil {
			return fmt.Errorf("upload a checkpoint's listing: %w", err)
		}
		listing.Parts = append(listing.Parts, name)
	}
	c.Files = append(c.Files, listing)
	return nil
}

// Brief returns a record with only the listing, from which a restore finds the rest. One without a listing stays whole.
func Brief(c *wire.Checkpoint) *wire.Checkpoint {
	i := slices.IndexFunc(c.Files, func(file *wire.CheckpointFile) bool { return file.Name == listingName })
	if i < 0 {
		return c
	}
	return &wire.Checkpoint{Id: c.Id, Parent: c.Parent, Epoch: c.Epoch, Files: c.Files[i : i+1]}
}

// filesOf returns the files that a restore needs. If the listing is damaged or unread, bad holds its id.
func filesOf(ctx context.Context, store objstore.Store, c *wire.Checkpoint) (files []*wire.CheckpointFile, bad []string, err error) {
	files = c.GetFiles()
	if len(files) != 1 || files[0].Name != listingName {
		return slices.DeleteFunc(slices.Clone(files), func(file *wire.CheckpointFile) bool { return file.Name == listingName }), nil, nil
	}
	var raw []byte
	err = EachPart(ctx, store, files[0], func(_ int, part []byte) error {
		raw = append(raw, part...)
		return nil
	})
	if errors.Is(err, ErrDamaged) || errors.Is(err, objstore.ErrUnread) {
		return nil, []string{files[0].ID()}, err
	}
	if err != nil {
		return nil, nil, err
	}
	listed := &wire.Checkpoint{}
	err = listed.UnmarshalVT(raw)
	return listed.Files, nil, err
}
