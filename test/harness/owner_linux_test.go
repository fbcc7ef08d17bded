package harness

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAConnectionHasAnOwnerUntilItsCallerClosesIt(t *testing.T) {
	n := newNetwork(t)
	n.pids["this"] = os.Getpid()
	listener := listen(t)
	defer listener.Close()
	for name, linger := range map[string]int{"gently": -1, "with a reset": 0} {
		caller, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		defer accepted.Close()
		require.Equal(t, "this", n.owner(accepted, time.Now()))

		require.NoError(t, caller.(*net.TCPConn).SetLinger(linger))
		require.NoError(t, caller.Close())
		require.Equal(t, "?", n.owner(accepted, time.Now()), "closed %s", name)
	}
}
