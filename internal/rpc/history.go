package rpc

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
)

// A copy of the cluster, such as a drill's, may have the same secret, and run a catalog at an address that the cluster's processes still list.
// So a catalog's certificate also says which history it serves, and gateways and shard processes connect only to those of one.

// History is one generation of one cluster.
type History struct {
	Cluster string
	Number  uint64
}

// historyIn returns false for a certificate that names none.
func historyIn(certificate *x509.Certificate) (History, bool) {
	fields := certificate.Subject.Locality
	if len(fields) != 1 {
		return History{}, false
	}
	var h History
	_, err := fmt.Sscan(fields[0], &h.Cluster, &h.Number)
	return h, err == nil
}

// herald gives a server's certificate. It is safe for concurrent use.
type herald struct {
	trust *Trust

	mu          sync.Mutex
	certificate *tls.Certificate
	history     History
	// isAwaited says that a history is yet to be announced, and early holds the connections that were taken meanwhile.
	isAwaited bool
	early     []net.Conn
}

func (h *herald) current(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.certificate, nil
}

// noteAccepted comes before a connection's handshake.
func (h *herald) noteAccepted(raw net.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.isAwaited {
		h.early = append(h.early, raw)
	}
}

// AwaitHistory is for a catalog's server, before it serves. The catalog must call announce before it answers from a history.
// That ends the connections that were made without knowing it, so that their callers can judge it.
func (s *Server) AwaitHistory() (announce func(History) error) {
	h := s.herald
	h.mu.Lock()
	defer h.mu.Unlock()
	h.isAwaited = true
	return func(history History) error {
		h.mu.Lock()
		defer h.mu.Unlock()
		if history == h.history {
			return nil
		}
		certificate, err := issue(h.trust.authorities[0], h.trust.signing, h.trust.address, fmt.Sprint(history.Cluster, " ", history.Number))
		if err != nil {
			return err
		}
		for _, conn := range h.early {
			_ = conn.Close() // It may have ended already.
		}
		h.certificate, h.history, h.isAwaited, h.early = &certificate, history, false, nil
		return nil
	}
}

// errOtherHistory refuses a catalog.
var errOtherHistory = errors.New("it serves another cluster, or a copy of this one, or a recovery that this process's store doesn't show")

// loyalty is the history whose catalogs a pool connects to. It is safe for concurrent use.
type loyalty struct {
	// These are as in FollowOneHistory.
	choose func(first History) History
	doubt  func(named History)

	mu sync.Mutex
	// history is the one that was chosen, until Settle names another.
	history *History
	// links has the last connection of each kind to each catalog of that history.
	links map[string]io.Closer
}

// FollowOneHistory comes before the pool's first call. The pool then refuses the catalogs of any history but one. That is what choose returns for the
// first that it meets, and later the last that is given to settle. No catalog is called while choose runs. doubt is told of each refusal, and must not block.
func (p *Pool) FollowOneHistory(choose func(first History) History, doubt func(named History)) (settle func(History)) {
	l := &loyalty{choose: choose, doubt: doubt, links: map[string]io.Closer{}}
	p.loyalty = l
	return func(history History) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.history != nil && *l.history != history {
			for _, link := range l.links {
				_ = link.Close() // It may have ended already.
			}
			clear(l.links)
		}
		l.history = &history
	}
}

// admit judges a connection whose handshake has ended. A nil loyalty admits all.
func (l *loyalty) admit(address string, state tls.ConnectionState, link io.Closer) error {
	if l == nil {
		return nil
	}
	named, namesOne := historyIn(state.PeerCertificates[0])
	if !namesOne {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.history == nil {
		l.history = new(l.choose(named))
	}
	if *l.history != named {
		l.doubt(named)
		refusals.Do(func() { slog.Warn("refusing a catalog", "address", address, "reason", errOtherHistory) })
		return fmt.Errorf("the catalog %s: %w", address, errOtherHistory)
	}
	l.links[address+" "+state.NegotiatedProtocol] = link
	return nil
}
