package roles

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/spur-search/spur/internal/roles/supervisor"
	"github.com/spur-search/spur/internal/store/etcd"
)

// superviseFlags are the flags that `up` and `machine` share.
type superviseFlags struct {
	data         string
	restartAfter time.Duration
	timing       timingFlags
	store        storeFlags
	logs         logFlags
	gateway      gatewayFlags
}

func (f *superviseFlags) add(cmd *cobra.Command, defaultData string) {
	flags := cmd.Flags()
	flags.StringVar(&f.data, "data", defaultData, "`folder` for data, tokens and logs")
	flags.DurationVar(&f.restartAfter, "restart-after", 2*time.Second, "pause before a process that died is restarted")
	addEtcdFlags(flags, new(etcd.Config))
	addCacheFlag(flags, new(uint32))
	f.gateway.addPublic(cmd)
	f.timing.add(flags)
	f.store.add(flags)
	f.logs.add(flags)
}

func addEtcdFlags(flags *pflag.FlagSet, config *etcd.Config) {
	flags.Uint32Var(&config.QuotaMiB, "etcd-quota-mib", etcd.DefaultQuotaMiB, "size of etcd's database, in `MiB`, at which pushes stop; removals may take as much again")
	flags.DurationVar(&config.ElectionTimeout, "election-timeout", etcd.DefaultElectionTimeout, "silence after which etcd's leader is replaced")
}

// lock takes the data folder, whose path it makes absolute.
func (f *superviseFlags) lock(ctx context.Context) (*os.File, error) {
	lock, err := lockFolder(ctx, f.data)
	if err == nil {
		f.data, err = filepath.Abs(f.data)
	}
	return lock, err
}

// newFamily checks the flags that it passes on, so that a mistake is one error and not every child's.
func (f *superviseFlags) newFamily(flags *pflag.FlagSet, secretFile string) (*family, error) {
	if f.restartAfter < 0 {
		return nil, errors.New("--restart-after can't be negative")
	}
	if err := f.timing.validate(); err != nil {
		return nil, err
	}
	if err := f.gateway.checkPublic(); err != nil {
		return nil, err
	}
	if _, err := f.store.open(); err != nil {
		return nil, err
	}
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	debugTokenFile, err := ensureToken(f.data, "debug-token", rand.Text)
	return &family{program: program, dir: f.data, secretFile: secretFile, debugTokenFile: debugTokenFile, flags: flags, store: f.store}, err
}

func (f *superviseFlags) supervisor(family *family, lock *os.File, log *slog.Logger) *supervisor.Supervisor {
	return &supervisor.Supervisor{Dir: f.data, Children: family.children, RestartAfter: f.restartAfter, Lock: lock, Log: log}
}

// urlOf returns a URL by which this machine reaches a gateway's HTTP address.
func urlOf(addr string, secure bool) string {
	host, port, _ := net.SplitHostPort(addr)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = loopback
	}
	if secure {
		return "https://" + net.JoinHostPort(host, port)
	}
	return "http://" + net.JoinHostPort(host, port)
}
