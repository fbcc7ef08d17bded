package roles

import (
	"errors"
	"fmt"
	"net"
	"runtime"
	"syscall"
)

// ports gives each of `spur up`'s listeners a loopback port, by name.
type ports struct {
	// last holds the ports of the last run, and taken those of this one.
	last, taken map[string]int
	sockets     []int
	claims      []net.Listener
	// err is the first failure, after which addresses are meaningless.
	err error
}

// address returns the name's port of the last run if that is free, and otherwise a new one.
func (p *ports) address(name string) string {
	if _, ok := p.taken[name]; !ok && p.err == nil {
		p.taken[name], p.err = p.take(p.last[name])
		if p.err != nil {
			p.err = fmt.Errorf("find a port for %s: %w", name, p.err)
		}
	}
	return hostPort(loopback, p.taken[name])
}

// take reserves the wanted port, or another if that is 0 or someone else's.
func (p *ports) take(wanted int) (int, error) {
	if wanted != 0 && free(hostPort(loopback, wanted)) && p.claim(wanted) == nil {
		return p.reserve(wanted)
	}
	for {
		port, err := p.reserve(0)
		if err != nil {
			return 0, err
		}
		err = p.claim(port)
		if !errors.Is(err, syscall.EADDRINUSE) {
			return port, err
		}
	}
}

// claim tells other clusters that a port is this one's. On Linux a port that is only reserved looks
// free, so two that remember it and start together would both take it. An abstract socket's name is
// one process's at a time, among those that share the ports, and goes with that process.
func (p *ports) claim(port int) error {
	if runtime.GOOS != "linux" {
		return nil
	}
	claim, err := net.Listen("unix", fmt.Sprint("@spur-port-", port))
	if err == nil {
		p.claims = append(p.claims, claim)
	}
	return err
}

// inUse reports whether something listens on a name's port.
func (p *ports) inUse(name string) bool {
	_, err := tryListen(hostPort(loopback, p.taken[name]))
	return errors.Is(err, syscall.EADDRINUSE)
}

// forget has address pick these names' ports anew.
func (p *ports) forget(names []string) {
	for _, name := range names {
		delete(p.taken, name)
	}
}

func (p *ports) endpoint(name string) endpoint {
	return endpoint{p.address(name), p.address(name), p.address(name + "-metrics")}
}

// reserve binds a socket that never listens. Linux then hands the port to
// nobody else while a child is restarting, yet lets the child listen on it.
func (p *ports) reserve(port int) (int, error) {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return 0, err
	}
	syscall.CloseOnExec(socket)
	p.sockets = append(p.sockets, socket)
	if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return 0, err
	}
	if err := syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}); err != nil {
		return 0, err
	}
	bound, err := syscall.Getsockname(socket)
	if err != nil {
		return 0, err
	}
	return bound.(*syscall.SockaddrInet4).Port, nil
}

// handOver lets the children listen. Only Linux allows that beside a reservation.
func (p *ports) handOver() {
	if runtime.GOOS != "linux" {
		p.release()
	}
}

func (p *ports) release() {
	for _, socket := range p.sockets {
		_ = syscall.Close(socket)
	}
	for _, claim := range p.claims {
		_ = claim.Close()
	}
	p.sockets, p.claims = nil, nil
}

// tryListen returns the address that a listener would get.
func tryListen(addr string) (string, error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return "", err
	}
	host, _, _ := net.SplitHostPort(addr)
	return hostPort(host, listener.Addr().(*net.TCPAddr).Port), listener.Close()
}

func free(addr string) bool {
	_, err := tryListen(addr)
	return err == nil
}
