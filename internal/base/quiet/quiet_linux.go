package quiet

import (
	"io"
	"syscall"
	"unsafe"
)

// Over returns a way to read and write a socket or a pipe, which keeps its deadlines.
func Over(conn Conn) (io.ReadWriter, error) {
	raw, err := conn.SyscallConn()
	return descriptor{raw}, err
}

type descriptor struct{ raw syscall.RawConn }

// transfer makes one read or write, once the descriptor is ready for it.
func transfer(whenReady func(func(fd uintptr) bool) error, trap uintptr, p []byte) (int, error) {
	var count uintptr
	var errno syscall.Errno
	err := whenReady(func(fd uintptr) (done bool) {
		count, _, errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	}
	return int(count), nil
}

func (d descriptor) Read(p []byte) (int, error) {
	count, err := transfer(d.raw.Read, syscall.SYS_READ, p)
	if count == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (d descriptor) Write(p []byte) (written int, _ error) {
	for written < len(p) {
		count, err := transfer(d.raw.Write, syscall.SYS_WRITE, p[written:])
		written += count
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
