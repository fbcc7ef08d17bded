package ingest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/panics"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// bundleBytes closes a bundle. It leaves each of 2,000 shards a slice of 12 KB, enough to compress well.
	bundleBytes = 24 << 20
	// uploadsPerPush keep up with parsing on a slow store, and leave spare memory to other pushes.
	uploadsPerPush = 4
	// shareBytes is the largest push that shares an object with others, except in an import. A larger one would delay them.
	shareBytes = 2 << 20
	// shareAge keeps a slow push out of groups, whose objects would take its old epoch.
	shareAge = 10 * time.Second
)

// part is a bundle, a run or both, on their way from one push to the store.
type part struct {
	// before is the push's read of the catalog.
	before *wire.GetRepoResponse
	// Either may be nil. Once it is stored it is dropped, and the field below it says where it lies.
	bundle    *bundle.Builder
	bundleRef *wire.BundleRef
	runBytes  []byte
	runRef    *wire.Run
	// run has those bytes, unless the part is another gateway's.
	run *tree.Encoded
}

func (p *part) size() (bytes int) {
	if p.bundle != nil {
		bytes += p.bundle.Size()
	}
	return bytes + len(p.runBytes)
}

// memory is what the part takes while it is being stored.
func (p *part) memory() int {
	if p.bundle == nil {
		return p.size()
	}
	return p.size() + p.bundle.EncodingMemory()
}

// output gathers a push's operations and runs. It stores each part that fills
// up in the background, and the last one with other pushes' if it is small.
type output struct {
	in      *Ingester
	ctx     context.Context
	cancel  context.CancelCauseFunc
	uploads errgroup.Group
	// large is set once the push proves large. Its uploads and its work on the cores then wait apart from small pushes'.
	large bool
	begun time.Time

	open   *part
	opened time.Time
	parts  []*part
	shards roaring.Bitmap
	bytes  int
	// grouped says that its last part joined one of this gateway's groups. packer is the gateway that stored it otherwise, if any.
	grouped bool
	packer  string
}

func (in *Ingester) newOutput(ctx context.Context, before *wire.GetRepoResponse) *output {
	o := &output{in: in, begun: time.Now(), opened: time.Now(), open: &part{before: before}}
	o.ctx, o.cancel = context.WithCancelCause(ctx)
	o.uploads.SetLimit(uploadsPerPush)
	return o
}

// close stops the uploads of a push that has failed. It must follow the push's Accept, if there is one.
func (o *output) close() {
	o.cancel(nil)
	_ = o.uploads.Wait()
	if o.grouped {
		o.in.groups.leave()
	}
}

func (o *output) add(f file) error {
	if !f.reference {
		o.builder().AddContent(&wire.Blob{Id: bytes.Clone(f.Blob[:]), Content: f.content, Decoded: f.decoded})
	}
	return o.addOp(&wire.Op{Blob: bytes.Clone(f.Blob[:]), Path: f.Path, Oversized: f.Oversized, Attributes: uint64(f.Attributes), Date: uint32(f.Date)})
}

func (o *output) remove(old tree.Entry) error {
	// A scanned path shares its memory with a whole block's.
	return o.addOp(&wire.Op{
		Blob: bytes.Clone(old.Blob[:]), Path: bytes.Clone(old.Path), Oversized: old.Oversized, Attributes: uint64(old.Attributes), Remove: true,
	})
}

func (o *output) builder() *bundle.Builder {
	if o.open.bundle == nil {
		o.open.bundle = bundle.NewBuilder(o.open.before.Cluster.Slicing())
	}
	return o.open.bundle
}

func (o *output) addOp(op *wire.Op) error {
	o.builder().AddOp(op)
	if o.open.size() < bundleBytes {
		return nil
	}
	return o.upload()
}

func (o *output) addRun(run *tree.Encoded) error {
	if o.open.run != nil {
		if err := o.upload(); err != nil {
			return err
		}
	}
	o.open.run, o.open.runBytes = run, run.Bytes()
	return nil
}

// seal closes the open part and begins another.
func (o *output) seal() *part {
	sealed := o.open
	if sealed.bundle != nil {
		o.shards.AddMany(sealed.bundle.Shards())
		o.bytes += sealed.bundle.Size()
	}
	o.parts = append(o.parts, sealed)
	o.open = &part{before: sealed.before}
	o.opened = time.Now()
	return sealed
}

// fillsSlowly reports whether the open part should be stored before it is full, to free its memory.
func (o *output) fillsSlowly() bool {
	return time.Since(o.opened) > slowBundle && o.open.size() > idleBundle && len(o.parts) < mostEarlyParts
}

// upload starts storing the open part, with memory that is spare. If none is, it uses the push's own, and so slows the client.
func (o *output) upload() error {
	sealed := o.seal()
	if o.bytes > limits.PushBytes {
		return api.Errorf(api.CodeTooLarge, splitHint, "a push may bring at most %d GiB of new content", limits.PushBytes>>30)
	}
	memory := o.in.budget.small
	if o.large {
		memory = o.in.budget.large
	}
	giveBack := memory.borrow(int64(sealed.memory()))
	if giveBack == nil {
		err := o.in.store(o.ctx, []*part{sealed}, o.large)
		return cmp.Or(context.Cause(o.ctx), err)
	}
	o.uploads.Go(func() error {
		defer giveBack()
		err := panics.Catch(func() error { return o.in.store(o.ctx, []*part{sealed}, o.large) })
		if err != nil {
			o.cancel(err)
		}
		return err
	})
	return context.Cause(o.ctx)
}

// flush starts storing the last part, unless it is one for a group.
func (o *output) flush() error {
	if size := o.open.size(); size == 0 || size <= o.in.packers.largestShared() && time.Since(o.begun) < shareAge {
		return nil
	}
	return o.upload()
}

// finish returns once everything is stored, and names it all in accept.
func (o *output) finish(accept *wire.Accept) (err error) {
	defer observe(inStore, time.Now())
	if o.open.size() > 0 {
		if err := o.share(o.seal()); err != nil {
			return err
		}
	}
	if err := o.uploads.Wait(); err != nil {
		return err
	}
	for _, part := range o.parts {
		if part.bundleRef != nil {
			accept.Bundles = append(accept.Bundles, part.bundleRef)
		}
		if part.runRef != nil {
			accept.Commit.Tree = append(accept.Commit.Tree, part.runRef)
		}
	}
	o.shards.RunOptimize()
	accept.Bytes = uint64(o.bytes)
	if accept.Shards, err = o.shards.ToBytes(); err == nil && accept.SizeVT() > limits.CommandBytes {
		return api.Errorf(api.CodeTooLarge, splitHint, "the push needs %d bundles, more than one log entry can name", len(accept.Bundles))
	}
	return err
}

// store writes the parts' bundles as one object and their runs as another, side by side.
func (in *Ingester) store(ctx context.Context, parts []*part, isLarge bool) error {
	defer observe(inWrite, time.Now())
	ctx, cancel := context.WithTimeout(ctx, storeTimeout(parts))
	defer cancel()
	// The name's epoch must be one that every part's push read before the object was begun.
	cluster, begun := parts[0].before.Cluster.GetId(), parts[0].before.Head
	// A bundle has one layout. Pushes that began on either side of a split have two.
	bundles := map[sharding.Layout][]*part{}
	var runs []*part
	for _, part := range parts {
		begun = min(begun, part.before.Head)
		if part.bundle != nil {
			layout := part.before.Cluster.Slicing()
			bundles[layout] = append(bundles[layout], part)
		}
		if len(part.runBytes) > 0 {
			runs = append(runs, part)
		}
	}
	writes, writing := errgroup.WithContext(objstore.ProvedLater(ctx))
	for _, alike := range bundles {
		writes.Go(panics.Catching(func() error { return in.storeBundle(writing, cluster, begun, alike, isLarge) }))
	}
	if len(runs) > 0 {
		writes.Go(panics.Catching(func() error { return in.storeRuns(writing, cluster, begun, runs) }))
	}
	if err := writes.Wait(); err != nil {
		return fmt.Errorf("the object store didn't take the push: %w", err)
	}
	return nil
}

// storeTimeout gives a store that is down time to fail over, and a slow one a second for each MiB.
func storeTimeout(parts []*part) time.Duration {
	timeout := 20 * time.Second
	for _, part := range parts {
		timeout += time.Duration(part.size()>>20) * time.Second
	}
	return timeout
}

func (in *Ingester) storeBundle(ctx context.Context, cluster string, begun uint64, parts []*part, isLarge bool) error {
	shared := parts[0].bundle
	for tag, part := range parts {
		if tag > 0 {
			shared.Absorb(part.bundle, uint32(tag))
		}
		part.bundle = nil
	}
	var data []byte
	var ref *wire.BundleRef
	in.budget.cores.use(isLarge, func() { data, ref = shared.Encode() })
	name, err := in.cfg.Store.Put(ctx, cluster, bundle.Kind, begun, data)
	if err != nil {
		return err
	}
	in.cfg.Recent.Add(name, data)
	for tag, part := range parts {
		part.bundleRef = &wire.BundleRef{
			Object: name, Holder: in.cfg.Holder, Tag: uint32(tag),
			HeaderLength: ref.HeaderLength, Size: ref.Size, Salt: ref.Salt, LargestSlice: ref.LargestSlice,
		}
	}
	return nil
}

func (in *Ingester) storeRuns(ctx context.Context, cluster string, begun uint64, parts []*part) error {
	runs := make([][]byte, len(parts))
	for i, part := range parts {
		runs[i] = part.runBytes
	}
	places, err := in.cfg.Trees.Put(ctx, cluster, begun, runs)
	for i, place := range places {
		in.placeRun(parts[i], place)
	}
	return err
}

// placeRun notes where a part's run has been stored, if it has one.
func (in *Ingester) placeRun(p *part, place *wire.Run) {
	p.runRef = place
	if p.run != nil {
		p.runRef = in.cfg.Trees.Keep(p.run, place)
	}
	p.run, p.runBytes = nil, nil
}
