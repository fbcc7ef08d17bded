package roles

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/roles/supervisor"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/etcd"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// up is one run of `spur up`.
type up struct {
	superviseFlags
	settings
	listen, tokenFile string
	paths             []string
	refs              gitpush.Selection
	history           api.History
	// socket listens at the IP address and port in address, for as long as the cluster is announced.
	socket  *os.File
	address string

	cmd *cobra.Command
	log *slog.Logger
}

func upCommand() *cobra.Command {
	var u up
	cmd := newCommand("up [PATH...]", "Start a cluster on this machine, and index what is at each PATH",
		"A PATH is a git repository, a plain folder or a folder of repositories. New commits\n"+
			"are followed. Each role is its own process, and is restarted if it dies. Run again\n"+
			"on the same --data, the cluster has all that it had, in the same shape.")
	cmd.Args = cobra.ArbitraryArgs
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		u.cmd, u.paths = cmd, paths
		u.log = u.logs.logger(cmd.ErrOrStderr())
		return unlessStopped(cmd.Context(), u.run(cmd.Context()))
	}
	cmd.Flags().StringVar(&u.listen, "listen", hostPort(loopback, httpPort), "`address` of the web page and the API")
	u.refs.AddFlags(cmd.Flags())
	gitpush.AddHistoryFlag(cmd.Flags(), &u.history)
	u.superviseFlags.add(cmd, defaultData())
	cmd.Flag("tls-cert-file").Hidden, cmd.Flag("tls-key-file").Hidden = true, true
	u.settings.add(cmd.Flags())
	return cmd
}

func (u *up) run(ctx context.Context) error {
	if u.cmd.Flags().Changed("tls-cert-file") {
		return errors.New("spur up serves plain HTTP; for HTTPS run `spur machine`, or put a proxy in front")
	}
	if len(u.paths) == 0 && u.history != "" {
		return errors.New("--history applies to the repositories at each PATH, so give one")
	}
	if len(u.paths) == 0 && !u.refs.IsEmpty() {
		return errors.New("--branch and --tag choose among the refs at each PATH, so give one")
	}
	if len(u.paths) > 0 {
		if _, err := gitpush.Discover(ctx, u.paths); err != nil {
			return err
		}
	}
	lock, err := u.lock(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := checkNotMoved(u.data); err != nil {
		return err
	}
	if err := u.settleFlags(); err != nil {
		return err
	}
	if err := u.checkStore(ctx); err != nil {
		return err
	}
	ports := &ports{last: u.Ports, taken: map[string]int{}}
	defer ports.release()
	if err := u.openSocket(ports); err != nil {
		return err
	}
	defer u.socket.Close()
	family, err := u.plan(ports)
	if err != nil {
		return err
	}
	u.Ports = maps.Clone(ports.taken)
	if err := u.save(u.data); err != nil {
		return err
	}

	start := newStartup()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return u.supervise(ctx, family, ports, lock, start) })
	group.Go(func() error { return u.welcome(ctx, start) })
	return group.Wait()
}

// supervise runs the children until ctx ends. If another program takes a child's port while that is down, the child
// gets a new one. The others are then restarted too, since they have its address on their command lines.
func (u *up) supervise(ctx context.Context, f *family, ports *ports, lock *os.File, start *startup) (err error) {
	for {
		ports.handOver()
		round, endRound := context.WithCancel(ctx)
		children := u.supervisor(f, lock, u.log)
		children.OnExit = func(exit supervisor.Exit) {
			if exit.Failed && len(u.lostPorts(ports, exit.Name)) > 0 {
				u.log.Warn("another program has taken a process's port, so all restart with a new one for it", "name", exit.Name)
				endRound()
			}
			start.noteExit(exit)
		}
		err = children.Run(round)
		endRound()
		if err != nil || ctx.Err() != nil {
			return err
		}
		for _, child := range f.children {
			ports.forget(u.lostPorts(ports, child.Name))
		}
		f, err = u.plan(ports)
		if err != nil {
			return err
		}
		for i, child := range f.children {
			f.children[i].Env = slices.Concat(child.Env, child.RestartEnv)
		}
	}
}

// lostPorts names the ports of a child that is down on which something else listens.
func (u *up) lostPorts(ports *ports, child string) []string {
	names := []string{child, child + "-metrics", child + "-http", child + "-peer"}
	return slices.DeleteFunc(names, func(name string) bool { return !ports.inUse(name) })
}

// settleFlags reconciles the flags with the last run's settings.
func (u *up) settleFlags() (err error) {
	u.Store, u.S3Endpoints, u.S3Region, u.S3Role = u.store.location, u.store.endpoints, u.store.region, u.store.role
	if u.Store != "" && !strings.Contains(u.Store, "://") {
		u.Store, err = filepath.Abs(u.Store)
		if err != nil {
			return err
		}
	}
	if err := u.settle(u.data, u.cmd.Flags()); err != nil {
		return err
	}
	for _, warning := range u.overruled {
		u.log.Warn(warning)
	}
	u.store.location, u.store.endpoints, u.store.region, u.store.role = u.Store, u.S3Endpoints, u.S3Region, u.S3Role
	if u.Store == "" {
		u.store.location = ownStore(u.data)
	}
	return nil
}

// plan makes the tokens, picks the ports and lists the children.
func (u *up) plan(ports *ports) (*family, error) {
	secretFile, err := ensureToken(u.data, "cluster-secret", rpc.NewSecret)
	if err != nil {
		return nil, err
	}
	u.tokenFile, err = ensureToken(u.data, "admin-token", func() string { return "spur_" + rand.Text() })
	if err != nil {
		return nil, err
	}
	f, err := u.newFamily(u.cmd.Flags(), secretFile)
	if err != nil {
		return nil, err
	}
	f.zones = numbered("zone", u.Zones)
	if err := u.planEtcd(f, ports); err != nil {
		return nil, err
	}
	for _, name := range numbered("catalog", u.Catalogs) {
		f.catalogs = append(f.catalogs, ports.address(name))
		f.addCatalog(name, ports.endpoint(name), u.shape)
	}
	gateways := numbered("gateway", u.Gateways)
	for _, name := range numbered("shard", u.Nodes) {
		f.addShard(name, name, ports.endpoint(name), u.Nodes)
	}
	f.addGateway(gateways[0], ports.endpoint(gateways[0]), u.listen, u.tokenFile)
	f.passListener(u.socket)
	for _, name := range gateways[1:] {
		f.addGateway(name, ports.endpoint(name), ports.address(name+"-http"), u.tokenFile)
	}
	return f, ports.err
}

func (u *up) planEtcd(f *family, ports *ports) error {
	var members []string
	peers := map[string]string{}
	names := numbered("etcd", u.EtcdMembers)
	for _, name := range names {
		f.etcd = append(f.etcd, ports.address(name))
		peers[name] = ports.address(name + "-peer")
		members = append(members, name+"="+peers[name])
	}
	if ports.err != nil {
		return ports.err
	}
	for _, name := range names {
		if err := etcd.Readdress(filepath.Join(u.data, name), name, peers); err != nil {
			return err
		}
		f.addEtcd(name, ports.endpoint(name), ports.address(name+"-peer"), members)
	}
	return nil
}

// openSocket listens at --listen. If only the gateway did, another program could take the port while that is restarted, and be sent the admin token.
func (u *up) openSocket(ports *ports) error {
	if err := errors.Join(u.pickListen(ports), ports.err); err != nil {
		return err
	}
	ports.handOver()
	listener, err := net.Listen("tcp", u.listen)
	if err != nil {
		return fmt.Errorf("--listen: %w; give another address", err)
	}
	defer listener.Close()
	u.address = strings.TrimPrefix(urlOf(listener.Addr().String(), false), "http://")
	u.socket, err = listener.(*net.TCPListener).File()
	return err
}

// pickListen checks --listen. It finds a port if asked for 0, or if the default is taken.
func (u *up) pickListen(ports *ports) error {
	listen, err := tryListen(u.listen)
	_, port, _ := net.SplitHostPort(u.listen)
	switch {
	case err != nil && u.cmd.Flags().Changed("listen"):
		return fmt.Errorf("--listen: %w; give another address", err)
	case err != nil:
		listen = ports.address("http")
		u.log.Warn("the usual address is taken", "usual", u.listen, "instead", listen)
	case port == "0" && u.listen == hostPort(loopback, 0):
		listen = ports.address("http")
	}
	u.listen = listen
	return nil
}

func numbered(role string, n int) []string {
	names := make([]string, n)
	for i := range names {
		names[i] = fmt.Sprintf("%s-%d", role, i)
	}
	return names
}
