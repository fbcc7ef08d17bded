//go:build stress

package etcd_test

import (
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/test/harness"
)

// links carries the connections between members.
type links struct {
	t       *testing.T
	mu      sync.Mutex
	sockets []*socket
}

func (l *links) serve(address, target string) {
	listener, err := net.Listen("tcp", address)
	require.NoError(l.t, err)
	l.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go l.carry(caller, target)
		}
	}()
}

func (l *links) carry(caller net.Conn, target string) {
	defer caller.Close()
	conn, err := (&net.Dialer{KeepAlive: -1}).Dial("tcp", target)
	if err != nil {
		return
	}
	callee := &socket{Conn: conn}
	l.mu.Lock()
	l.sockets = append(l.sockets, callee)
	l.mu.Unlock()
	go func() {
		defer callee.Close()
		_, _ = io.Copy(callee, caller)
	}()
	_, _ = io.Copy(caller, callee)
}

// socket is the end of a link that faces the member who was called.
type socket struct {
	net.Conn
	deaf atomic.Bool
}

// Write fails on a deaf socket, as the first use of an idle connection does after a long cut.
func (s *socket) Write(data []byte) (int, error) {
	if s.deaf.Load() {
		return 0, unix.ECONNRESET
	}
	return s.Conn.Write(data)
}

// deafen makes the present sockets drop every packet, unacknowledged. New ones work.
func (l *links) deafen() {
	l.mu.Lock()
	defer l.mu.Unlock()
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	for _, s := range l.sockets {
		s.deaf.Store(true)
		raw, err := s.Conn.(*net.TCPConn).SyscallConn()
		require.NoError(l.t, err)
		_ = raw.Control(func(fd uintptr) { // It fails for one that has been closed.
			assert.NoError(l.t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
		})
	}
}

// That is how they are just after a long cut, while TCP waits to try again.
func TestMembersGiveUpConnectionsThatCarryNothing(t *testing.T) {
	t.Parallel()
	c, between := newTrio(t), &links{t: t}
	for i, m := range c.members {
		peers := strings.Split(m.args[slices.Index(m.args, "--members")+1], ",")
		behind := harness.FreeAddress(t)
		between.serve(strings.TrimPrefix(peers[i], m.name+"="), behind)
		m.args = append(m.args, "--peer-listen", behind)
	}
	c.start(c.members...)
	c.write(10)
	between.deafen()
	c.write(10)
	c.requireNothingLost()
}

// A leader would post a snapshot, which has no deadline, on a connection that it had kept to a host that has since gone silent.
func TestAMemberLetsNoPeerKeepAConnection(t *testing.T) {
	t.Parallel()
	c := startTrio(t)
	m := c.members[0]
	peers := strings.Split(m.args[slices.Index(m.args, "--members")+1], ",")
	trust, err := rpc.LoadTrust(m.args[slices.Index(m.args, "--secret-file")+1])
	require.NoError(t, err)
	peer := &http.Client{Transport: &http.Transport{TLSClientConfig: trust.TLS()}}
	probed, err := peer.Get("https://" + strings.TrimPrefix(peers[0], m.name+"=") + "/raft/probing")
	require.NoError(t, err)
	defer probed.Body.Close()
	require.Equal(t, http.StatusOK, probed.StatusCode)
	require.True(t, probed.Close)
}
