package standin

import (
	"io"
	"net"
	"time"

	"github.com/spur-search/spur/internal/base/quiet"
)

const (
	// PacketCost is what a packet from or to another machine takes of a core: in the process, the kernel and the tunnel, with its acknowledgement.
	PacketCost = 100 * time.Microsecond
	// Latency is the time of a packet between two machines.
	Latency = 500 * time.Microsecond
)

// machineListener gives the connections of a process on a simulated machine.
type machineListener struct {
	net.Listener
	machine *Machine
}

func (l machineListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	way, err := quiet.Over(conn.(quiet.Conn))
	return &machineConn{Conn: conn, way: way, machine: l.machine}, err
}

// machineConn holds each packet until its machine has had the time for it. The other end is
// a real program, so a read waits for the latency of both ways.
type machineConn struct {
	net.Conn
	way     io.ReadWriter
	machine *Machine
	// midPacket says that the last read filled its buffer, so that the next one goes on with the same packet.
	midPacket bool
}

func (c *machineConn) Read(p []byte) (int, error) {
	count, err := c.way.Read(p)
	if count > 0 && !c.midPacket {
		done := c.machine.BookPacket(PacketCost)
		sleepUntil(done.Add(2 * Latency))
	}
	c.midPacket = count == len(p)
	return count, err
}

func (c *machineConn) Write(p []byte) (int, error) {
	done := c.machine.BookPacket(PacketCost)
	sleepUntil(done)
	return c.way.Write(p)
}
