// Package rpc connects Spur's processes. Both ends of every connection prove
// that they hold the cluster secret, all traffic is encrypted, and an
// *api.Error that a handler returns reaches its caller unchanged.
package rpc

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/spur-search/spur/internal/base/secret"
)

// ServerName is the name in every process's certificate. A peer is trusted for
// holding the secret. Whether it is the one that was meant is a question for address.go.
const ServerName = "spur"

// minSecretLength refuses passwords: anyone who can connect gets a certificate
// against which to test guesses offline.
const minSecretLength = 16

// Certificates are valid at any time, so that a wrong clock can't split the cluster.
var (
	notBefore = time.Time{}.AddDate(1, 0, 0)
	notAfter  = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
)

// Trust is a process's identity, and the authorities that it accepts.
type Trust struct {
	identity    tls.Certificate
	authorities []*x509.Certificate
	// signing is the key of the first authority, and address what the identity says of where its process is called, or "".
	signing ed25519.PrivateKey
	address string
	// Signer has the same secrets.
	Signer *Signer
}

// NewSecret returns a random cluster secret.
func NewSecret() string { return rand.Text() + rand.Text() }

// LoadTrust reads a file of secrets, one a line, for NewTrust.
func LoadTrust(path string) (*Trust, error) {
	secrets, err := secret.Lines(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster secret: %w", err)
	}
	trust, err := NewTrust(secrets...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return trust, nil
}

// NewTrust derives a certificate authority from each secret. The first signs
// this process's certificate and all are trusted, which allows rotation.
func NewTrust(secrets ...string) (*Trust, error) {
	if len(secrets) == 0 {
		return nil, errors.New("no cluster secret; make one with `openssl rand -hex 32`")
	}
	t := &Trust{Signer: NewSigner(secrets[0], secrets[1:]...)}
	for i, secret := range secrets {
		authority, key, err := deriveAuthority(secret)
		if err != nil {
			return nil, err
		}
		t.authorities = append(t.authorities, authority)
		if i == 0 {
			t.signing = key
		}
	}
	return t.At("")
}

func deriveAuthority(secret string) (*x509.Certificate, ed25519.PrivateKey, error) {
	if len(secret) < minSecretLength {
		return nil, nil, fmt.Errorf("a cluster secret needs at least %d characters; make one with `openssl rand -hex 32`", minSecretLength)
	}
	seed, err := hkdf.Key(sha256.New, []byte(secret), nil, "spur cluster authority 1", ed25519.SeedSize)
	if err != nil {
		return nil, nil, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	public := key.Public().(ed25519.PublicKey)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: "spur authority " + hex.EncodeToString(public[:8])},
		NotBefore:    notBefore,
		NotAfter:     notAfter,
		KeyUsage:     x509.KeyUsageCertSign,
		IsCA:         true, BasicConstraintsValid: true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	if err != nil {
		return nil, nil, err
	}
	authority, err := x509.ParseCertificate(der)
	return authority, key, err
}

func issue(authority *x509.Certificate, signer ed25519.PrivateKey, address string, history ...string) (tls.Certificate, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return tls.Certificate{}, err
	}
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject:     pkix.Name{CommonName: ServerName, OrganizationalUnit: protocols(), SerialNumber: address, Locality: history},
		DNSNames:    []string{ServerName},
		NotBefore:   notBefore,
		NotAfter:    notAfter,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, authority, public, signer)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

// TLS returns a new configuration that serves for either end of a connection.
func (t *Trust) TLS() *tls.Config {
	pool := x509.NewCertPool()
	for _, authority := range t.authorities {
		pool.AddCert(authority)
	}
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		Certificates:     []tls.Certificate{t.identity},
		ServerName:       ServerName,
		RootCAs:          pool,
		ClientCAs:        pool,
		ClientAuth:       tls.RequireAndVerifyClientCert,
		VerifyConnection: checkProtocol,
		// Small first records help browsers, and cost us a system call each.
		DynamicRecordSizingDisabled: true,
	}
}

// PEM encodes the trust for etcd, which reads its certificates only from files.
func (t *Trust) PEM() (certificate, key, authorities []byte, err error) {
	der, err := x509.MarshalPKCS8PrivateKey(t.identity.PrivateKey)
	if err != nil {
		return nil, nil, nil, err
	}
	for _, authority := range t.authorities {
		authorities = append(authorities, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Raw})...)
	}
	certificate = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: t.identity.Certificate[0]})
	return certificate, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), authorities, nil
}
