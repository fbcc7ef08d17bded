package etcd

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// limitUnacknowledged makes each accepted connection fail once its peer has acknowledged nothing for so long.
func limitUnacknowledged(config *net.ListenConfig, limit time.Duration) {
	config.SetMultipathTCP(false) // Such a socket lacks the option.
	config.Control = func(_, _ string, socket syscall.RawConn) error {
		var refusal error
		err := socket.Control(func(fd uintptr) {
			refusal = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
		})
		return errors.Join(err, refusal)
	}
}
