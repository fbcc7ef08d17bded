//go:build !linux

package contract

import (
	"errors"
	"net"
)

// SeesCloses says whether Abandon can tell, on this system, that a close has arrived.
const SeesCloses = false

func unacknowledged(*net.TCPConn) (int, error) { return 0, errors.ErrUnsupported }
