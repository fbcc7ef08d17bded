package roles

import (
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
	// err is the first failure, after which addresses are meaningless.
	err error
}

// address returns the name's port of the last run if that is free, and otherwise a new one.
func (p *ports) address(name string) string {
	if _, ok := p.taken[name]; !ok && p.err == nil {
		port := p.last[name]
		if !free(hostPort(loopback, port)) {
			port = 0
		}
		if p.taken[name], p.err = p.reserve(port); p.err != nil {
			p.err = fmt.Errorf("find a port for %s: %w", name, p.err)
		}
	}
	return hostPort(loopback, p.taken[name])
}

func (p *ports) moved(name string) bool { return p.last[name] != 0 && p.last[name] != p.taken[name] }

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
	p.sockets = nil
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
