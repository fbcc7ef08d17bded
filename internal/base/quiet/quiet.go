// Package quiet reads and writes sockets and pipes without telling Go's scheduler, which is safe because they never
// block. A usual system call wakes the runtime's monitor thread, which then polls every 20 µs. In a process
// that is mostly idle, that takes as much CPU as a search does.
package quiet

import (
	"io"
	"syscall"
)

// Conn is a TCP connection, or an end of os.Pipe.
type Conn interface {
	io.ReadWriter
	syscall.Conn
}
