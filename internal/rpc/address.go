package rpc

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
)

// A name may lead to another process of the cluster for a while, as when two pods have swapped their IP addresses. That process has the
// secret and answers pings, so the connection would outlast the mistake. So a process's certificate has the address that it advertises, and
// its peers refuse it under any other.

var errOtherProcess = errors.New("another process answers at this address")

// At returns the trust of a process that advertises an address. Its pools check the addresses of their peers.
func (t *Trust) At(address string) (_ *Trust, err error) {
	own := *t
	own.address = address
	own.identity, err = issue(t.authorities[0], t.signing, address)
	return &own, err
}

// AllowAliases is for a list that an operator has given, which may have other names for its processes than they advertise.
// Such an address is refused only if it leads to a process that the same list has under its own.
func (p *Pool) AllowAliases(list []string) {
	for _, address := range list {
		p.listed.Store(address, list)
	}
}

// configFor returns the configuration for a connection to an address, or nil for plain text.
func (p *Pool) configFor(dialled string) *tls.Config {
	config := p.config.Clone()
	if p.checksAddresses {
		config.VerifyConnection = func(conn tls.ConnectionState) error {
			if err := checkProtocol(conn); err != nil {
				return err
			}
			return p.checkAddress(dialled, conn.PeerCertificates[0].Subject.SerialNumber)
		}
	}
	return config
}

// checkAddress takes "" from a peer of a release that doesn't say where it is.
func (p *Pool) checkAddress(dialled, advertised string) error {
	if advertised == "" || advertised == dialled {
		return nil
	}
	if list, isListed := p.listed.Load(dialled); isListed && !slices.Contains(list.([]string), advertised) {
		return nil
	}
	refusals.Do(func() {
		slog.Warn("refusing a connection", "reason", errOtherProcess, "address", dialled, "process", advertised)
	})
	return fmt.Errorf("%w: %s, and not %s", errOtherProcess, advertised, dialled)
}
