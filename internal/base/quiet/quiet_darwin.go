package quiet

import "io"

// Over returns conn as it is, since macOS has no stable raw system calls.
func Over(conn Conn) (io.ReadWriter, error) { return conn, nil }
