package ingest

import (
	"bytes"
	"errors"
	"io"
	"os"
	"sync"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/admit"
)

const (
	// aheadBytes of a body hold its first chunk, or enough to show that the push is large. Decoders and buffers read a little further than they yield.
	aheadBytes = chunkBytes + 256<<10
	// aheadPiece is all the memory that reading ahead takes.
	aheadPiece = 16 << 10
)

// aheadBody is a body as it was sent, and reserves the memory that its first chunk needs.
//
// Nothing tells a large push from a small one until that chunk has come, so slow large pushes can hold a sender's
// share of that memory. A push that finds none free reads ahead to disk. Its memory then waits for no client, and is in a share of its own.
type aheadBody struct {
	io.Reader
	from account
	disk *aheadFile
	// slot is set once it has tried to read ahead, and arrived if it came to the body's end or to aheadBytes.
	slot    *aheadSlot
	arrived bool
}

// reserve waits for so many bytes of a budget that other things of this kind are using.
func (b *aheadBody) reserve(budget *admit.Queue, bytes int64, kind string) (*admit.Ticket, error) {
	if b.slot == nil {
		if ticket, err := b.from.enter(budget, admit.Need{Memory: bytes}, 0, kind); err == nil {
			return ticket, nil
		}
		if err := b.readAhead(); err != nil {
			return nil, err
		}
	}
	return b.from.enter(budget, admit.Need{Memory: bytes, Arrived: b.arrived}, limits.PushQueueTime, kind)
}

// readAhead fails only if the body does. Without the disk, the push waits with those that are still arriving.
func (b *aheadBody) readAhead() error {
	b.slot = b.disk.take()
	piece := make([]byte, aheadPiece)
	var unwritten []byte
	for !b.arrived && len(unwritten) == 0 {
		n, err := b.Read(piece[:min(aheadPiece, aheadBytes-b.slot.size)])
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		unwritten = b.slot.write(piece[:n])
		b.arrived = err != nil || b.slot.size == aheadBytes
	}
	b.Reader = io.MultiReader(b.slot.reader(), bytes.NewReader(unwritten), b.Reader)
	return nil
}

// close follows the last read.
func (b *aheadBody) close() {
	if b.slot != nil {
		b.disk.giveBack(b.slot)
	}
}

// aheadFile has a slot of aheadBytes for each push that has read ahead, so the places for pushes bound its size.
// They share it because a gateway may have few open files to spare. It lasts while a slot is in use.
type aheadFile struct {
	// mu is also held for each read and write, since every goroutine that waits in the kernel takes a thread.
	mu sync.Mutex
	// file is nil if there was none to be had. Writes then fail.
	file  *os.File
	slots int
	// free holds offsets.
	free []int64
}

type aheadSlot struct {
	disk   *aheadFile
	offset int64
	size   int
}

func (f *aheadFile) take() *aheadSlot {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil {
		f.file, _ = createSpoolFile() // The next push tries again.
	}
	if len(f.free) == 0 {
		f.free = append(f.free, int64(f.slots)*aheadBytes)
		f.slots++
	}
	slot := &aheadSlot{disk: f, offset: f.free[0]}
	f.free = f.free[1:]
	return slot
}

func (f *aheadFile) giveBack(slot *aheadSlot) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.free = append(f.free, slot.offset)
	if len(f.free) == f.slots {
		_ = f.file.Close() // Nothing in it is needed any more.
		f.file, f.slots, f.free = nil, 0, nil
	}
}

// ReadAt implements io.ReaderAt.
func (f *aheadFile) ReadAt(p []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.file.ReadAt(p, offset)
}

// write returns what the disk didn't take.
func (s *aheadSlot) write(piece []byte) (unwritten []byte) {
	s.disk.mu.Lock()
	defer s.disk.mu.Unlock()
	n, _ := s.disk.file.WriteAt(piece, s.offset+int64(s.size))
	s.size += n
	return piece[n:]
}

func (s *aheadSlot) reader() io.Reader { return io.NewSectionReader(s.disk, s.offset, int64(s.size)) }
