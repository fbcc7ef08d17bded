package ingest

import (
	"context"
	"encoding/gob"
	"io"
	"os"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/store/tree"
)

// A patchQueue holds up to heldPatchBytes in memory, where each patch takes heldPatchOverhead besides its key and content.
const heldPatchBytes, heldPatchOverhead = 2 * chunkBytes, 256

// patchQueue holds patches in order. One merge may bring in another repository's whole history, so most may wait in a temporary file.
type patchQueue struct {
	push *push
	held []file
	size int

	// spool has the earlier patches, in batches of these sizes. disk holds their sum.
	spool   *os.File
	batches []int
	encoder *gob.Encoder
	disk    *claim
}

// spooledPatch is all that a line gives a file.
type spooledPatch struct {
	Entry       tree.Entry
	Content     []byte
	IsReference bool
}

func (q *patchQueue) add(ctx context.Context, f file) (err error) {
	q.held = append(q.held, f)
	q.size += heldPatchOverhead + len(f.Path) + len(f.content)
	if q.size <= heldPatchBytes {
		return nil
	}
	if q.spool == nil {
		if q.spool, err = createSpoolFile(); err != nil {
			return errSpool(err)
		}
		q.encoder, q.disk = gob.NewEncoder(q.spool), q.push.in.budget.disk.claim(q.push.memory.party)
	}
	if err := reserve(ctx, q.disk, q.size, "large merges"); err != nil {
		return err
	}
	batch := make([]spooledPatch, len(q.held))
	for i, f := range q.held {
		batch[i] = spooledPatch{f.Entry, f.content, f.reference}
	}
	if err := q.encoder.Encode(batch); err != nil {
		return errSpool(err)
	}
	q.batches, q.held, q.size = append(q.batches, q.size), nil, 0
	return nil
}

// drain empties the queue, a batch at a time. One that was spooled has its memory only until take returns.
func (q *patchQueue) drain(ctx context.Context, take func(patches []file, isSpooled bool) error) error {
	defer q.close()
	if q.spool != nil {
		decoder := gob.NewDecoder(io.NewSectionReader(q.spool, 0, 1<<62))
		for _, size := range q.batches {
			if err := q.drainBatch(ctx, decoder, size, take); err != nil {
				return err
			}
		}
	}
	return take(q.held, false)
}

func (q *patchQueue) drainBatch(ctx context.Context, decoder *gob.Decoder, size int, take func([]file, bool) error) error {
	need := 2 * size // The decoder has a copy.
	if err := reserveWithin(ctx, limits.StallTime, q.push.memory, need, "large merges"); err != nil {
		return err
	}
	defer q.push.memory.give(int64(need))
	var batch []spooledPatch
	if err := decoder.Decode(&batch); err != nil {
		return errSpool(err)
	}
	patches := make([]file, len(batch))
	for i, spooled := range batch {
		patches[i] = file{Entry: spooled.Entry, content: spooled.Content, reference: spooled.IsReference}
	}
	return take(patches, true)
}

// close drops all that the queue holds. It may be used again.
func (q *patchQueue) close() {
	if q.spool != nil {
		_ = q.spool.Close() // Nothing in it is needed any more.
		q.disk.end()
	}
	*q = patchQueue{push: q.push}
}
