package recovery

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// item is a bundle, an object of trees, or a checkpoint's file, with all that is needed to check it. So a machine can copy it without the catalog.
type item struct {
	// Name is an object's name, or a file's id.
	Name string               `json:"name"`
	Salt frame.Salt           `json:"salt,omitempty"`
	Runs []*wire.Run          `json:"runs,omitempty"`
	File *wire.CheckpointFile `json:"file,omitempty"`
}

// itemOf returns the item of a held object, or false if that isn't copied by itself.
// A checkpoint's parts go with their file, and a tree that only old snapshots use isn't needed.
func itemOf(v *state.View, name string, pending treeRuns) (item, bool) {
	if isBundle(name) {
		salt, _ := v.Objects.BundleSalt(name)
		return item{Name: name, Salt: salt}, true
	}
	runs := slices.Concat(slices.Collect(maps.Values(neededRuns(v, name, pending)))...)
	return item{Name: name, Runs: runs}, len(runs) > 0
}

// check takes the bytes of an item that isn't a file.
func (it item) check(data []byte) error {
	if !isBundle(it.Name) {
		return checkRuns(it.Runs, data)
	}
	_, err := bundle.Check(data, it.Salt)
	return err
}

func (it item) objects() []string {
	if it.File != nil {
		return it.File.Parts
	}
	return []string{it.Name}
}

const (
	// bytesInFlight bounds what one machine has read and is yet to store. It is 16 full parts, which hides a distant store's latency.
	bytesInFlight = 256 << 20
	// objectsInFlight leaves a small store room for its cluster. At 50 ms a request it copies 200 objects a second, and the peak makes 80.
	objectsInFlight = 32
	// usualLargest is the size of a large push's bundles.
	usualLargest = 24 << 20
)

// destination is what transfers.copyAll does with a batch. Its functions are called side by side.
type destination struct {
	// put stores one object of an item.
	put func(it item, name string, data []byte) error
	// copied takes the index of an item that is stored whole.
	copied func(i int, size int64) error
	// skips reports whether the others go on after a read has failed with this error.
	skips func(error) bool
}

// transfers copies the items of one machine, within its limits. It is safe for concurrent use.
type transfers struct {
	from objstore.Store
	room *semaphore.Weighted
	// lastSize is that of the last bundle or tree. Nothing records their sizes, but they come in the order of their pushes, so the next is alike.
	lastSize atomic.Int64
}

func newTransfers(from objstore.Store) *transfers {
	t := &transfers{from: from, room: semaphore.NewWeighted(bytesInFlight)}
	t.lastSize.Store(usualLargest)
	return t
}

func (t *transfers) reserve(ctx context.Context, size int64) (release func(), _ error) {
	weight := max(size, bytesInFlight/objectsInFlight)
	return func() { t.room.Release(weight) }, t.room.Acquire(ctx, weight)
}

// copyAll begins no more items after a failure. It lets the others end, since a write that is cut off may erase its object later.
func (t *transfers) copyAll(ctx context.Context, batch []item, to destination) error {
	var failure atomic.Pointer[error]
	put := func(it item, name string, data []byte) error {
		if err := to.put(it, name, data); err != nil {
			failure.CompareAndSwap(nil, &err)
			return errNotStored
		}
		return nil
	}
	var copies errgroup.Group
	copies.SetLimit(objectsInFlight)
	for i, it := range batch {
		copies.Go(func() error {
			if failure.Load() != nil {
				return nil
			}
			size, err := t.copyOne(ctx, it, put)
			switch {
			case err == nil:
				err = to.copied(i, size)
			case to.skips(err):
				return nil
			}
			if err != nil {
				failure.CompareAndSwap(nil, &err)
			}
			return err
		})
	}
	_ = copies.Wait() // failure has the first error.
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}

// errNotStored stands for a failed write, which must not pass for damage in the source.
var errNotStored = errors.New("the destination didn't take it")

func (t *transfers) copyOne(ctx context.Context, it item, put func(it item, name string, data []byte) error) (size int64, _ error) {
	if it.File != nil {
		reserve := func(size int64) (func(), error) { return t.reserve(ctx, size) }
		err := checkpoint.EachPartAtOnce(ctx, t.from, it.File, reserve, func(i int, part []byte) error { return put(it, it.File.Parts[i], part) })
		return int64(it.File.Size), err
	}
	release, err := t.reserve(ctx, t.lastSize.Load())
	if err != nil {
		return 0, err
	}
	defer release()
	data, err := objstore.Read(ctx, t.from, it.Name, 0, -1)
	if err != nil {
		return 0, err
	}
	t.lastSize.Store(int64(len(data)))
	if err := it.check(data); err != nil {
		return 0, err
	}
	return int64(len(data)), put(it, it.Name, data)
}
