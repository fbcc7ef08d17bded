package rpc

import (
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// An experiment: catalogs are a hop away from all but their own member of etcd.
var ownMember = os.Getenv("EXP_OWN")

const hop = 1000 * time.Microsecond

type piece struct {
	data []byte
	due  time.Time
	err  error
}

type delayed struct {
	net.Conn
	in, out    chan piece
	rest       piece
	delayWrite bool
}

func due() time.Time { return time.Now().Add(hop + time.Duration(rand.ExpFloat64()*float64(hop)*0.3)) }

func until(t time.Time) {
	if d := time.Until(t); d > 0 {
		ts := unix.NsecToTimespec(int64(d))
		_ = unix.Nanosleep(&ts, nil)
	}
}

func delay(c net.Conn, isGRPC bool) net.Conn {
	own := c.RemoteAddr().String() == ownMember
	// Raft's followers hear of a commit a hop after its leader.
	if ownMember == "" || own && (!isGRPC || strings.HasSuffix(ownMember, "0")) {
		return c
	}
	d := &delayed{Conn: c, in: make(chan piece, 4096), out: make(chan piece, 4096), delayWrite: !own}
	go func() {
		buf := make([]byte, 64<<10)
		for {
			n, err := c.Read(buf)
			d.in <- piece{append([]byte(nil), buf[:n]...), due(), err}
			if err != nil {
				close(d.in)
				return
			}
		}
	}()
	go func() {
		for p := range d.out {
			until(p.due)
			_, _ = c.Write(p.data)
		}
	}()
	return d
}

func (d *delayed) Read(p []byte) (int, error) {
	for len(d.rest.data) == 0 {
		if d.rest.err != nil {
			return 0, d.rest.err
		}
		d.rest = <-d.in
		until(d.rest.due)
	}
	n := copy(p, d.rest.data)
	d.rest.data = d.rest.data[n:]
	return n, nil
}

func (d *delayed) Write(p []byte) (int, error) {
	if !d.delayWrite {
		return d.Conn.Write(p)
	}
	d.out <- piece{data: append([]byte(nil), p...), due: due()}
	return len(p), nil
}
