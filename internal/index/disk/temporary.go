package disk

import (
	"bufio"
	"crypto/rand"
	"errors"
	"io"
)

// Beside returns a new name in the folder of a file. Opening a shard removes a file that a crash has left under it.
func (p Path) Beside() Path { return p.WithExt("." + rand.Text() + ".tmp") }

// Temporary writes a file that has no name once it is open, and so goes when it is closed or the process ends.
// It is for a table that was derived to be used at once, so its pages are cached as they are written. It leaves nothing if it fails.
func (p Path) Temporary(size int64, fill func(io.Writer) error) (_ *File, err error) {
	file, err := p.Disk.Create(p.Name)
	if err != nil {
		return nil, err
	}
	defer p.Remove()
	defer func() { _ = file.Close() }() // What didn't reach the disk shows as damage when it is read.
	raw, err := p.OpenRaw()
	if err != nil {
		return nil, err
	}
	out := &pageWriter{to: file, file: raw.Checked(&Checksums{body: size, pageSums: make([]byte, 0, PagesIn(size)*SumLen)})}
	isWhole := false
	defer func() {
		if !isWhole { // fill may panic, as any reader that meets damage does.
			out.file.Close()
		}
	}()
	buffered := bufio.NewWriterSize(out, maxRead)
	if err := errors.Join(fill(wholeBuffers{buffered}), buffered.Flush()); err != nil {
		return nil, err
	}
	isWhole = true
	return out.file, nil
}

// wholeBuffers keeps a large write from passing the buffer, which then passes on only whole pages until it is flushed.
type wholeBuffers struct{ buffer *bufio.Writer }

func (w wholeBuffers) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		var n int
		n, err = w.buffer.Write(data[written:min(len(data), written+PageSize)])
		written += n
	}
	return written, err
}

// pageWriter takes whole pages, and then the rest.
type pageWriter struct {
	to   io.Writer
	file *File
	page int64
}

func (w *pageWriter) Write(data []byte) (int, error) {
	w.file.sums.pageSums = AppendPageSums(w.file.sums.pageSums, data)
	for at := 0; at < len(data); at += PageSize {
		w.file.keepProven(w.page, data[at:])
		w.page++
	}
	return w.to.Write(data)
}
