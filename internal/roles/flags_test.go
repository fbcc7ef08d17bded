package roles

import (
	"context"
	"crypto/x509"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/log"
)

func TestAFlagWinsOverTheEnvironment(t *testing.T) {
	secretFile, err := ensureToken(t.TempDir(), "secret", rpc.NewSecret)
	require.NoError(t, err)
	t.Setenv("SPUR_SECRET_FILE", secretFile)
	t.Setenv("SPUR_LISTEN", "127.0.0.1:1")
	t.Setenv("SPUR_ADVERTISE", "from-the-environment:2")
	defer slog.SetDefault(slog.Default())
	var got process
	run := func(args ...string) error {
		cmd := role{run: func(_ context.Context, p *process) error { got = *p; return nil }}.command()
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		cmd.SetArgs(args)
		return cmd.ExecuteContext(t.Context())
	}
	require.NoError(t, run("--advertise", "from-a-flag:3"))
	require.Equal(t, "127.0.0.1:1 from-a-flag:3", got.Listen+" "+got.Addr)
	require.ErrorContains(t, run("--advertise", "no-port"), "isn't HOST:PORT")
	t.Setenv("SPUR_LOG_LEVEL", "loud")
	require.ErrorContains(t, run("--log-json"), "SPUR_LOG_LEVEL")
}

func TestAWildcardIsAdvertisedAsTheHostsName(t *testing.T) {
	host, err := os.Hostname()
	require.NoError(t, err)
	for _, listen := range []string{":7", "0.0.0.0:7", "[::]:7"} {
		addr, err := advertised(listen, "")
		require.NoError(t, err)
		require.Equal(t, host+":7", addr)
	}
}

func TestAnExistingEtcdHoldsTheLog(t *testing.T) {
	own, err := transport.SelfCert(zap.NewNop(), t.TempDir(), []string{"127.0.0.1:0"}, 1, x509.ExtKeyUsageClientAuth)
	require.NoError(t, err)
	own.ClientCertAuth, own.TrustedCAFile = true, own.CertFile
	for scheme, args := range map[string][]string{
		"http":  {"--etcd-plain"},
		"https": {"--etcd-ca-file", own.CertFile, "--etcd-cert-file", own.CertFile, "--etcd-key-file", own.KeyFile},
	} {
		config := embed.NewConfig()
		config.Dir, config.LogLevel, config.ClientTLSInfo = filepath.Join(t.TempDir(), "etcd"), "fatal", own
		config.ListenPeerUrls, config.EnableGRPCGateway = nil, false
		config.ListenClientUrls[0].Scheme, config.ListenClientUrls[0].Host = scheme, "127.0.0.1:0"
		stock, err := embed.StartEtcd(config)
		require.NoError(t, err)
		t.Cleanup(stock.Close)
		<-stock.Server.ReadyNotify()

		var f logPlaces
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		f.add(flags)
		require.NoError(t, flags.Parse(append(args, "--etcd", stock.Clients[0].Addr().String())))
		l, err := f.open(&process{})
		require.NoError(t, err)
		entry, err := l.Append(t.Context(), log.Position{}, []byte("first"), nil)
		require.NoError(t, err, scheme)
		require.EqualValues(t, 1, entry.Epoch)
	}
}
