package roles

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/spur-search/spur/internal/base/secret"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/log"
)

// logPlaces are the flags of the etcd that holds the log, and of one that it may move to.
type logPlaces struct{ present, next etcdFlags }

func (l *logPlaces) add(flags *pflag.FlagSet) {
	l.present.add(flags, "etcd", "client addresses of all etcd members")
	l.next.add(flags, "next-etcd", "client addresses of all members of an empty etcd, to which spur etcd move may move the log")
}

// open returns the log. Its connections last as long as the process.
func (l *logPlaces) open(p *process) (log.Log, error) {
	if len(l.present.addrs) == 0 {
		return nil, errors.New("--etcd is required")
	}
	present, err := l.present.open(p)
	if err != nil {
		return nil, err
	}
	if len(l.next.addrs) == 0 {
		return present, nil
	}
	next, err := l.next.open(p)
	if err != nil {
		return nil, err
	}
	return log.NewMoving(present, next), nil
}

// etcdFlags say where an etcd is. By default it is `spur etcd`, which shares the cluster secret.
type etcdFlags struct {
	// name is that of the flag for addrs, and begins the others'.
	name                      string
	addrs                     addresses
	plain                     bool
	caFile, certFile, keyFile string
}

func (f *etcdFlags) add(flags *pflag.FlagSet, name, help string) {
	f.name = name
	flags.Var(&f.addrs, name, help)
	// It reaches an existing etcd that has no TLS. It is off because the log, with its readers and tokens' hashes, then travels in the clear. Turn
	// it on only for such an etcd, on a network that you trust. No gain in speed was measured. journal/processes.md has the reasons for TLS.
	flags.BoolVar(&f.plain, name+"-plain", false, "for an existing etcd that has no TLS")
	flags.StringVar(&f.caFile, name+"-ca-file", "", "for an existing etcd: the PEM `file` of its authority")
	flags.StringVar(&f.certFile, name+"-cert-file", "", "for an existing etcd: the PEM `file` of a client certificate")
	flags.StringVar(&f.keyFile, name+"-key-file", "", "for an existing etcd: the PEM `file` of that certificate's key")
}

func (f *etcdFlags) open(p *process) (*log.Etcd, error) {
	ownTLS := f.caFile != "" || f.certFile != "" || f.keyFile != ""
	switch {
	case f.plain && ownTLS:
		return nil, fmt.Errorf("--%s-plain can't go with etcd's TLS files", f.name)
	case f.plain:
		return log.NewEtcd(rpc.NewPool(nil), f.addrs), nil
	case !ownTLS:
		p.Pool.AllowAliases(f.addrs)
		return log.NewWitnessedEtcd(p.Pool, f.addrs), nil
	}
	config, err := f.tlsConfig()
	if err != nil {
		return nil, fmt.Errorf("read etcd's TLS files: %w", err)
	}
	return log.NewEtcd(rpc.NewPool(config), f.addrs), nil
}

func (f *etcdFlags) tlsConfig() (*tls.Config, error) {
	config := &tls.Config{}
	if f.caFile != "" {
		authorities, err := secret.Read(f.caFile)
		if err != nil {
			return nil, err
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM([]byte(authorities)) {
			return nil, fmt.Errorf("%s holds no PEM certificate", f.caFile)
		}
	}
	if f.certFile == "" && f.keyFile == "" {
		return config, nil
	}
	if f.certFile == "" || f.keyFile == "" {
		return nil, fmt.Errorf("--%[1]s-cert-file and --%[1]s-key-file go together", f.name)
	}
	// The files are read for each connection, so a renewed certificate needs no restart.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return secret.KeyPair(f.certFile, f.keyFile)
	}
	_, err := config.GetClientCertificate(nil)
	return config, err
}
