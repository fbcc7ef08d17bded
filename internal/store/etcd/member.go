// Package etcd runs one embedded etcd member, behind the cluster's mutual TLS.
//
// A stock member trusts its disk, so one restored from an old copy can help to
// elect a leader that lacks acknowledged writes. This one is held back at every
// start, until its vote is safe whatever its disk has lost: see admission.
// No acknowledged write is lost while only one of three members, or two of five, lose their disks at a time.
package etcd

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// DefaultElectionTimeout makes a lost leader stall reads for 0.4 to 0.8 s.
	DefaultElectionTimeout = 400 * time.Millisecond
	// DefaultQuotaMiB makes etcd's own quota its advised maximum of 8 GiB. It is hours of log at peak, if trimming stalls.
	DefaultQuotaMiB = 8 << 10 / log.QuotaFactor
	// handOverLimit bounds a stopping leader's wait for a successor, which may be stopping too.
	handOverLimit = 500 * time.Millisecond
	// headCheck is how soon a member finds that its head has gone bad.
	headCheck = time.Second
	// window is fixed for the reason given in package rpc, and holds a few of the largest entries.
	window = 4 << 20
	// handshakeTimeout is as in package rpc. A stop waits for a connection that hasn't spoken yet, and a supervisor only for 15 seconds.
	handshakeTimeout = 8 * time.Second
)

// Config describes a member.
type Config struct {
	Name string
	// Dir must exist.
	Dir string
	// Members maps each name to its peer address. It has 1, 3 or 5 entries, the same on all.
	Members map[string]string
	// Listen is the address for clients. PeerListen is where this member's peer address leads.
	Listen, PeerListen string
	Trust              *rpc.Trust
	// ElectionTimeout should be well above an fsync plus a round trip.
	ElectionTimeout time.Duration
	// QuotaMiB is the size of database at which ordinary writes stop. etcd's own quota has the catalog's reserve on top.
	QuotaMiB uint32
	// Unchecked is the operator's word that this disk is current.
	Unchecked bool
	Log       *slog.Logger
	// OnServing, if set, is called as the client port opens, with a check of whether the member is part of a quorum.
	OnServing func(ready func(context.Context) error)

	// fakeSync lets a test say how slow the disk is.
	fakeSync func() time.Duration
}

// IsSize reports whether a cluster may have so many members.
func IsSize(members int) bool { return members == 1 || members == 3 || members == 5 }

func (c *Config) validate() error {
	if _, ok := c.Members[c.Name]; !ok {
		return fmt.Errorf("the name %q isn't among the members", c.Name)
	}
	if !IsSize(len(c.Members)) {
		return fmt.Errorf("there must be 1, 3 or 5 members, not %d", len(c.Members))
	}
	for name, addr := range c.Members {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return fmt.Errorf("member %s: %w", name, err)
		}
	}
	if c.ElectionTimeout < heartbeats*time.Millisecond {
		return fmt.Errorf("the election timeout %s is too short", c.ElectionTimeout)
	}
	if c.QuotaMiB == 0 {
		return errors.New("the quota must be at least 1 MiB")
	}
	return nil
}

type member struct {
	Config
	disk disk
	// admitted is set once this member has stopped waiting.
	admitted atomic.Bool
	running  atomic.Pointer[running]
	founding atomic.Pointer[string]
	// holdsLog is set once the running member has found an entry of Spur's log. mayHoldLog tells of the folder as it was at the start.
	holdsLog   atomic.Bool
	mayHoldLog func() bool
	peers      *http.Client
}

type running struct {
	*etcdserver.EtcdServer
	raft http.Handler
}

// Run serves until ctx ends. The client port stays closed until the member is
// in step with a leader, so clients pass it by at once.
func Run(ctx context.Context, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	if err := claim(&config); err != nil {
		return err
	}
	m := &member{Config: config, disk: readDisk(config.Dir, config.Log)}
	m.mayHoldLog = sync.OnceValue(m.disk.mayHoldLog)
	founding, err := m.disk.readFounding()
	if err != nil {
		return err
	}
	m.founding.Store(&founding)
	m.peers = &http.Client{Transport: &http.Transport{TLSClientConfig: config.Trust.TLS(), DisableKeepAlives: true}}
	if len(m.Members) > 1 {
		stop, err := m.servePeers()
		if err != nil {
			return err
		}
		defer stop()
	}
	server, err := m.join(ctx)
	if err != nil {
		return err
	}
	defer stopServer(server)
	select {
	case <-server.ReadyNotify():
	case <-server.StopNotify():
		return errStopped
	case <-ctx.Done():
		return ctx.Err()
	}
	server.KV().Commit() // So the database lists the members, for storeAddresses.
	if err := m.disk.markStarted(); err != nil {
		return err
	}
	m.clearSpaceAlarms(ctx, server)
	if len(m.Members) > 1 {
		watching, stop := context.WithCancel(ctx)
		defer stop()
		m.learnFounding(watching, server)
		go m.watchDisk(watching, m.running.Load())
	}
	return m.serveClients(ctx, server)
}

var errStopped = errors.New("etcd stopped by itself; the lines above say why")

// servePeers owns the peer port, which must answer before etcd runs.
func (m *member) servePeers() (stop func(), err error) {
	// Raft's streams rely on these timeouts to give up on a silent peer. A stream's reader has none, and small writes never block.
	// So without the second option, a stream stays dead after a cut until TCP next tries again, which takes up to as long as the cut did.
	listener, err := transport.NewListenerWithOpts(m.PeerListen, "http",
		transport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout),
		func(options *transport.ListenerOptions) {
			limitUnacknowledged(&options.ListenConfig, rafthttp.ConnWriteTimeout)
		})
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: m.peerHandler(), ErrorLog: slog.NewLogLogger(m.Log.Handler(), slog.LevelDebug)}
	// A leader posts a snapshot with no deadline. On a connection that it had kept to a host that has since gone silent, it would
	// wait for ever, and send nothing to the host that has taken that one's name. Raft's streams each have a connection of their own anyway.
	server.SetKeepAlivesEnabled(false)
	go func() { _ = server.Serve(tls.NewListener(listener, m.Trust.TLS())) }() // It ends at Close.
	return func() { _ = server.Close() }, nil
}

// serveClients serves no HTTP. Beside HTTP, as embed has it, each call would
// go through net/http's slower HTTP/2.
func (m *member) serveClients(ctx context.Context, server *etcdserver.EtcdServer) error {
	// A member is ready once it has applied its own first write.
	if err := m.checkHead(ctx, server); err != nil {
		return err
	}
	witness, err := log.NewWitness(ctx, server, m.Name, len(m.Members))
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", m.Listen)
	if err != nil {
		return err
	}
	clients := m.newClientServer(server, m.guardRoom(server))
	defer clients.Stop()
	wire.RegisterWitnessServer(clients, witness)
	failed := make(chan error, 1)
	go func() { failed <- clients.Serve(listener) }()
	m.Log.Info("serving", "listen", listener.Addr().String())
	if m.OnServing != nil {
		m.OnServing(func(context.Context) error { return checkVotes(server) })
	}
	checks := time.NewTicker(headCheck)
	defer checks.Stop()
	for {
		select {
		case <-checks.C:
			if err := m.checkHead(ctx, server); err != nil {
				return err
			}
		case err := <-failed:
			return err
		case <-server.StopNotify():
			return errStopped
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func checkVotes(server *etcdserver.EtcdServer) error {
	if server.Lead() == 0 {
		return errors.New("this member knows of no leader")
	}
	if self := server.Cluster().Member(server.MemberID()); self == nil || self.IsLearner {
		return errors.New("this member doesn't vote yet")
	}
	return nil
}

// newClientServer returns a server whose Stop waits for its calls, since one that read etcd's database once that
// was closed would crash the process. The interceptor may be nil.
func (m *member) newClientServer(server *etcdserver.EtcdServer, interceptor grpc.UnaryServerInterceptor) *rpc.Server {
	return m.Trust.NewServerAround(func(credentials grpc.ServerOption) *grpc.Server {
		return v3rpc.Server(server, nil, interceptor, credentials, grpc.WaitForHandlers(true), grpc.ConnectionTimeout(handshakeTimeout),
			grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(window),
			grpc.KeepaliveParams(keepalive.ServerParameters{Time: 10 * time.Second, Timeout: 10 * time.Second}),
			grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second}))
	})
}

// checkHead ends a member whose copy of the log has gone bad, so that the others refill it at its next start.
func (m *member) checkHead(ctx context.Context, server *etcdserver.EtcdServer) error {
	if len(m.Members) == 1 {
		return nil
	}
	head, err := log.CheckHead(ctx, server)
	if head.Epoch > 0 {
		m.holdsLog.Store(true)
	}
	if !errors.Is(err, log.ErrDamaged) {
		return nil // Any other failure proves nothing.
	}
	return errors.Join(fmt.Errorf("this member will be refilled when it is started again: %w", err), m.disk.markStarting())
}

func stopServer(server *etcdserver.EtcdServer) {
	limit := time.AfterFunc(handOverLimit, server.HardStop)
	defer limit.Stop()
	server.Stop()
}
