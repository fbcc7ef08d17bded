package harness

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// owner returns the member that holds the far end of a connection that was accepted at some time.
func (n *network) owner(conn net.Conn, accepted time.Time) string {
	const unknown = "?" // it has closed its end already
	inode, err := socketInode(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
	if errors.Is(err, unix.ENOENT) {
		return unknown
	}
	if err != nil {
		panic(fmt.Sprint("no fault of the network can work, since the kernel doesn't say whose a socket is: ", err))
	}
	if member, ok := n.holdersAfter(accepted)[fmt.Sprintf("socket:[%d]", inode)]; ok {
		return member
	}
	return unknown
}

// holdersAfter returns the member that holds each open file, from a listing that began after some time.
// Connections share the listings, since one for each would stall a fleet of dozens for seconds.
func (n *network) holdersAfter(after time.Time) map[string]string {
	n.listing.Lock()
	defer n.listing.Unlock()
	if n.listed.After(after) {
		return n.holders
	}
	n.listed, n.holders = time.Now(), map[string]string{}
	n.mu.Lock()
	pids := maps.Clone(n.pids)
	n.mu.Unlock()
	for member, pid := range pids {
		descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
		for _, descriptor := range descriptors {
			if target, err := os.Readlink(descriptor); err == nil {
				n.holders[target] = member
			}
		}
	}
	return n.holders
}

// socketID, socketQuestion and socketAnswer are inet_diag_sockid, inet_diag_req_v2 and inet_diag_msg of sock_diag(7).
type socketID struct {
	LocalPort, RemotePort [2]byte
	Local, Remote         [16]byte
	_                     uint32
	Cookie                uint64
}

type socketQuestion struct {
	Header           unix.NlMsghdr
	Family, Protocol uint8
	_                [6]byte
	ID               socketID
}

type socketAnswer struct {
	_     [4]byte
	_     socketID
	_     [4]uint32
	Inode uint32
}

// socketInode asks the kernel for the one IPv4 socket that has these ends. /proc/net/tcp would list all of
// the machine's, which takes seconds beside other tests, and skips some while they come and go.
func socketInode(local, remote *net.TCPAddr) (uint32, error) {
	const anyCookie = ^uint64(0)
	question := socketQuestion{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, ID: socketID{Cookie: anyCookie}}
	question.Header = unix.NlMsghdr{Len: uint32(binary.Size(question)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(question.ID.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(question.ID.RemotePort[:], uint16(remote.Port))
	copy(question.ID.Local[:], local.IP.To4())
	copy(question.ID.Remote[:], remote.IP.To4())

	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	kernel := os.NewFile(uintptr(descriptor), "sock_diag")
	defer kernel.Close()
	if err := binary.Write(kernel, binary.NativeEndian, question); err != nil {
		return 0, err
	}
	message := make([]byte, os.Getpagesize())
	if _, err := kernel.Read(message); err != nil {
		return 0, err
	}
	var header unix.NlMsghdr
	headerSize, err := binary.Decode(message, binary.NativeEndian, &header)
	if err != nil {
		return 0, err
	}
	body := message[headerSize:]
	if header.Type == unix.NLMSG_ERROR {
		return 0, unix.Errno(-int32(binary.NativeEndian.Uint32(body)))
	}
	var answer socketAnswer
	_, err = binary.Decode(body, binary.NativeEndian, &answer)
	return answer.Inode, err
}
