package rpc

import (
	"io"
	"net"
)

// quietly returns the connection as it is, since macOS has no stable raw system calls.
func quietly(conn net.Conn) (io.ReadWriter, error) { return conn, nil }
