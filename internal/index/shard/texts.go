package shard

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/text"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// A text of largeText or more waits for memory. Whoever holds smaller ones indexes them once they come to batchBytes.
	largeText = 4 << 20
	// Indexing takes up to indexingPerByte times a text, with its postings or its compressed form.
	indexingPerByte = 5
	// indexingBytes is for all of a process's large texts. One that needs more is indexed alone.
	indexingBytes = 512 << 20
)

var indexingMemory = semaphore.NewWeighted(indexingBytes)

// textSpace holds one text at a time, to classify or index it. A large one is charged by its real size,
// which can be three times its file's, and has nothing to do with the size of a push that names it.
//
// It may wait for others to free theirs. So its user must hold no lock of a running shard, and no other large text.
type textSpace struct {
	charged int64
	memory  *disk.Memory
}

// isLarge reports whether others may be waiting for free.
func (t *textSpace) isLarge() bool { return t.charged > 0 }

// free ends a large text, which nothing may use afterwards. A small one is left to the collector.
func (t *textSpace) free() {
	if t.isLarge() {
		t.memory.Free()
		indexingMemory.Release(t.charged)
		*t = textSpace{}
	}
}

func (t *textSpace) charge(size int) {
	if size >= largeText && !t.isLarge() {
		t.charged = min(indexingBytes, int64(size)*indexingPerByte)
		_ = indexingMemory.Acquire(context.Background(), t.charged) // Each holder ends within seconds, so the wait needn't.
	}
}

func (t *textSpace) allocate(size int) []byte {
	t.charge(size)
	if !t.isLarge() {
		return make([]byte, size)
	}
	t.memory = disk.Allocate(size)
	return t.memory.Bytes
}

// decode returns a pushed file as a doc. A nil file is empty.
func (t *textSpace) decode(id blob.ID, file *wire.Blob) segment.Doc {
	doc, facts := segment.Doc{Text: file.GetContent()}, file.GetDecoded()
	if facts == nil {
		decoded := text.DecodeIn(doc.Text, t.allocate)
		facts = &wire.Decoded{RawSize: uint32(len(doc.Text)), Binary: decoded.Binary, Lossy: decoded.Lossy}
		doc.Text = decoded.Bytes
	}
	t.charge(len(doc.Text)) // If it is the file itself, indexing it still takes memory.
	doc.ID, doc.RawSize = id, facts.RawSize
	if facts.Binary {
		doc.Flags |= segment.Binary
	}
	if facts.Lossy {
		doc.Flags |= segment.Lossy
	}
	return doc
}

// read returns a stored doc, without its definitions.
func (t *textSpace) read(seg *segment.Segment, doc uint32) segment.Doc {
	var room []byte
	info := seg.Info(doc)
	if info.RawSize >= largeText/3 {
		room = t.allocate(seg.TextRoom(doc))
	}
	return segment.Doc{Info: info, Text: seg.AppendText(room[:0], doc)}
}

// newContent gathers docs, and stores them before they take much memory.
type newContent struct {
	store func(context.Context, []segment.Doc) error
	docs  []segment.Doc
	bytes int
}

// add takes a doc whose text is in a space, which may be freed once it returns.
func (n *newContent) add(ctx context.Context, doc segment.Doc, in *textSpace) error {
	n.docs, n.bytes = append(n.docs, doc), n.bytes+len(doc.Text)
	if n.bytes >= batchBytes || in.isLarge() {
		return n.flush(ctx)
	}
	return nil
}

func (n *newContent) flush(ctx context.Context) error {
	docs := n.docs
	n.docs, n.bytes = nil, 0
	return n.store(ctx, docs)
}
