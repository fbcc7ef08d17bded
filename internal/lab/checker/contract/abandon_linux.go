package contract

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// SeesCloses says whether Abandon can tell, on this system, that a close has arrived.
const SeesCloses = true

// unacknowledged counts the bytes that the other machine has yet to acknowledge. A FIN counts as one.
// It fails if they never will be.
func unacknowledged(conn *net.TCPConn) (waiting int, err error) {
	socket, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var info *unix.TCPInfo
	var infoErr, queueErr error
	err = socket.Control(func(fd uintptr) {
		info, infoErr = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		waiting, queueErr = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
	})
	if err := errors.Join(err, infoErr, queueErr); err != nil {
		return 0, err
	}
	if waiting > 0 && info.State == unix.BPF_TCP_CLOSE {
		return 0, unix.ECONNRESET
	}
	return waiting, nil
}
