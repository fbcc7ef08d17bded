package contract

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// SeesCloses says whether Abandon can tell, on this system, that a close has arrived.
const SeesCloses = true

// unacknowledged counts the bytes that the other machine has yet to acknowledge. A FIN counts as one.
func unacknowledged(conn *net.TCPConn) (waiting int, err error) {
	socket, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var asked error
	err = socket.Control(func(fd uintptr) { waiting, asked = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	return waiting, errors.Join(err, asked)
}
