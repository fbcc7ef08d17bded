package bundle

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/wire"
)

// recordOverhead is about what an operation or a blob takes in memory, beyond its path or content.
const recordOverhead = 128

// Builder gathers one bundle. It keeps the memory that it is handed, and isn't safe for concurrent use.
type Builder struct {
	layout sharding.Layout
	slices map[uint32]*wire.Slice
	blobs  map[blob.ID]struct{}
	size   int
}

// NewBuilder begins an empty bundle with slices for the shards of a layout.
func NewBuilder(layout sharding.Layout) *Builder {
	return &Builder{layout: layout, slices: map[uint32]*wire.Slice{}, blobs: map[blob.ID]struct{}{}}
}

// AddOp puts op in the slice of its blob's shard.
func (b *Builder) AddOp(op *wire.Op) {
	slice := b.slice(blob.ID(op.Blob))
	slice.Ops = append(slice.Ops, op)
	b.size += recordOverhead + len(op.Path)
}

// AddBlob is AddContent for a file's own bytes.
func (b *Builder) AddBlob(id blob.ID, content []byte) {
	b.AddContent(&wire.Blob{Id: id[:], Content: content})
}

// AddContent puts content in the slice of its shard, unless it is there already.
func (b *Builder) AddContent(content *wire.Blob) {
	id := blob.ID(content.Id)
	if _, ok := b.blobs[id]; ok {
		return
	}
	b.blobs[id] = struct{}{}
	slice := b.slice(id)
	slice.Blobs = append(slice.Blobs, content)
	b.size += recordOverhead + len(content.Content)
}

// Absorb moves all that other holds into b, and marks its operations with tag.
func (b *Builder) Absorb(other *Builder, tag uint32) {
	for _, slice := range other.slices {
		b.AddAll(slice, tag)
	}
}

// AddAll adds operations and content that may be for any shards, and marks the former with tag.
func (b *Builder) AddAll(changes *wire.Slice, tag uint32) {
	for _, op := range changes.Ops {
		op.Tag = tag
		b.AddOp(op)
	}
	for _, content := range changes.Blobs {
		b.AddContent(content)
	}
}

// All returns what b holds, for all shards together. It shares b's memory.
func (b *Builder) All() *wire.Slice {
	all := new(wire.Slice)
	for _, slice := range b.slices {
		all.Ops, all.Blobs = append(all.Ops, slice.Ops...), append(all.Blobs, slice.Blobs...)
	}
	return all
}

func (b *Builder) slice(id blob.ID) *wire.Slice {
	shard := b.layout.ShardOf(id)
	if b.slices[shard] == nil {
		b.slices[shard] = new(wire.Slice)
	}
	return b.slices[shard]
}

// Size is about the bytes that the bundle takes before compression. It is zero only if it is empty.
func (b *Builder) Size() int { return b.size }

// EncodingMemory is about what Encode takes besides Size: a copy of the largest slice, and the compressed bundle.
func (b *Builder) EncodingMemory() int {
	largest := 0
	for _, slice := range b.slices {
		largest = max(largest, slice.SizeVT())
	}
	return largest + b.compressedSize()
}

// compressedSize is a guess. Source code shrinks to about a third. A huge file may
// not shrink at all, and a buffer that grew to its size step by step would take three times that.
func (b *Builder) compressedSize() int {
	const huge = 48 << 20
	if b.size > huge {
		return b.size + b.size/128
	}
	return b.size * 2 / 5
}

// Shards lists, in order, the shards that have a slice.
func (b *Builder) Shards() []uint32 { return slices.Sorted(maps.Keys(b.slices)) }

// Encode returns the bundle's bytes, and a reference to them that lacks only their name and holder.
func (b *Builder) Encode() ([]byte, *wire.BundleRef) {
	header, salt := []byte(magic), frame.NewSalt()
	// The table is known last, so it is written into room left for it.
	room := len(magic) + 2*binary.MaxVarintLen32*len(b.slices) + crc32.Size
	body := make([]byte, room, room+b.compressedSize())
	var raw []byte
	next, largest := uint32(0), 0
	for _, shard := range b.Shards() {
		slice := b.slices[shard]
		size := slice.SizeVT()
		largest = max(largest, size)
		raw = slices.Grow(raw[:0], size)[:size]
		_, _ = slice.MarshalToSizedBufferVT(raw) // It can't fail: a slice has only bytes and numbers.
		start := len(body)
		body = salt.Seal(frame.Compress(body, raw), start)
		header = binary.AppendUvarint(header, uint64(shard-next))
		header = binary.AppendUvarint(header, uint64(len(body)-start))
		next = shard + 1
	}
	header = salt.Seal(header, 0)
	data := body[room-len(header):]
	copy(data, header)
	return data, &wire.BundleRef{HeaderLength: uint32(len(header)), Size: uint64(len(data)), Salt: uint32(salt), LargestSlice: uint64(largest)}
}
