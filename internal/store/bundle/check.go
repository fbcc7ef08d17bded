package bundle

import (
	"fmt"
	"hash/crc32"
	"iter"
	"math"

	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/wire"
)

// Check verifies every checksum of a whole bundle. If its table is good, bad lists
// the shards whose slices aren't. If it isn't, any shard may have lost its slice.
func Check(data []byte, salt frame.Salt) (bad []uint32, err error) {
	offset := tableLength(data)
	table, err := parseTable(data[:offset], salt)
	if err != nil {
		return nil, err
	}
	for _, row := range table {
		if _, err := salt.Unseal(data[offset:][:row.length]); err != nil {
			bad = append(bad, row.shard)
		}
		offset += int(row.length)
	}
	if len(bad) > 0 {
		return bad, fmt.Errorf("%w: the slices of shards %v", frame.ErrDamaged, bad)
	}
	return nil, nil
}

// HasAllSlices reports whether a bundle is as long as its table says.
func HasAllSlices(data []byte) bool { return tableLength(data) > 0 }

// tableLength finds the row at which the table and its slices make up all of data. It returns 0 if there is none.
func tableLength(data []byte) int {
	r := frame.Reader{Rest: data}
	r.Bytes(len(magic))
	slices := 0
	for r.Err() == nil && slices+crc32.Size < len(r.Rest) {
		r.Uvarint(math.MaxInt32)
		slices += r.Uvarint(maxSlice)
	}
	if r.Err() != nil || slices+crc32.Size != len(r.Rest) {
		return 0
	}
	return len(data) - slices
}

// Slices yields those slices of a whole bundle that wanted picks by their shard. It yields an error for each that is bad, or for a bad table.
func Slices(data []byte, ref *wire.BundleRef, wanted func(shard uint32) bool) iter.Seq2[*wire.Slice, error] {
	return func(yield func(*wire.Slice, error) bool) {
		offset := tableLength(data)
		table, err := parseTable(data[:offset], frame.Salt(ref.GetSalt()))
		if err != nil {
			yield(nil, err)
			return
		}
		for _, row := range table {
			stored := data[offset:][:row.length]
			offset += int(row.length)
			if wanted(row.shard) && !yield(DecodeSlice(ref, stored)) {
				return
			}
		}
	}
}
