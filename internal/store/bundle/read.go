// Package bundle owns the objects that carry pushes to shards. A bundle is a
// table of slices, then one slice for each shard that it touches, in shard
// order, so the slices of a range of shards are one byte range. The table and
// each slice have their own checksum. See docs/formats/bundle.md.
package bundle

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/wire"
)

// Kind is that of bundles in the object store.
const Kind = "bundle"

// magic opens a bundle. Its last byte is the format's version.
const magic = "SPURBDL\x01"

const (
	// maxSlice bounds a decoded slice: a full bundle and one file of the largest size, with room to spare.
	maxSlice = 256 << 20
	// wholeRead is the size up to which one request for a whole bundle beats two for its parts. The peak's bundles are within it.
	wholeRead = 1 << 20
	// One request reads at most pieceBytes, in pieceTime. That allows a quarter of the rate that a write needs, since several feeders read at once.
	pieceBytes = 16 << 20
	pieceTime  = time.Minute
)

// Source is where bundles are read from: an objstore.Store, or a gateway's Recent.
type Source interface {
	Get(ctx context.Context, name string, offset, length int64) ([]byte, error)
}

// ReadSlices returns the slices of the shards in [first, last] as they are
// stored, with their checksums verified. It makes two requests at most, and one more for each 16 MiB.
func ReadSlices(ctx context.Context, source Source, ref *wire.BundleRef, first, last uint32) (map[uint32][]byte, error) {
	slices, err := readSlices(ctx, source, ref, first, last)
	if err != nil {
		return nil, fmt.Errorf("bundle %s: %w", ref.GetObject(), err)
	}
	return slices, nil
}

func readSlices(ctx context.Context, source Source, ref *wire.BundleRef, first, last uint32) (map[uint32][]byte, error) {
	offset := int64(ref.GetHeaderLength())
	length := offset
	if IsReadWhole(ref) {
		length = max(length, int64(ref.GetSize()))
	}
	head, err := readExactly(ctx, source, ref, 0, length)
	if err != nil {
		return nil, err
	}
	table, err := parseTable(head[:offset], frame.Salt(ref.GetSalt()))
	if err != nil {
		return nil, err
	}
	var wanted []row
	length = 0
	for _, row := range table {
		if row.shard < first {
			offset += row.length
		} else if row.shard <= last {
			wanted = append(wanted, row)
			length += row.length
		}
	}
	var body []byte
	if offset+length <= int64(len(head)) {
		body = bytes.Clone(head[offset:][:length]) // A slice that is cached mustn't keep the whole bundle.
	} else if length > 0 {
		if body, err = readExactly(ctx, source, ref, offset, length); err != nil {
			return nil, err
		}
	}
	return cut(body, wanted, frame.Salt(ref.GetSalt()))
}

// IsReadWhole reports whether a bundle is so small that any of its slices cost the store what all of them do.
func IsReadWhole(ref *wire.BundleRef) bool { return ref.GetSize() <= wholeRead }

// ReadTime is the longest that reading slices of a bundle may take, if the store never stalls.
func ReadTime(ref *wire.BundleRef) time.Duration {
	return pieceTime * time.Duration(1+ref.GetSize()/pieceBytes)
}

// readExactly goes in pieces, so that a slow store has time for a large slice, and one that has stalled is soon given up.
func readExactly(ctx context.Context, source Source, ref *wire.BundleRef, offset, length int64) ([]byte, error) {
	if length <= pieceBytes {
		return readPiece(ctx, source, ref, offset, length)
	}
	data := make([]byte, 0, length)
	for done := int64(0); done < length; done += pieceBytes {
		piece, err := readPiece(ctx, source, ref, offset+done, min(pieceBytes, length-done))
		if err != nil {
			return nil, err
		}
		data = append(data, piece...)
	}
	return data, nil
}

func readPiece(ctx context.Context, source Source, ref *wire.BundleRef, offset, length int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, pieceTime)
	defer cancel()
	data, err := source.Get(ctx, ref.GetObject(), offset, length)
	if err == nil && int64(len(data)) != length {
		return nil, fmt.Errorf("%w: it is cut off", frame.ErrDamaged)
	}
	return data, err
}

// cut checks each slice now, so that a feeder never caches or passes on a damaged one.
func cut(body []byte, rows []row, salt frame.Salt) (map[uint32][]byte, error) {
	slices := make(map[uint32][]byte, len(rows))
	for _, row := range rows {
		slice := body[:row.length:row.length]
		if _, err := salt.Unseal(slice); err != nil {
			return nil, fmt.Errorf("shard %d: %w", row.shard, err)
		}
		slices[row.shard], body = slice, body[row.length:]
	}
	return slices, nil
}

// row is one line of a bundle's table.
type row struct {
	shard  uint32
	length int64
}

func parseTable(header []byte, salt frame.Salt) ([]row, error) {
	body, err := salt.Unseal(header)
	if err != nil {
		return nil, err
	}
	if body, err = frame.CutMagic(body, magic); err != nil {
		return nil, err
	}
	r := frame.Reader{Rest: body}
	var table []row
	next := 0
	for len(r.Rest) > 0 {
		shard := next + r.Uvarint(math.MaxInt32-next)
		table = append(table, row{uint32(shard), int64(r.Uvarint(maxSlice))})
		next = shard + 1
	}
	return table, r.Err()
}

// DecodeSlice opens one of ReadSlices' values. Every blob id in the result has
// its 20 bytes.
func DecodeSlice(ref *wire.BundleRef, data []byte) (*wire.Slice, error) {
	body, err := frame.Salt(ref.GetSalt()).Unseal(data)
	if err != nil {
		return nil, fmt.Errorf("slice: %w", err)
	}
	raw, err := frame.Expand(body, maxSlice)
	if err != nil {
		return nil, fmt.Errorf("slice: %w", err)
	}
	slice := new(wire.Slice)
	if err := slice.UnmarshalVT(raw); err != nil || !idsAreWhole(slice) {
		return nil, fmt.Errorf("slice: %w: it doesn't parse", frame.ErrDamaged)
	}
	return slice, nil
}

func idsAreWhole(slice *wire.Slice) bool {
	for _, op := range slice.Ops {
		if len(op.Blob) != len(blob.ID{}) {
			return false
		}
	}
	for _, b := range slice.Blobs {
		if len(b.Id) != len(blob.ID{}) {
			return false
		}
	}
	return true
}

// ReadAlone reads only one shard's slice out of a damaged bundle, since the damage may be to others. It is nil if the shard has none.
func ReadAlone(ctx context.Context, source Source, ref *wire.BundleRef, shard uint32) ([]byte, error) {
	// The size is left out. With it, a small bundle would be read whole, which fails if it was cut short.
	sizeless := &wire.BundleRef{Object: ref.Object, HeaderLength: ref.HeaderLength, Salt: ref.Salt}
	slices, err := ReadSlices(ctx, source, sizeless, shard, shard)
	return slices[shard], err
}
