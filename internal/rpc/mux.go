package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/spur-search/spur/internal/base/quiet"
	"github.com/spur-search/spur/internal/rpc/mux"
)

// muxProtocol is how a client asks, in the TLS handshake, for package mux and not gRPC.
const muxProtocol = "spur-mux/1"

// Server serves gRPC and package mux on one port.
type Server struct {
	*grpc.Server
	mux    *mux.Server
	herald *herald
	// ctx ends when the server has stopped.
	ctx    context.Context
	cancel context.CancelFunc
}

// NewServerAround is NewServer for a gRPC server that another package builds, which must use the credentials that it is given.
// Only the services that are registered with the result are offered by package mux.
func (t *Trust) NewServerAround(build func(credentials grpc.ServerOption) *grpc.Server) *Server {
	config := t.TLS()
	s := &Server{mux: mux.NewServer(sendUnaryError), herald: &herald{trust: t, certificate: &t.identity}}
	config.Certificates, config.GetCertificate = nil, s.herald.current
	s.ctx, s.cancel = context.WithCancel(context.Background())
	config.NextProtos = []string{muxProtocol}
	s.Server = build(grpc.Creds(diverter{credentials.NewTLS(config), s}))
	return s
}

// RegisterService offers a service's unary methods both ways, and its streams by gRPC.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, service any) {
	s.Server.RegisterService(desc, service)
	s.mux.RegisterService(desc, service)
}

// AnswerInTurn is as in package mux.
func (s *Server) AnswerInTurn() { s.mux.AnswerInTurn() }

// Stop closes every connection.
func (s *Server) Stop() {
	s.cancel()
	s.Server.Stop()
}

// diverter takes the connections that ask for muxProtocol away from gRPC, once they are authenticated.
type diverter struct {
	credentials.TransportCredentials
	server *Server
}

func (d diverter) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	d.server.herald.noteAccepted(raw)
	under, err := quietly(raw)
	if err != nil {
		return nil, nil, err
	}
	conn, info, err := d.TransportCredentials.ServerHandshake(under)
	if err != nil || info.(credentials.TLSInfo).State.NegotiatedProtocol != muxProtocol {
		return conn, info, err
	}
	if err := raw.SetDeadline(time.Time{}); err != nil {
		return nil, nil, err
	}
	go d.server.mux.Serve(d.server.ctx, abrupt{conn, raw})
	return nil, nil, credentials.ErrConnDispatched
}

// quietCredentials puts a client's TLS over a socket.
type quietCredentials struct {
	credentials.TransportCredentials
	pool    *Pool
	address string
}

func (q quietCredentials) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	under, err := quietly(raw)
	if err != nil {
		return nil, nil, err
	}
	conn, info, err := q.TransportCredentials.ClientHandshake(ctx, authority, under)
	if err == nil {
		err = q.pool.loyalty.admit(q.address, info.(credentials.TLSInfo).State, raw)
	}
	return conn, info, err // gRPC closes raw after an error.
}

// socket is a TCP connection that is read and written through package quiet.
type socket struct {
	net.Conn
	way io.ReadWriter
}

// quietly leaves a connection as it is if it has no descriptor.
func quietly(raw net.Conn) (net.Conn, error) {
	descriptor, hasOne := raw.(quiet.Conn)
	if !hasOne {
		return raw, nil
	}
	way, err := quiet.Over(descriptor)
	return &socket{Conn: raw, way: way}, err
}

func (s *socket) Read(p []byte) (int, error)  { return s.way.Read(p) }
func (s *socket) Write(p []byte) (int, error) { return s.way.Write(p) }

// abrupt closes the socket without TLS's goodbye, which would wait on a paused peer.
type abrupt struct {
	io.ReadWriter
	io.Closer
}

// muxConn sends unary calls through package mux, and leaves streams to gRPC.
type muxConn struct {
	*grpc.ClientConn
	client *mux.Client
}

func (c muxConn) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	return unpack(mux.Invoke(ctx, c.client, method, request.(mux.Message), response.(mux.Message)))
}

// Mux is Conn for the calls that every search makes. The peer must be a Server.
func (p *Pool) Mux(addr string) grpc.ClientConnInterface {
	return muxConn{p.Conn(addr), p.Caller(addr)}
}

// Caller returns the client behind Mux, for making many calls without a goroutine for each.
func (p *Pool) Caller(addr string) *mux.Client {
	dial := func(ctx context.Context, isWanted func() bool) (io.ReadWriteCloser, error) {
		return p.dialMux(ctx, addr, isWanted)
	}
	client, _ := p.muxes.LoadOrStore(addr, mux.NewClient(p.ctx, dial))
	return client.(*mux.Client)
}

func (p *Pool) dialMux(ctx context.Context, addr string, isWanted func() bool) (io.ReadWriteCloser, error) {
	raw, err := knock(ctx, isWanted, func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "tcp", addr) })
	if err != nil {
		return nil, err
	}
	config := cmp.Or(p.configFor(addr), &tls.Config{})
	config.NextProtos = []string{muxProtocol}
	under, err := quietly(raw)
	conn := tls.Client(under, config)
	if err == nil {
		err = conn.HandshakeContext(ctx)
	}
	if err == nil {
		err = p.loyalty.admit(addr, conn.ConnectionState(), raw)
	}
	if err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	return abrupt{conn, raw}, nil
}
