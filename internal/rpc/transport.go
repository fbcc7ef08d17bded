package rpc

import (
	"context"
	"crypto/tls"
	"net/url"
	"runtime"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
)

const (
	// maxMessage holds the slices of the largest bundle many times over.
	maxMessage = 1 << 30
	// Fixed windows turn off gRPC's bandwidth estimate, which adds a ping and its
	// answer to nearly every small call. They fill 10 Gbit/s at a 3 ms round trip.
	streamWindow     = 4 << 20
	connectionWindow = 16 << 20
	// pingAfter is the shortest silence after which gRPC lets a client ping.
	pingAfter = 10 * time.Second
	// serverPingAfter frees the streams of a silent client.
	serverPingAfter = 5 * time.Second
	// silenceLimit bounds the wait for a ping's answer, and for TCP to
	// acknowledge any byte, so a cut link that is in use is closed this soon.
	silenceLimit = 4 * time.Second
	// idleLimit stops the redialling of an address that is no longer called.
	idleLimit = 5 * time.Minute
)

// reconnect finds a restarted peer within half a second, and a healed link
// without waiting for TCP's own growing pauses.
var reconnect = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 25 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 400 * time.Millisecond},
	MinConnectTimeout: 3 * time.Second,
}

// NewServer returns a server that admits only holders of the cluster secret.
func (t *Trust) NewServer() *Server { return t.NewServerAround(newGRPCServer) }

func newGRPCServer(credentials grpc.ServerOption) *grpc.Server {
	return grpc.NewServer(credentials,
		grpc.ForceServerCodecV2(codec{}),
		grpc.UnaryInterceptor(sendUnaryError),
		grpc.StreamInterceptor(sendStreamError),
		// Workers keep their grown stacks. A call that finds none free gets a new goroutine.
		grpc.NumStreamWorkers(uint32(8*runtime.GOMAXPROCS(0))),
		grpc.MaxRecvMsgSize(maxMessage),
		grpc.StaticStreamWindowSize(streamWindow),
		grpc.StaticConnWindowSize(connectionWindow),
		grpc.ConnectionTimeout(2*silenceLimit),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: serverPingAfter, Timeout: silenceLimit}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
}

// Pool holds one connection for each address. It is safe for concurrent use.
type Pool struct {
	config  *tls.Config
	options []grpc.DialOption
	conns   sync.Map // address to *grpc.ClientConn
	muxes   sync.Map // address to *mux.Client
	// checksAddresses and listed are for address.go.
	checksAddresses bool
	listed          sync.Map // address to the []string that has it
	// loyalty is nil unless the pool follows one history.
	loyalty *loyalty
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
}

// NewPool returns a pool for calls to other holders of the cluster secret.
func (t *Trust) NewPool() *Pool {
	p := NewPool(t.TLS())
	p.checksAddresses = t.address != ""
	return p
}

// NewPool returns a pool for servers with a trust of their own, such as an
// existing etcd. A nil config means plain text.
func NewPool(config *tls.Config) *Pool {
	ctx, cancel := context.WithCancel(context.Background())
	return &Pool{config: config, ctx: ctx, cancel: cancel, options: []grpc.DialOption{
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(maxMessage)),
		grpc.WithUnaryInterceptor(receiveUnaryError),
		grpc.WithStreamInterceptor(receiveStreamError),
		grpc.WithStaticStreamWindowSize(streamWindow),
		grpc.WithStaticConnWindowSize(connectionWindow),
		grpc.WithConnectParams(reconnect),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingAfter, Timeout: silenceLimit}),
		grpc.WithIdleTimeout(idleLimit),
		grpc.WithDisableRetry(),
		grpc.WithNoProxy(),
	}}
}

// Conn returns the connection to HOST:PORT, without waiting for it. Calls on it
// fail at once while the peer is known to be down.
func (p *Pool) Conn(addr string) *grpc.ClientConn {
	if conn, ok := p.conns.Load(addr); ok {
		return conn.(*grpc.ClientConn)
	}
	creds := insecure.NewCredentials()
	if config := p.configFor(addr); config != nil {
		creds = quietCredentials{credentials.NewTLS(config), p, addr}
	}
	// With passthrough, each dial looks the host up afresh, so a replaced machine is found.
	conn, err := grpc.NewClient("passthrough:///"+url.PathEscape(addr), append(slices.Clip(p.options), grpc.WithTransportCredentials(creds))...)
	if err != nil {
		panic(err) // The options are fixed, and an escaped address always parses.
	}
	first, raced := p.conns.LoadOrStore(addr, conn)
	if raced {
		_ = conn.Close()
	}
	return first.(*grpc.ClientConn)
}

// Close closes every connection.
func (p *Pool) Close() {
	p.cancel()
	for _, conn := range p.conns.Range {
		_ = conn.(*grpc.ClientConn).Close()
	}
}
