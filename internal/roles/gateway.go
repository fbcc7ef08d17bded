package roles

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/headroom"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/base/secret"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/cluster/feeder"
	"github.com/spur-search/spur/internal/cluster/gateway"
	"github.com/spur-search/spur/internal/cluster/ingest"
	"github.com/spur-search/spur/internal/cluster/pacing"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/cluster/storeproof"
	"github.com/spur-search/spur/internal/mcpserver"
	"github.com/spur-search/spur/internal/roles/supervisor"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/web"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// recentBundleBytes holds ten seconds of one gateway's bundles at 500 pushes a second. Feeders read them within one.
	recentBundleBytes = 96 << 20
	// treeCacheBytes holds the trees of about 10,000 usual repositories.
	treeCacheBytes = 96 << 20
	// certificateRereadEvery spares each handshake the parsing of a key.
	certificateRereadEvery = time.Second
)

type gatewayFlags struct {
	http, adminTokenFile string
	catalogs             addresses
	certFile, keyFile    string
	identity             identityFlags
	stopNotice           time.Duration
	trustedProxies       string
	inherited            bool
	zone                 string
}

func gatewayCommand() *cobra.Command {
	var f gatewayFlags
	var cmd *cobra.Command
	cmd = role{
		use: "gateway", short: "Serve the API and the web page", port: gatewayPort, store: true,
		long: "A gateway keeps nothing on disk, so run as many as the load needs. It also feeds shard processes the log, on --listen.",
		run:  func(ctx context.Context, p *process) error { return f.run(ctx, p, cmd.Root().Version) },
	}.command()
	flags := cmd.Flags()
	flags.StringVar(&f.http, "http", hostPort(loopback, httpPort), "`address` for the API and the web page")
	flags.StringVar(&f.adminTokenFile, "admin-token-file", "", "`file` with an admin token on each line; changes apply without a restart")
	flags.Var(&f.catalogs, "catalogs", "the catalogs, separated by commas")
	flags.StringVar(&f.zone, "zone", "", "`name` of its zone; if every gateway has one, each feeds the shard processes of its own zone")
	// It keeps the port taken while the gateway restarts, so that no other program gets the admin's token. It is off because it needs
	// a socket from a supervisor, and spur up turns it on. There is no gain to measure. See journal/bugs/token-goes-to-the-gateways-successor.md.
	flags.BoolVar(&f.inherited, "http-inherited", false, "serve the supervisor's socket for --http")
	flags.Lookup("http-inherited").Hidden = true
	f.addPublic(cmd)
	markRequired(cmd, "admin-token-file", "catalogs")
	return cmd
}

// addPublic adds the flags of the public port, which the supervisors pass on.
func (f *gatewayFlags) addPublic(cmd *cobra.Command) {
	flags := cmd.Flags()
	// It encrypts users' code and tokens. It is off because it needs a certificate, and a gateway listens on loopback unless told otherwise. Turn
	// it on before others can reach --http. Its cost wasn't measured.
	flags.StringVar(&f.certFile, "tls-cert-file", "", "`file` with the certificate chain, to serve HTTPS on --http; a renewed one applies without a restart")
	flags.StringVar(&f.keyFile, "tls-key-file", "", "`file` with that certificate's key")
	f.identity.add(cmd)
	// It makes every address refuse other sites' names, and lets a proxy on loopback pass its own. It is off because Spur can't know the
	// name. Turn it on whenever users reach Spur by one. See journal/bugs/another-site-reads-by-rebinding.md.
	flags.Var(&f.identity.publicURLs, "public-url", "a `URL` at which users reach Spur; may be repeated, and links use the first; requests for other sites' names are refused")
	// It gives each caller behind a proxy a share of their own. It is off because anyone else could forge X-Forwarded-For. Turn it on behind a
	// load balancer, with that one's addresses. Its gain wasn't measured; journal/pressure.md tells how callers are told apart.
	flags.StringVar(&f.trustedProxies, "trusted-proxies", "", "`addresses` or CIDR ranges, separated by commas, whose X-Forwarded-For says where a caller is")
	// It lets a load balancer turn away before a gateway stops, so that no request is refused. It is off because it delays every stop. Turn it on
	// behind a load balancer, for a little longer than its checks take. See journal/rolling-upgrades.md.
	flags.DurationVar(&f.stopNotice, "stop-notice", 0, "how long to go on serving, with /readyz failing, after a signal to stop")
	cmd.MarkFlagsRequiredTogether("tls-cert-file", "tls-key-file")
}

func (f *gatewayFlags) run(ctx context.Context, p *process, version string) (err error) {
	cfg := gateway.Config{Queue: admit.New(), Signer: p.Trust.Signer, Log: p.Log, Metrics: prometheus.DefaultRegisterer}
	cfg.Admin, err = auth.LoadAdminTokens(f.adminTokenFile)
	if err != nil {
		return err
	}
	cfg.TrustedProxies, err = gateway.ParseProxies(f.trustedProxies)
	if err != nil {
		return fmt.Errorf("--trusted-proxies: %w", err)
	}
	cfg.Names, err = f.hostNames(p.Addr)
	if err != nil {
		return err
	}
	if err := f.identity.configure(ctx, p, &cfg); err != nil {
		return err
	}
	secure, err := f.tlsConfig()
	if err != nil {
		return err
	}
	listener, err := f.listen()
	if err != nil {
		return err
	}
	defer listener.Close()
	var probe sched.Probe
	stopProbe, err := probe.Start()
	if err != nil {
		return err
	}
	defer stopProbe()

	// What carries searches to shards must outlive the requests that are draining.
	backend, stopBackend := context.WithCancel(context.WithoutCancel(ctx))
	defer stopBackend()
	p.Pool.AllowAliases(f.catalogs)
	cfg.RefusesCatalog = storeproof.FollowStoresHistory(backend, p.Pool, p.Store, true)
	catalogs := catalogclient.New(p.Pool, f.catalogs)
	store := pacing.NewTimed(p.Store, catalogs.Pace)
	go store.Report(backend)
	cfg.Store, cfg.Trees = store, tree.NewStore(store, treeCacheBytes)
	shards := fanout.NewRouter(p.Pool)
	rangesOf := func(peer string) wire.RangesClient { return wire.NewRangesClient(p.Pool.Mux(peer)) }
	owners := fanout.NewOwners(&shards.Spread, p.Addr, &probe, rangesOf)
	cfg.Queue.Watch(owners.Delay)
	wire.RegisterRangesServer(p.Server, fanout.NewRangeServer(owners))
	recent := bundle.NewRecent(recentBundleBytes)
	wire.RegisterBundlesServer(p.Server, recent)
	treesOf := func(peer string) wire.TreesClient { return wire.NewTreesClient(p.Pool.Conn(peer)) }
	wire.RegisterTreesServer(p.Server, cfg.Trees.Share(p.Addr, treesOf))
	cfg.Catalog, cfg.Survey = catalogs, shards.Survey
	searches := searcher.New(searcher.Config{Catalog: catalogs, Shards: owners, OwnRange: owners.OwnRange, Queue: cfg.Queue, Signer: p.Trust.Signer})
	cfg.Searcher = searches
	if urls := f.identity.publicURLs; len(urls) > 0 {
		cfg.PublicURL = strings.TrimSuffix(urls[0], "/")
	}
	idler, err := sched.NewIdler()
	if err != nil {
		return err
	}
	defer idler.Close()
	cfg.Ingester = ingest.New(ingest.Config{
		Catalog: catalogs, Blobs: cfg.Searcher, FindAnywhere: searches.FindAnywhere, Store: store, Trees: cfg.Trees, Recent: recent, Holder: p.Addr,
		PackerAt:  func(peer string) wire.PackerClient { return wire.NewPackerClient(p.Pool.Conn(peer)) },
		IsSlow:    owners.Bypasses,
		AwaitIdle: idler.Await, AwaitSearches: cfg.Queue.AwaitPushTurn,
	})
	wire.RegisterPackerServer(p.Server, cfg.Ingester.Packer())
	listGateways := func(addresses []string) {
		owners.List(addresses)
		cfg.Queue.CountGateways(len(addresses))
		cfg.Ingester.ListGateways(addresses)
	}
	adopt := func(m *wire.Map) {
		shards.Adopt(m)
		if fanout.IsWide(m) {
			headroom.Widen()
		}
	}
	feed := feeder.New(feeder.Config{
		Address: p.Addr, Zone: f.zone, Catalog: catalogs, Pool: p.Pool, Store: p.Store, Adopt: adopt, List: listGateways, Stopping: ctx.Done(),
	})
	cfg.GatewayStays = feed.Stays
	shards.WatchCuts(feed.WasCutOff)
	feed.Register(p.Server)
	server := gateway.New(cfg)
	p.Readiness.Set(func(context.Context) error { return server.Ready() })
	server.Mount(mcpserver.Handler(server, version), web.Handler())

	runFeeder := func(context.Context) error { return feed.Run(backend) }
	return p.serve(ctx, runFeeder, func(ctx context.Context) error {
		defer stopBackend()
		go cfg.Admin.Watch(backend, p.Log)
		go cfg.Ingester.RefillDamaged(ctx, func(ctx context.Context) ([]string, error) {
			status, err := catalogs.Status(ctx, &wire.Empty{})
			return status.GetDamaged(), err
		})
		return server.Serve(ctx, listener, secure, f.stopNotice)
	})
}

// checkPublic lets a supervisor refuse the flags with which its gateway would never start.
func (f *gatewayFlags) checkPublic() error {
	if _, err := f.hostNames(""); err != nil {
		return err
	}
	return f.identity.check()
}

// hostNames takes the address that the process advertises.
func (f *gatewayFlags) hostNames(advertised string) (names gateway.HostNames, err error) {
	// A name that can't be had is "", which matches nothing.
	machine, _ := os.Hostname()
	advertisedHost, _, _ := net.SplitHostPort(advertised)
	listeningHost, _, _ := net.SplitHostPort(f.http)
	names.Own = []string{machine, advertisedHost, listeningHost}
	for _, address := range f.identity.publicURLs {
		name, err := gateway.ParsePublicURL(address)
		if err != nil {
			return names, fmt.Errorf("--public-url: %w", err)
		}
		names.Public = append(names.Public, name)
	}
	return names, nil
}

func (f *gatewayFlags) listen() (net.Listener, error) {
	if !f.inherited {
		return net.Listen("tcp", f.http)
	}
	socket := os.NewFile(supervisor.ListenerFD, f.http)
	defer socket.Close()
	return net.FileListener(socket)
}

func (f *gatewayFlags) tlsConfig() (*tls.Config, error) {
	if f.certFile == "" {
		return nil, nil
	}
	read, err := secret.FollowKeyPair(f.certFile, f.keyFile)
	if err != nil {
		return nil, fmt.Errorf("--tls-cert-file and --tls-key-file: %w", err)
	}
	var certificate atomic.Pointer[tls.Certificate]
	rereads := rate.Sometimes{Interval: certificateRereadEvery}
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		rereads.Do(func() { certificate.Store(read()) })
		return certificate.Load(), nil
	}}, nil
}
