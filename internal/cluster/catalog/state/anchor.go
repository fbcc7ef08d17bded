package state

import (
	"fmt"

	"github.com/klauspost/compress/zstd"

	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// EncodeAnchor returns the log's anchor for these checkpoints of the catalog.
// They share most files, so compression lets it list about four times as many.
func EncodeAnchor(newestFirst ...*wire.Checkpoint) ([]byte, error) {
	raw, err := (&wire.Checkpoints{List: newestFirst}).MarshalVT()
	if err != nil {
		return nil, err
	}
	anchor := zstd.EncodeTo(nil, raw)
	return anchor, log.CheckAppend(nil, anchor)
}

// DecodeAnchor undoes EncodeAnchor. A log with no anchor has no checkpoints.
func DecodeAnchor(anchor []byte) ([]*wire.Checkpoint, error) {
	kept := &wire.Checkpoints{}
	raw, err := zstd.DecodeTo(nil, anchor)
	if err == nil {
		err = kept.UnmarshalVT(raw)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: its anchor: %w", log.ErrDamaged, err)
	}
	return kept.List, nil
}
