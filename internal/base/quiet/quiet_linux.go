package quiet

import (
	"io"
	"syscall"
	"unsafe"
)

// Over returns a way to read and write a socket or a pipe, which keeps its deadlines. It takes one read and one write at a time.
func Over(conn Conn) (io.ReadWriter, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	return descriptor{in: newDirection(raw.Read, syscall.SYS_READ), out: newDirection(raw.Write, syscall.SYS_WRITE)}, nil
}

type descriptor struct{ in, out *direction }

// direction keeps a system call's arguments and results, so that a packet allocates nothing. Whoever allocates
// during a collection may have to work for the collector first, and the packet would wait for that.
type direction struct {
	whenReady func(func(fd uintptr) bool) error
	try       func(fd uintptr) (done bool)

	bytes []byte
	count uintptr
	errno syscall.Errno
}

func newDirection(whenReady func(func(fd uintptr) bool) error, trap uintptr) *direction {
	d := &direction{whenReady: whenReady}
	d.try = func(fd uintptr) bool {
		d.count, _, d.errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(d.bytes))), uintptr(len(d.bytes)))
		return d.errno != syscall.EAGAIN
	}
	return d
}

// transfer makes one read or write, once the descriptor is ready for it.
func (d *direction) transfer(p []byte) (int, error) {
	d.bytes = p
	err := d.whenReady(d.try)
	d.bytes = nil
	switch {
	case err != nil:
		return 0, err
	case d.errno != 0:
		return 0, d.errno
	}
	return int(d.count), nil
}

func (d descriptor) Read(p []byte) (int, error) {
	count, err := d.in.transfer(p)
	if count == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (d descriptor) Write(p []byte) (written int, _ error) {
	for written < len(p) {
		count, err := d.out.transfer(p[written:])
		written += count
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
