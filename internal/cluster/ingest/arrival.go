package ingest

import (
	"bytes"
	"errors"
	"io"
	"os"
	"sync"
)

const (
	// A body is read in steps of headerStep until its header has come.
	headerStep = 4 << 10
	// headerWithin bytes must hold the header. It is twice zstd's largest block.
	headerWithin = 256 << 10
	// aheadBytes more hold any small push. Compression may add a little to a chunk.
	aheadBytes = chunkBytes + 256<<10
	// They are read in pieces. A push's place covers the first.
	pieceBytes = 64 << 10
)

var errNoHeader = errors.New("its first 256 KiB hold no header")

var pieces = sync.Pool{New: func() any { return new([pieceBytes]byte) }}

// arrival is a body as it was sent. It keeps the start, so that a push can be read again once it is known to be large.
type arrival struct {
	encoding string
	// The start is kept in memory while that is spare, and then on disk.
	memory   *pool
	borrowed []func()
	disk     *aheadFile
	// The body is head, pieces, what slot has, what the disk didn't take, and rest.
	head      []byte
	pieces    [][]byte
	slot      *aheadSlot
	unwritten []byte
	rest      io.Reader
	// size counts what has been read of rest, and ended is the error of the last read.
	size  int
	ended error
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func (a *arrival) readRest(p []byte) (n int, _ error) {
	if a.ended == nil {
		n, a.ended = a.rest.Read(p)
		a.size += n
	}
	return n, a.ended
}

// peek reads from the start, and keeps what it has read. It must come before readAhead.
func (a *arrival) peek() io.Reader {
	return io.MultiReader(bytes.NewReader(a.head), readerFunc(func(p []byte) (int, error) {
		if len(a.head) >= headerWithin {
			return 0, errNoHeader
		}
		n, err := a.readRest(p[:min(len(p), headerStep)])
		a.head = append(a.head, p[:n]...)
		return n, err
	}))
}

// readAhead waits for all of a small push. It fails only if the body does. If there is no room for it, the push counts as large.
func (a *arrival) readAhead() error {
	for a.ended == nil && a.size < aheadBytes && len(a.unwritten) == 0 {
		piece := pieces.Get().(*[pieceBytes]byte)
		n, _ := io.ReadFull(readerFunc(a.readRest), piece[:min(pieceBytes, aheadBytes-a.size)]) // ended has the error.
		a.keep(piece[:n])
	}
	if a.isWhole() {
		return nil
	}
	return a.ended
}

func (a *arrival) keep(piece []byte) {
	if a.slot == nil && len(a.pieces) > 0 {
		if giveBack := a.memory.borrow(pieceBytes); giveBack != nil {
			a.borrowed = append(a.borrowed, giveBack)
		} else {
			a.slot = a.disk.take()
		}
	}
	if a.slot == nil {
		a.pieces = append(a.pieces, piece)
		return
	}
	a.unwritten = bytes.Clone(a.slot.write(piece))
	recycle(piece)
}

func recycle(piece []byte) { pieces.Put((*[pieceBytes]byte)(piece[:pieceBytes])) }

// isWhole reports whether all of the body has come.
func (a *arrival) isWhole() bool { return errors.Is(a.ended, io.EOF) }

// fromStart reads the body. If that is whole, it may be called again.
func (a *arrival) fromStart() io.Reader {
	parts := []io.Reader{bytes.NewReader(a.head)}
	for _, piece := range a.pieces {
		parts = append(parts, bytes.NewReader(piece))
	}
	if a.slot != nil {
		parts = append(parts, a.slot.reader(), bytes.NewReader(a.unwritten))
	}
	return io.MultiReader(append(parts, readerFunc(a.readRest))...)
}

// close follows the last read. It may be called again.
func (a *arrival) close() {
	if a.slot != nil {
		a.disk.giveBack(a.slot)
	}
	for _, piece := range a.pieces {
		recycle(piece)
	}
	for _, giveBack := range a.borrowed {
		giveBack()
	}
	a.head, a.pieces, a.borrowed, a.slot = nil, nil, nil, nil
}

// aheadFile has a slot of aheadBytes for each push that has found no memory to read ahead into, so the places for pushes bound its size.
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
