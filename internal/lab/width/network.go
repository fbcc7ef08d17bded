package width

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/spur-search/spur/internal/base/wait"
)

// chargeEvery is short beside a search, and long beside the 0.1 ms that waking up for a reading takes.
const chargeEvery = 4 * time.Millisecond

// Network takes from one of a gateway's cores what a real network would.
//
// On real machines a gateway's packets cost more than its own work, in drivers and tunnels that no profile of
// it shows. Over loopback they are nearly free. So this runs on the gateway's core, ahead of the gateway, and
// spins for each packet that the kernel has counted. The gateway itself is the released program, with no hook in it.
type Network struct {
	PID int
	// Charge is this core's part of what one packet costs.
	Charge time.Duration
}

// Run charges until ctx or the gateway ends.
func (n Network) Run(ctx context.Context) error {
	charged, err := countPackets(n.PID)
	for err == nil && wait.Sleep(ctx, chargeEvery) {
		var packets float64
		packets, err = countPackets(n.PID)
		spin(time.Duration((packets - charged) * float64(n.Charge)))
		charged = packets
	}
	return err
}

func spin(d time.Duration) {
	began := time.Now()
	for time.Since(began) < d {
		continue
	}
}

// countPackets estimates the packets that a process has sent and received, from its system calls.
// Go reads a socket twice for each: once to find it empty, and once when the packet is there.
func countPackets(pid int) (float64, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	calls, err := proc.IO()
	return float64(calls.SyscW) + float64(calls.SyscR)/2, err
}

// cuttable carries the connections that others make to one gateway.
type cuttable struct {
	target string
	// cut loses all that is sent to the gateway. Its own calls still work, so the catalog goes on listing it.
	cut atomic.Bool
}

func (c *cuttable) serve(listener net.Listener) {
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		go c.carry(caller)
	}
}

func (c *cuttable) carry(caller net.Conn) {
	defer caller.Close()
	gateway, err := net.Dial("tcp", c.target)
	if err != nil {
		return
	}
	defer gateway.Close()
	go func() { _, _ = io.Copy(caller, gateway) }() // It ends when either is closed.
	packet := make([]byte, 32<<10)
	for err == nil {
		var size int
		size, err = caller.Read(packet)
		if err == nil && !c.cut.Load() {
			_, err = gateway.Write(packet[:size])
		}
	}
}
