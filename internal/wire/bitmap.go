package wire

import (
	"github.com/RoaringBitmap/roaring/v2"
	"github.com/spur-search/spur/internal/base/sharding"
)

// EncodeBitmap returns the bytes of a field that holds a Roaring bitmap.
// It may change b's representation, so b must not be shared.
func EncodeBitmap(b *roaring.Bitmap) []byte {
	if b.IsEmpty() {
		return nil
	}
	b.RunOptimize()
	raw, _ := b.ToBytes() // Writing to memory can't fail.
	return raw
}

// DecodeBitmap reads such a field. An absent one is the empty set.
func DecodeBitmap(raw []byte) (*roaring.Bitmap, error) {
	b := roaring.New()
	if len(raw) == 0 {
		return b, nil
	}
	return b, b.UnmarshalBinary(raw)
}

// ShardsIn returns those of a span's shards that the push touches.
func (p *Push) ShardsIn(span sharding.Span) (*roaring.Bitmap, error) {
	sliced, err := DecodeBitmap(p.Shards)
	if err != nil {
		return roaring.New(), err
	}
	return span.Overlapping(sliced), nil
}

// AcceptedShards decodes the shards of each accepted push.
func (u *Update) AcceptedShards() ([]*roaring.Bitmap, error) {
	all := make([]*roaring.Bitmap, len(u.Accepted))
	for i, push := range u.Accepted {
		var err error
		if all[i], err = DecodeBitmap(push.Shards); err != nil {
			return nil, err
		}
	}
	return all, nil
}
