package rpc

import (
	"io"
	"net"
	"syscall"
	"unsafe"
)

// quietSocket reads and writes a socket without telling Go's scheduler, which is safe because the socket never
// blocks. A usual system call wakes the runtime's monitor thread, which then polls every 20 µs. In a process
// that is mostly idle, that takes as much CPU as a search does.
type quietSocket struct {
	socket syscall.RawConn
}

// quietly returns a way to read and write a TCP connection.
func quietly(conn net.Conn) (io.ReadWriter, error) {
	socket, err := conn.(syscall.Conn).SyscallConn()
	return quietSocket{socket}, err
}

// transfer makes one read or write, once the socket is ready for it.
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

func (q quietSocket) Read(p []byte) (int, error) {
	count, err := transfer(q.socket.Read, syscall.SYS_READ, p)
	if count == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (q quietSocket) Write(p []byte) (written int, _ error) {
	for written < len(p) {
		count, err := transfer(q.socket.Write, syscall.SYS_WRITE, p[written:])
		written += count
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
