package roles

import (
	"crypto/tls"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.uber.org/zap"
)

func TestARenewedCertificateIsServedOnceItsKeyIsThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issue := func() (transport.TLSInfo, [][]byte) {
			files, err := transport.SelfCert(zap.NewNop(), t.TempDir(), []string{"127.0.0.1:0"}, 1)
			require.NoError(t, err)
			pair, err := tls.LoadX509KeyPair(files.CertFile, files.KeyFile)
			require.NoError(t, err)
			return files, pair.Certificate
		}
		inUse, oldChain := issue()
		renewed, newChain := issue()
		config, err := (&gatewayFlags{certFile: inUse.CertFile, keyFile: inUse.KeyFile}).tlsConfig()
		require.NoError(t, err)
		served := func() [][]byte {
			time.Sleep(certificateRereadEvery)
			pair, err := config.GetCertificate(nil)
			require.NoError(t, err)
			return pair.Certificate
		}
		require.Equal(t, oldChain, served())
		require.NoError(t, os.Rename(renewed.CertFile, inUse.CertFile))
		require.Equal(t, oldChain, served())
		require.NoError(t, os.Rename(renewed.KeyFile, inUse.KeyFile))
		require.Equal(t, newChain, served())
	})
}
