package width

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/spur-search/spur/internal/base/procattr"
	"github.com/spur-search/spur/internal/lab/local"
	"github.com/spur-search/spur/internal/lab/standin"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

const (
	catalogs            = 3
	processesPerMachine = 8
	// A program runs up to processesPerHost stand-ins. It has a thread for each searchesPerThread a second, and at least leastThreads.
	// With more, it would spend much of its CPU on waking them.
	processesPerHost                = 125
	searchesPerThread, leastThreads = 300, 2
)

// The first port of each kind. A cluster has a loopback address of its own, so they are free.
const (
	etcdPort     = 10000
	catalogPort  = 10100
	gatewayPort  = 11000
	httpPort     = 12000
	metricsPort  = 13000
	cuttablePort = 14000
	standInPort  = 15000
)

// ChildCommand is the hidden command of this program that reads a Child from its input, as JSON, and runs it.
const ChildCommand = "width-child"

// Child is a part of a cluster of stand-ins that isn't Spur. One field is set.
type Child struct {
	Host    *standin.Host
	Network *Network
	Tenant  *Tenant
}

// Run returns when ctx ends.
func (c Child) Run(ctx context.Context) error {
	switch {
	case c.Host != nil:
		return c.Host.Run(ctx)
	case c.Tenant != nil:
		return c.Tenant.Run(ctx)
	default:
		return c.Network.Run(ctx)
	}
}

// cluster is the programs of a trial with stand-ins. Nothing restarts one.
type cluster struct {
	*Trial
	Shape
	ip, adminToken string
	// cores holds each gateway's. All other programs share those that remain.
	cores     [][]string
	processes []local.Process
	commands  []*exec.Cmd
	// toLast is in front of the last gateway, if a fault is to cut that off.
	toLast cuttable
	// err is the first failure to start a program.
	err error
}

func newCluster(t *Trial, shape Shape) (*cluster, error) {
	// Process ids have 22 bits, so no other run has this address.
	pid := os.Getpid()
	ip := net.IPv4(127, byte(64+pid>>16), byte(pid>>8), byte(pid))
	c := &cluster{Trial: t, Shape: shape, ip: ip.String(), adminToken: rand.Text()}
	return c, errors.Join(
		os.WriteFile(c.path("secret"), []byte(rpc.NewSecret()), 0o600),
		os.WriteFile(c.path("admin-token"), []byte(c.adminToken), 0o600),
	)
}

// divideCores gives the gateways the first of this program's cores, and moves it to the rest.
func (c *cluster) divideCores() error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	status, err := self.NewStatus()
	if err != nil {
		return err
	}
	var cores []string
	for _, core := range status.CpusAllowedList {
		cores = append(cores, fmt.Sprint(core))
	}
	taken := c.Gateways * c.GatewayCores
	if len(cores) <= taken {
		return fmt.Errorf("%d gateways of %d cores leave nothing of the %d cores that there are", c.Gateways, c.GatewayCores, len(cores))
	}
	c.cores = slices.Collect(slices.Chunk(cores[:taken], c.GatewayCores))
	return exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", strings.Join(cores[taken:], ","), strconv.Itoa(os.Getpid())).Run()
}

func (c *cluster) path(name string) string { return filepath.Join(c.Dir, name) }

func (c *cluster) address(port int) string { return net.JoinHostPort(c.ip, strconv.Itoa(port)) }

func (c *cluster) withRole(role string) []local.Process {
	return slices.DeleteFunc(slices.Clone(c.processes), func(p local.Process) bool { return p.Role != role })
}

func (c *cluster) addresses(role string) (addresses []string) {
	for _, p := range c.withRole(role) {
		addresses = append(addresses, p.Addr)
	}
	return addresses
}

// start runs a program, with its log in the trial's folder.
func (c *cluster) start(p local.Process, input []byte, args ...string) local.Process {
	if c.err != nil {
		return p
	}
	var log *os.File
	log, c.err = os.Create(c.path(p.Name + ".log"))
	if c.err != nil {
		return p
	}
	defer log.Close()
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdin, cmd.Stderr, cmd.SysProcAttr = bytes.NewReader(input), log, procattr.Child()
	c.err = cmd.Start()
	if c.err == nil {
		p.PID = cmd.Process.Pid
		c.processes, c.commands = append(c.processes, p), append(c.commands, cmd)
	}
	return p
}

// stop ends the programs of some roles, or of all if none is given.
func (c *cluster) stop(roles ...string) {
	for i, p := range c.processes {
		if len(roles) == 0 || slices.Contains(roles, p.Role) {
			_ = c.commands[i].Process.Kill() // It may have ended already.
			_ = c.commands[i].Wait()
		}
	}
}

// spur returns the command line of one of Spur's roles.
func (c *cluster) spur(p local.Process, flags ...string) []string {
	return append([]string{c.Binary, p.Role, "--secret-file", c.path("secret"), "--advertise", p.Addr,
		"--metrics-listen", p.Metrics, "--debug-token-file", c.path("admin-token")}, flags...)
}

func (c *cluster) newProcess(role string, index, port int) local.Process {
	return local.Process{Role: role, Name: fmt.Sprint(role, index), Addr: c.address(port + index), Metrics: c.address(metricsPort + len(c.processes))}
}

func (c *cluster) startChild(p local.Process, child Child, wrapper ...string) local.Process {
	self, err := os.Executable()
	input, badInput := json.Marshal(child)
	c.err = errors.Join(c.err, err, badInput)
	return c.start(p, input, append(wrapper, self, ChildCommand)...)
}

func (c *cluster) startCatalogs() {
	etcd := c.newProcess("etcd", 0, etcdPort)
	c.start(etcd, nil, c.spur(etcd, "--listen", etcd.Addr, "--data", c.path(etcd.Name), "--members", "etcd="+c.address(etcdPort+1))...)
	for i := range catalogs {
		p := c.newProcess(roleCatalog, i, catalogPort)
		c.start(p, nil, c.spur(p, "--listen", p.Addr, "--data", c.path(p.Name), "--store", c.path("store"), "--etcd", etcd.Addr,
			"--shards", strconv.Itoa(c.Shards), "--min-nodes", strconv.Itoa(c.Processes))...)
	}
}

func (c *cluster) startGateways(ctx context.Context) {
	for i, cores := range c.cores {
		// It yields to the network on its cores, as a program does to the kernel.
		c.startGateway(ctx, i, "taskset", "--cpu-list", strings.Join(cores, ","), "nice")
	}
}

func (c *cluster) startGateway(ctx context.Context, index int, wrapper ...string) {
	p := c.newProcess(roleGateway, index, gatewayPort)
	listen, http := p.Addr, c.address(httpPort+index)
	p.URL = "http://" + http
	if c.Fault == gatewayCut && index == c.Gateways-1 {
		p.Addr = c.startCuttable(ctx, listen)
	}
	c.start(p, nil, append(wrapper, c.spur(p, "--listen", listen, "--http", http, "--store", c.path("store"),
		"--admin-token-file", c.path("admin-token"), "--catalogs", strings.Join(c.addresses(roleCatalog), ","))...)...)
}

// startCuttable returns the address that leads to a gateway's, until ctx ends.
func (c *cluster) startCuttable(ctx context.Context, target string) string {
	address := c.address(cuttablePort)
	listener, err := net.Listen("tcp", address)
	c.err = errors.Join(c.err, err)
	if err == nil {
		c.toLast.target = target
		context.AfterFunc(ctx, func() { _ = listener.Close() })
		go c.toLast.serve(listener)
	}
	return address
}

func (c *cluster) startNetwork() {
	for i, gateway := range c.withRole(roleGateway)[:len(c.cores)] {
		network := &Network{PID: gateway.PID, Charge: c.PacketCost / time.Duration(c.GatewayCores)}
		for _, core := range c.cores[i] {
			c.startChild(local.Process{Role: roleNetwork, Name: roleNetwork + core}, Child{Network: network}, "taskset", "--cpu-list", core)
		}
	}
}

func (c *cluster) nodes() []*wire.Node {
	nodes := make([]*wire.Node, c.Processes)
	for i := range nodes {
		nodes[i] = &wire.Node{Name: fmt.Sprintf("shard%04d", i), Machine: fmt.Sprintf("machine%03d", i/processesPerMachine), Address: c.address(standInPort + i)}
	}
	return nodes
}

// startStandIns deals stand-ins out to programs, so that a call to neighbours isn't one program's work. It returns the last program.
func (c *cluster) startStandIns(nodes []*wire.Node) (last local.Process) {
	hosts := make([]standin.Host, (len(nodes)+processesPerHost-1)/processesPerHost)
	for i, node := range nodes {
		host := &hosts[i%len(hosts)]
		host.Nodes = append(host.Nodes, node)
	}
	hostThreads := fmt.Sprint("GOMAXPROCS=", max(leastThreads, int(c.Traffic.Searches/searchesPerThread)))
	for _, host := range hosts {
		host.SecretFile, host.Gateways = c.path("secret"), c.addresses(roleGateway)
		last = c.startChild(local.Process{Role: roleShard, Name: host.Nodes[0].Name}, Child{Host: &host}, "env", hostThreads)
	}
	return last
}
