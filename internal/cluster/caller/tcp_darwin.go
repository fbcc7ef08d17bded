package caller

import "golang.org/x/sys/unix"

// stateEstablished is TCPS_ESTABLISHED of <netinet/tcp_fsm.h>.
const stateEstablished = 4

func established(socket int) bool {
	info, err := unix.GetsockoptTCPConnectionInfo(socket, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	return err == nil && info.State == stateEstablished
}
