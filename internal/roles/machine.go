package roles

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/secret"
	"github.com/spur-search/spur/internal/rpc"
)

// metricsOffset leads from a process's port to the port of its metrics.
const metricsOffset = 1000

// machine is one run of `spur machine`.
type machine struct {
	superviseFlags
	shape
	host, bind, secretFile, tokenFile, http string
	etcdHosts, nextEtcdHosts                etcdHosts
	catalogHosts                            []string
	ownEtcd                                 logPlaces
	gateway                                 bool
	shardProcesses                          int
	place                                   placeFlags
}

func machineCommand() *cobra.Command {
	var m machine
	cmd := newCommand("machine", "Run and supervise one machine's share of a cluster",
		"Give every machine the same lists of hosts. It runs an etcd member or a catalog\n"+
			"if its --host is in that list. docs/operations.md goes through it step by step.")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return unlessStopped(cmd.Context(), m.run(cmd.Context(), cmd))
	}
	flags := cmd.Flags()
	flags.StringVar(&m.host, "host", "", "the `name` or IP address by which the others reach this machine")
	flags.StringVar(&m.bind, "bind", "", "the IP `address` to listen on, if not --host's")
	flags.Var(&m.etcdHosts, "etcd-hosts", "the 1, 3 or 5 hosts that run etcd, each as HOST or HOST:PORT, unless --etcd names an existing one")
	flags.Var(&m.nextEtcdHosts, "next-etcd-hosts", "the same for an empty etcd, to which spur etcd move may move the log")
	flags.StringSliceVar(&m.catalogHosts, "catalog-hosts", nil, "the `hosts` that run a catalog")
	flags.IntVar(&m.shardProcesses, "shard-processes", 1, "number of shard processes on this machine")
	// It makes this machine serve users. It is off because a cluster needs far fewer gateways than shard processes. Turn it on for the machines
	// behind the load balancer. Nothing was measured for this switch; journal/direct-calls.md tells what gateways do.
	flags.BoolVar(&m.gateway, "gateway", false, "run a gateway on this machine")
	flags.StringVar(&m.http, "http", hostPort(loopback, httpPort), "the gateway's `address` for the web page and the API")
	flags.StringVar(&m.tokenFile, "admin-token-file", "", "the gateway's `file` with the admin token")
	flags.IntVar(&m.Shards, "shards", 0, "number of shards when the cluster begins, which a catalog needs; spur resize adds more")
	flags.IntVar(&m.Replicas, "replicas", 2, "copies of each shard when the cluster begins; spur resize changes it")
	flags.IntVar(&m.Nodes, "min-nodes", 2, "shard processes to wait for before shards are first placed")
	m.place.add(flags)
	addSecretFlag(cmd, &m.secretFile)
	m.add(cmd, "")
	m.ownEtcd.add(flags)
	markRequired(cmd, "data", "host", "store", "catalog-hosts")
	return cmd
}

func (m *machine) run(ctx context.Context, cmd *cobra.Command) error {
	if err := m.validate(); err != nil {
		return err
	}
	lock, err := m.lock(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := m.checkRecoveredStore(); err != nil {
		return err
	}
	family, err := m.newFamily(cmd.Flags(), m.secretFile)
	if err != nil {
		return err
	}
	if err := m.store.saveNote(m.data, newRoll(m.host, m.catalogHosts, m.etcdHosts, m.nextEtcdHosts)); err != nil {
		return err
	}
	m.plan(family)
	if len(family.children) == 0 {
		return fmt.Errorf("%s has nothing to run: it is in no list of hosts, and has no --gateway or --shard-processes", m.host)
	}
	log := m.logs.logger(cmd.ErrOrStderr())
	var names []string
	for _, child := range family.children {
		if _, err := tryListen(child.Metrics); err != nil {
			return fmt.Errorf("%s can't listen: %w; check --host and --bind, and for another spur on this address", child.Name, err)
		}
		names = append(names, child.Name)
	}
	log.Info("starting", "processes", strings.Join(names, " "), "data", m.data)
	return m.supervisor(family, lock, log).Run(ctx)
}

func (m *machine) validate() error {
	for _, hosts := range [][]string{{m.host}, m.catalogHosts} {
		for i, host := range hosts {
			if !limits.IsHost(host) || slices.Contains(hosts[:i], host) {
				return fmt.Errorf("%q is listed twice, or isn't a host's name or IP address (with no port)", host)
			}
		}
	}
	if err := checkEtcdHosts(m.etcdHosts, m.nextEtcdHosts); err != nil {
		return err
	}
	runsCatalog := slices.Contains(m.catalogHosts, m.host)
	switch {
	case m.shardProcesses < 0 || m.shardProcesses > maxProcesses:
		return fmt.Errorf("--shard-processes must be from 0 to %d", maxProcesses)
	case m.shardProcesses == 0 && m.place.weight != 0:
		return errors.New("--weight has no effect with --shard-processes 0")
	case len(m.nextEtcdHosts) > 0 && len(m.ownEtcd.next.addrs) > 0:
		return errors.New("give either --next-etcd-hosts, or --next-etcd for an existing etcd")
	case runsCatalog && (len(m.etcdHosts) == 0) == (len(m.ownEtcd.present.addrs) == 0):
		return errors.New("give either --etcd-hosts, or --etcd for an existing etcd")
	case m.gateway && m.tokenFile == "":
		return errors.New("--gateway needs --admin-token-file")
	}
	if err := m.place.validate(); err != nil {
		return err
	}
	if m.gateway {
		if _, err := secret.Token(m.tokenFile); err != nil {
			return secret.AdviseRandom(err)
		}
	}
	if _, err := rpc.LoadTrust(m.secretFile); err != nil || !runsCatalog {
		return err
	}
	return m.shape.validate()
}

func (m *machine) plan(f *family) {
	f.zones, f.weight = []string{m.place.zone}, m.place.weight
	f.etcd = slices.Concat(m.ownEtcd.present.addrs, m.etcdHosts.addresses())
	f.nextEtcd = slices.Concat(m.ownEtcd.next.addrs, m.nextEtcdHosts.addresses())
	f.catalogs = withPort(m.catalogHosts, catalogPort)
	for _, hosts := range []etcdHosts{m.etcdHosts, m.nextEtcdHosts} {
		for _, h := range hosts {
			if h.host == m.host {
				f.addEtcd(h.name(), m.endpoint(h.port), m.endpoint(h.peerPort()).listen, hosts.members())
			}
		}
	}
	if slices.Contains(m.catalogHosts, m.host) {
		f.addCatalog("catalog", m.endpoint(catalogPort), m.shape)
	}
	for i, name := range numbered("shard-"+m.host, m.shardProcesses) {
		f.addShard(name, m.host, m.endpoint(shardPort+i), m.shardProcesses)
	}
	if m.gateway {
		f.addGateway("gateway", m.endpoint(gatewayPort), m.http, m.tokenFile)
	}
}

func (m *machine) endpoint(port int) endpoint {
	bind := cmp.Or(m.bind, m.host)
	return endpoint{hostPort(bind, port), hostPort(m.host, port), hostPort(bind, port+metricsOffset)}
}

func withPort(hosts []string, port int) (addrs addresses) {
	for _, host := range hosts {
		addrs = append(addrs, hostPort(host, port))
	}
	return addrs
}
