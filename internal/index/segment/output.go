package segment

import "os"

// flushSize is how much of a segment file is gathered for each write.
const flushSize = 256 * pageSize

// output receives a segment's bytes, and ends them with the checksums and the footer.
// It remembers the first error, and drops what is written after it.
type output struct {
	file    *os.File // nil for a segment in memory
	buffer  []byte   // whatever follows the flushed bytes; callers append to it
	flushed uint64
	sums    []byte
	err     error
}

// newOutput starts a file, or a segment in memory if path is empty.
func newOutput(path string, sizeHint int) (*output, error) {
	if path == "" {
		return &output{buffer: make([]byte, 0, sizeHint)}, nil
	}
	return createOutput(path, sizeHint)
}

func createOutput(path string, sizeHint int) (*output, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	return &output{file: file, buffer: make([]byte, 0, min(sizeHint, flushSize+flushSize/8))}, nil
}

func (o *output) size() uint64 { return o.flushed + uint64(len(o.buffer)) }

func (o *output) write(data []byte) {
	for len(data) > 0 {
		n := min(len(data), flushSize/8)
		o.buffer, data = append(o.buffer, data[:n]...), data[n:]
		o.spill()
	}
}

// spill writes the buffer's whole pages to the file, if there are enough of them.
func (o *output) spill() {
	if o.file == nil || len(o.buffer) < flushSize {
		return
	}
	n := len(o.buffer) - len(o.buffer)%pageSize
	o.sum(o.buffer[:n])
	o.flush(n)
}

func (o *output) sum(data []byte) {
	for ; len(data) > 0; data = data[min(pageSize, len(data)):] {
		o.sums = le.AppendUint32(o.sums, checksum(data[:min(pageSize, len(data))]))
	}
}

func (o *output) flush(n int) {
	if o.err == nil {
		_, o.err = o.file.Write(o.buffer[:n])
	}
	o.flushed += uint64(n)
	o.buffer = o.buffer[:copy(o.buffer, o.buffer[n:])]
}

// close completes the segment. A file is durable when it returns nil.
func (o *output) close(f *footer) error {
	o.sum(o.buffer)
	o.buffer = f.append(append(o.buffer, o.sums...))
	if o.file == nil {
		return nil
	}
	o.flush(len(o.buffer))
	if o.err == nil {
		o.err = o.file.Sync()
	}
	if o.err == nil {
		o.err = o.file.Close()
	}
	if o.err == nil {
		o.file = nil
	}
	return o.err
}

// discard removes the file, unless close has succeeded.
func (o *output) discard() {
	if o.file != nil {
		_ = o.file.Close()           // Its content no longer matters.
		_ = os.Remove(o.file.Name()) // With no footer, what is left can't be taken for a segment.
		o.file = nil
	}
}
