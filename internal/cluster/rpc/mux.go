package rpc

import (
	"context"
	"io"

	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/cluster/mux"
)

// Server serves gRPC and package mux on one port.
type Server struct {
	*grpc.Server
	mux *mux.Server
}

// RegisterService offers a service's unary methods both ways.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, service any) {
	s.Server.RegisterService(desc, service)
	s.mux.RegisterService(desc, service)
}

var linkStream = grpc.StreamDesc{StreamName: "Link", ServerStreams: true, ClientStreams: true}

func newServer(options ...grpc.ServerOption) *Server {
	s, desc := &Server{grpc.NewServer(options...), mux.NewServer(sendUnaryError)}, linkStream
	desc.Handler = func(_ any, stream grpc.ServerStream) error {
		ctx, cancel := context.WithCancel(stream.Context())
		go s.mux.Serve(ctx, &streamConn{stream: stream, cancel: cancel})
		<-ctx.Done()
		return nil
	}
	s.Server.RegisterService(&grpc.ServiceDesc{ServiceName: "spur.Mux", Streams: []grpc.StreamDesc{desc}}, nil)
	return s
}

// muxConn sends unary calls through package mux, and leaves streams to gRPC.
type muxConn struct {
	*grpc.ClientConn
	client *mux.Client
}

func (c muxConn) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	return unpack(c.client.Invoke(ctx, method, request, response))
}

// Mux is Conn for the calls that every search makes. The peer must be a Server.
func (p *Pool) Mux(addr string) grpc.ClientConnInterface {
	conn, _ := p.muxes.LoadOrStore(addr, muxConn{p.Conn(addr), mux.NewClient(p.ctx, func(context.Context) (io.ReadWriteCloser, error) {
		ctx, cancel := context.WithCancel(p.ctx)
		stream, err := p.Conn(addr).NewStream(ctx, &linkStream, "/spur.Mux/Link")
		if err != nil {
			cancel()
			return nil, err
		}
		return &streamConn{stream: stream, cancel: cancel}, nil
	})})
	return conn.(muxConn)
}

// streamConn is a gRPC stream of chunks, as a connection.
type streamConn struct {
	stream interface {
		SendMsg(any) error
		RecvMsg(any) error
	}
	cancel       func()
	last, unread chunk
}

func (c *streamConn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		if err := c.stream.RecvMsg(&c.last); err != nil {
			return 0, err
		}
		c.unread = c.last
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *streamConn) Write(p []byte) (int, error) { return len(p), c.stream.SendMsg((*chunk)(&p)) }

func (c *streamConn) Close() error {
	c.cancel()
	return nil
}

type chunk []byte

func (c *chunk) SizeVT() int                                  { return len(*c) }
func (c *chunk) MarshalToSizedBufferVT(b []byte) (int, error) { return copy(b, *c), nil }
func (c *chunk) UnmarshalVT(b []byte) error {
	*c = append((*c)[:0], b...)
	return nil
}
