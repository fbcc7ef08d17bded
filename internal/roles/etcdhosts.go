package roles

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/store/etcd"
)

// otherEtcdPort is the one to suggest for a host's second member. Neither it nor the next is any other role's.
const otherEtcdPort = 7076

// etcdHost is where `spur machine` runs a member of etcd. Its peers call the port after this one.
type etcdHost struct {
	host string
	port int
}

// name is also that of its folder.
func (h etcdHost) name() string {
	if h.port == etcdPort {
		return "etcd-" + h.host
	}
	return fmt.Sprint("etcd-", h.host, "-", h.port)
}

func (h etcdHost) peerPort() int { return h.port + etcdPeerPort - etcdPort }

func (h etcdHost) sharesPortWith(other etcdHost) bool {
	return h.host == other.host && h.port <= other.peerPort() && other.port <= h.peerPort()
}

// etcdHosts is a flag that holds HOST or HOST:PORT values, separated by commas.
type etcdHosts []etcdHost

func (e *etcdHosts) Type() string { return "hosts" }

func (e *etcdHosts) String() string {
	addrs := e.addresses()
	return addrs.String()
}

func (e *etcdHosts) Set(list string) error {
	for item := range strings.SplitSeq(list, ",") {
		h := etcdHost{item, etcdPort}
		if host, port, err := net.SplitHostPort(item); err == nil {
			h.host = host
			h.port, _ = strconv.Atoi(port) // Zero is refused below.
		}
		if !limits.IsHost(h.host) || h.port < 1 || h.port+metricsOffset > 65535 {
			return fmt.Errorf("%q is neither a host's name or IP address, nor HOST:PORT", item)
		}
		if slices.ContainsFunc(*e, func(listed etcdHost) bool { return listed.host == h.host }) {
			return fmt.Errorf("%q is listed twice", h.host)
		}
		*e = append(*e, h)
	}
	return nil
}

func (e *etcdHosts) addresses() (addrs addresses) {
	for _, h := range *e {
		addrs = append(addrs, hostPort(h.host, h.port))
	}
	return addrs
}

// members returns the list for `spur etcd --members`.
func (e *etcdHosts) members() (members []string) {
	for _, h := range *e {
		members = append(members, h.name()+"="+hostPort(h.host, h.peerPort()))
	}
	return members
}

func checkEtcdHosts(present, next etcdHosts) error {
	for flag, hosts := range map[string]etcdHosts{"--etcd-hosts": present, "--next-etcd-hosts": next} {
		if len(hosts) > 0 && !etcd.IsSize(len(hosts)) {
			return errors.New(flag + " must list 1, 3 or 5 hosts")
		}
	}
	for _, h := range next {
		if slices.ContainsFunc(present, h.sharesPortWith) {
			free := otherEtcdPort
			if h.port != etcdPort {
				free = etcdPort
			}
			return fmt.Errorf("%s runs a member of both etcds, so give it other ports in --next-etcd-hosts, as in %s", h.host, hostPort(h.host, free))
		}
	}
	return nil
}
