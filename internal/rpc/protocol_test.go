package rpc

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/release"
)

func TestAPeerOfAnotherReleaseIsRefused(t *testing.T) {
	trust, err := NewTrust(NewSecret())
	require.NoError(t, err)
	peer, err := x509.ParseCertificate(trust.identity.Certificate[0])
	require.NoError(t, err)
	conn := tls.ConnectionState{PeerCertificates: []*x509.Certificate{peer}}
	require.NoError(t, trust.TLS().VerifyConnection(conn))
	this, next, afterNext := fmt.Sprint("protocol ", release.Format), fmt.Sprint("protocol ", release.Format+1), fmt.Sprint("protocol ", release.Format+2)
	peer.Subject.OrganizationalUnit = []string{this, next}
	require.NoError(t, trust.TLS().VerifyConnection(conn))
	peer.Subject.OrganizationalUnit = []string{next, afterNext}
	require.ErrorIs(t, trust.TLS().VerifyConnection(conn), errOtherRelease)
	peer.Subject.OrganizationalUnit = nil
	require.ErrorIs(t, trust.TLS().VerifyConnection(conn), errOtherRelease)
}
