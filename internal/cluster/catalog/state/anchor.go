package state

import (
	"fmt"

	"github.com/klauspost/compress/zstd"

	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// With these options neither constructor can fail. An anchor is at most 256 KiB, and a genuine one
// never expands to 64 times that.
var (
	anchorWriter, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	anchorReader, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(64*log.MaxAnchor))
)

// EncodeAnchor returns the log's anchor for these checkpoints of the catalog.
// It names only their listings, so its size doesn't depend on the catalog's.
func EncodeAnchor(cluster *wire.Cluster, newestFirst ...*wire.Checkpoint) ([]byte, error) {
	brief := &wire.Checkpoints{History: cluster.History()}
	for _, c := range newestFirst {
		brief.List = append(brief.List, checkpoint.Brief(c))
	}
	raw, err := brief.MarshalVT()
	if err != nil {
		return nil, err
	}
	anchor := anchorWriter.EncodeAll(raw, nil)
	return anchor, log.CheckAppend(nil, anchor)
}

// DecodeAnchor undoes EncodeAnchor. A log with no anchor has no checkpoints.
func DecodeAnchor(anchor []byte) (*wire.Checkpoints, error) {
	kept := &wire.Checkpoints{}
	raw, err := anchorReader.DecodeAll(anchor, nil)
	if err == nil {
		err = kept.UnmarshalVT(raw)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: its anchor: %w", log.ErrDamaged, err)
	}
	return kept, nil
}
