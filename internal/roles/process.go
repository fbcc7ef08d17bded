package roles

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/base/headroom"
	"github.com/spur-search/spur/internal/base/pages"
	"github.com/spur-search/spur/internal/base/probes"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/store/objstore"
)

// role describes a command that runs one process of a cluster.
type role struct {
	use, short, long string
	// port is the default of --listen.
	port int
	// data adds --data, and store the object store's flags.
	data, store bool
	// waits says that the role mostly waits, and so keeps to fewThreads.
	waits bool
	// hugePages is for a role that reads a little of very many objects.
	hugePages bool
	// run returns when its context ends. It usually ends with process.serve.
	run func(context.Context, *process) error
}

// process is what a role is given to run with.
type process struct {
	Log   *slog.Logger
	Trust *rpc.Trust
	Pool  *rpc.Pool
	// Server is where the role registers its services, before it calls serve.
	Server *rpc.Server
	// Listen is where serve listens, and Addr is how other processes reach it.
	Listen, Addr string
	// Data is a folder that exists, and that this process has locked.
	Data  string
	Store objstore.Store
	// CreateStore is for the one who begins a cluster.
	CreateStore func() error
	// Readiness is where the role puts its check for /readyz.
	Readiness *probes.Readiness
}

// roleFlags are the flags that all roles share.
type roleFlags struct {
	secretFile, listen, advertise, data string
	supervised                          bool
	logs                                logFlags
	metrics                             metricsFlags
	store                               storeFlags
}

// command returns the role's command, to which the caller adds its own flags.
func (r role) command() *cobra.Command {
	var f roleFlags
	cmd := newCommand(r.use, r.short, r.long)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, cancel := context.WithCancel(cmd.Context())
		defer cancel()
		if f.supervised {
			go func() {
				_, _ = io.Copy(io.Discard, os.Stdin) // It ends when the supervisor does.
				cancel()
			}()
		}
		return unlessStopped(ctx, r.start(ctx, &f, f.logs.logger(newDroppingWriter(cmd.ErrOrStderr()))))
	}
	flags := cmd.Flags()
	addSecretFlag(cmd, &f.secretFile)
	flags.StringVar(&f.listen, "listen", hostPort(loopback, r.port), "`address` for calls from other Spur processes")
	flags.StringVar(&f.advertise, "advertise", "", "`address` by which they reach it, if not --listen")
	// It ends a process whose supervisor has died, so that none is left as an orphan. It is off because a process that is started by hand or by
	// systemd may have no standard input, and would stop at once. spur up and spur machine turn it on for their children. There is no gain to
	// measure. See journal/processes.md.
	flags.BoolVar(&f.supervised, "supervised", false, "stop when standard input closes")
	flags.Lookup("supervised").Hidden = true
	f.logs.add(flags)
	f.metrics.add(flags)
	if r.data {
		flags.StringVar(&f.data, "data", "", "`folder` for this process alone")
		markRequired(cmd, "data")
	}
	if r.store {
		f.store.add(flags)
		markRequired(cmd, "store")
	}
	return cmd
}

// unlessStopped drops the error that only says that the command was told to stop.
func unlessStopped(ctx context.Context, err error) error {
	if ctx.Err() != nil && (errors.Is(err, context.Canceled) || errors.Is(err, context.Cause(ctx)) || status.Code(err) == codes.Canceled) {
		return nil
	}
	return err
}

func (r role) start(ctx context.Context, f *roleFlags, log *slog.Logger) (err error) {
	slog.SetDefault(log)
	r.tuneRuntime()
	p := &process{Log: log, Listen: f.listen, Data: f.data, CreateStore: f.store.create, Readiness: new(probes.Readiness)}
	p.Addr, err = advertised(f.listen, f.advertise)
	if err != nil {
		return err
	}
	trust, err := rpc.LoadTrust(f.secretFile)
	if err != nil {
		return err
	}
	p.Trust, err = trust.At(p.Addr)
	if err != nil {
		return err
	}
	if r.data {
		lock, err := lockFolder(ctx, f.data)
		if err != nil {
			return err
		}
		defer lock.Close()
	}
	if r.store {
		p.Store, err = f.store.open()
		if err != nil {
			return err
		}
	}
	stopMetrics, err := f.metrics.serve(r.use, p.Readiness)
	if err != nil {
		return err
	}
	defer stopMetrics()
	p.Pool, p.Server = p.Trust.NewPool(), p.Trust.NewServer()
	defer p.Pool.Close()
	return r.run(ctx, p)
}

// fewThreads bounds the CPU that Go's scheduler spends on a wake-up. With 32, a call costs 60% more.
const fewThreads = 4

// tuneRuntime sets what the operator hasn't.
func (r role) tuneRuntime() {
	linguist.ShelveTokens()
	go pages.PreferHugeCode()
	if os.Getenv("GOGC") == "" {
		if r.hugePages {
			headroom.PreferHugePages()
		}
		headroom.Keep()
	}
	if r.waits && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), fewThreads))
	}
}

// advertised returns the address to give other processes.
func advertised(listen, advertise string) (string, error) {
	if advertise != "" {
		return advertise, checkAddress("--advertise", advertise)
	}
	if err := checkAddress("--listen", listen); err != nil {
		return "", err
	}
	host, port, _ := net.SplitHostPort(listen)
	if host != "" && !net.ParseIP(host).IsUnspecified() {
		return listen, nil
	}
	host, err := os.Hostname()
	return net.JoinHostPort(host, port), err
}

// serve runs the gRPC server and the tasks until ctx ends or a task fails, and
// then waits for them all. The server stops last, so a task that is draining
// can still be called. It stops at once: callers turn to another peer as soon as
// their calls fail, and a stream that stayed open with nothing behind it would keep them waiting.
func (p *process) serve(ctx context.Context, tasks ...func(context.Context) error) error {
	listener, err := net.Listen("tcp", p.Listen)
	if err != nil {
		return err
	}
	p.Log.Info("serving", "listen", listener.Addr().String(), "version", release.Version())
	group, ctx := errgroup.WithContext(ctx)
	failed := make(chan error, 1)
	go func() { failed <- p.Server.Serve(listener) }()
	group.Go(func() error {
		select {
		case err := <-failed:
			return fmt.Errorf("serve on %s: %w", p.Listen, err)
		case <-ctx.Done():
			return nil
		}
	})
	for _, task := range tasks {
		group.Go(func() error { return task(ctx) })
	}
	defer p.Server.Stop()
	return group.Wait()
}
