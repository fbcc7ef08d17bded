package rpc

import (
	"crypto/tls"
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPeerOfAnotherReleaseIsRefused(t *testing.T) {
	trust, err := NewTrust(NewSecret())
	require.NoError(t, err)
	peer, err := x509.ParseCertificate(trust.identity.Certificate[0])
	require.NoError(t, err)
	conn := tls.ConnectionState{PeerCertificates: []*x509.Certificate{peer}}
	require.NoError(t, trust.TLS().VerifyConnection(conn))
	peer.Subject.OrganizationalUnit = nil
	require.ErrorIs(t, trust.TLS().VerifyConnection(conn), errOtherRelease)
}
