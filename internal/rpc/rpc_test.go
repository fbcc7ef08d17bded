package rpc_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// stub answers with Last bytes of the value First, and then with err.
type stub struct {
	wire.UnimplementedBundlesServer
	wire.UnimplementedCatalogServer
	err error
}

func (r stub) ReadSlices(_ context.Context, request *wire.SlicesRequest) (*wire.SlicesResponse, error) {
	return &wire.SlicesResponse{Slices: map[uint32][]byte{0: bytes.Repeat([]byte{byte(request.First)}, int(request.Last))}}, r.err
}

func (r stub) Follow(_ *wire.FollowRequest, stream grpc.ServerStreamingServer[wire.Updates]) error {
	if err := stream.Send(&wire.Updates{}); err != nil {
		return err
	}
	return r.err
}

func trust(t testing.TB, secrets ...string) *rpc.Trust {
	trust, err := rpc.NewTrust(secrets...)
	require.NoError(t, err)
	return trust
}

type server interface {
	grpc.ServiceRegistrar
	Serve(net.Listener) error
	Stop()
}

func serve(t testing.TB, server server, answer error) (addr string) {
	wire.RegisterBundlesServer(server, stub{err: answer})
	wire.RegisterCatalogServer(server, stub{err: answer})
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

// transports are the two ways to a peer.
var transports = map[string]transport{
	"grpc": func(pool *rpc.Pool, addr string) grpc.ClientConnInterface { return pool.Conn(addr) },
	"mux":  (*rpc.Pool).Mux,
}

type transport func(*rpc.Pool, string) grpc.ClientConnInterface

func onEach(t *testing.T, test func(*testing.T, transport)) {
	for name, way := range transports {
		t.Run(name, func(t *testing.T) { test(t, way) })
	}
}

func (way transport) dial(t testing.TB, config *tls.Config, addr string) grpc.ClientConnInterface {
	pool := rpc.NewPool(config)
	t.Cleanup(pool.Close)
	require.True(t, way(pool, addr) == way(pool, addr))
	return way(pool, addr)
}

func (way transport) connect(t testing.TB, answer error) grpc.ClientConnInterface {
	cluster := trust(t, rpc.NewSecret())
	return way.dial(t, cluster.TLS(), serve(t, cluster.NewServer(), answer))
}

func call(t testing.TB, conn grpc.ClientConnInterface) error {
	_, err := wire.NewBundlesClient(conn).ReadSlices(t.Context(), &wire.SlicesRequest{})
	return err
}

func TestOnlyNeighbouringStepsOfARotationConnect(t *testing.T) {
	onEach(t, func(t *testing.T, way transport) {
		before, after := rpc.NewSecret(), rpc.NewSecret()
		steps := [][]string{{before}, {before, after}, {after, before}, {after}}
		for i, server := range steps {
			addr := serve(t, trust(t, server...).NewServer(), nil)
			for j, client := range steps {
				err := call(t, way.dial(t, trust(t, client...).TLS(), addr))
				require.Equal(t, max(i-j, j-i) <= 1, err == nil, "server at step %d, client at step %d: %v", i, j, err)
			}
		}
	})
}

func TestAClientWithoutACertificateIsRefused(t *testing.T) {
	onEach(t, func(t *testing.T, way transport) {
		cluster := trust(t, rpc.NewSecret())
		addr, anonymous := serve(t, cluster.NewServer(), nil), cluster.TLS()
		anonymous.Certificates = nil
		require.Error(t, call(t, way.dial(t, anonymous, addr)))
		require.Error(t, call(t, way.dial(t, nil, addr)))
	})
}

func TestClocksDontMatter(t *testing.T) {
	onEach(t, func(t *testing.T, way transport) {
		cluster := trust(t, rpc.NewSecret())
		addr := serve(t, cluster.NewServer(), nil)
		for _, year := range []int{1970, 2500} {
			config := cluster.TLS()
			config.Time = func() time.Time { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC) }
			require.NoError(t, call(t, way.dial(t, config, addr)))
		}
	})
}

func TestLoadTrust(t *testing.T) {
	path, secret := filepath.Join(t.TempDir(), "secret"), rpc.NewSecret()
	for text, want := range map[string]string{"\n": "no cluster secret", secret + "\nhunter2\n": "at least 16 characters"} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := rpc.LoadTrust(path)
		require.ErrorContains(t, err, want)
		require.NotContains(t, err.Error(), secret)
	}
	require.NoError(t, os.WriteFile(path, []byte("\n "+secret+"\r\n"), 0o600))
	loaded, err := rpc.LoadTrust(path)
	require.NoError(t, err)
	require.NoError(t, call(t, transports["grpc"].dial(t, loaded.TLS(), serve(t, trust(t, secret).NewServer(), nil))))
}

func TestErrorsCrossIntact(t *testing.T) {
	onEach(t, func(t *testing.T, way transport) {
		refusal := &api.Error{Code: api.CodeMissingBlobs, Message: "no such blob: “é”\n", Hint: "upload it", Blobs: []string{"a", "b"}}
		for answer, check := range map[error]func(error){
			fmt.Errorf("wrapped: %w", refusal):   func(err error) { require.Equal(t, refusal, err) },
			status.Error(codes.Aborted, "other"): func(err error) { require.Equal(t, codes.Aborted, status.Code(err)) },
			context.DeadlineExceeded:             func(err error) { require.Equal(t, codes.DeadlineExceeded, status.Code(err)) },
			nil:                                  func(err error) { require.Contains(t, []error{nil, io.EOF}, err) },
		} {
			conn := way.connect(t, answer)
			check(call(t, conn))
			stream, err := wire.NewCatalogClient(conn).Follow(t.Context(), &wire.FollowRequest{})
			require.NoError(t, err)
			_, err = stream.Recv()
			require.NoError(t, err)
			_, err = stream.Recv()
			check(err)
		}
	})
}

// Answers are compared only at the end, by when their pooled buffers have been used again.
func TestMessagesOfAnySizeKeepTheirBytes(t *testing.T) {
	onEach(t, func(t *testing.T, way transport) {
		client := wire.NewBundlesClient(way.connect(t, nil))
		sizes := []int{0, 1, 2000, 2000, 100_000, 100_000, 20 << 20}
		var answers [][]byte
		for i, size := range sizes {
			response, err := client.ReadSlices(t.Context(), &wire.SlicesRequest{First: uint32(i), Last: uint32(size)})
			require.NoError(t, err)
			answers = append(answers, response.Slices[0])
		}
		for i, answer := range answers {
			require.Equal(t, sizes[i], bytes.Count(answer, []byte{byte(i)}))
		}
	})
}

func TestMessagesWithoutGeneratedMethodsWorkToo(t *testing.T) {
	response, err := grpc_health_v1.NewHealthClient(transports["grpc"].connect(t, nil)).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	require.NoError(t, err)
	require.Equal(t, grpc_health_v1.HealthCheckResponse_SERVING, response.Status)
}

// BenchmarkCall compares a small call with the same under gRPC's defaults. With
// -cpu 1, its time is the CPU of both ends.
func BenchmarkCall(b *testing.B) {
	creds := credentials.NewTLS(trust(b, rpc.NewSecret()).TLS())
	stock, err := grpc.NewClient("passthrough:///"+serve(b, grpc.NewServer(grpc.Creds(creds)), nil), grpc.WithTransportCredentials(creds))
	require.NoError(b, err)
	defer stock.Close()
	for name, conn := range map[string]grpc.ClientConnInterface{
		"stock": stock, "tuned": transports["grpc"].connect(b, nil), "mux": transports["mux"].connect(b, nil),
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := call(b, conn); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestAProcessIsRefusedAtAnothersAddress(t *testing.T) {
	cluster := trust(t, rpc.NewSecret())
	at := func(address string) *rpc.Trust {
		own, err := cluster.At(address)
		require.NoError(t, err)
		return own
	}
	misleading := serve(t, at("other:7100").NewServer(), nil)
	for name, via := range transports {
		t.Run(name, func(t *testing.T) {
			call := func(addr string, aliases ...string) error {
				pool := at("caller:7075").NewPool()
				defer pool.Close()
				pool.AllowAliases(aliases)
				_, err := wire.NewBundlesClient(via(pool, addr)).ReadSlices(t.Context(), &wire.SlicesRequest{})
				return err
			}
			require.ErrorContains(t, call(misleading), "another process answers")
			require.ErrorContains(t, call(misleading, misleading, "other:7100"), "another process answers")
			require.NoError(t, call(misleading, misleading), "an operator may list a process by another name")
			require.NoError(t, call(serve(t, cluster.NewServer(), nil)), "the last release names no address")
		})
	}
}

func TestAPoolConnectsToTheCatalogsOfOneHistory(t *testing.T) {
	cluster := trust(t, rpc.NewSecret())
	own, drills := rpc.History{Cluster: "c", Number: 1}, rpc.History{Cluster: "c", Number: 2}
	for name, via := range transports {
		t.Run(name, func(t *testing.T) {
			ownServer, drillsServer := cluster.NewServer(), cluster.NewServer()
			require.NoError(t, ownServer.AwaitHistory()(own))
			announceDrill := drillsServer.AwaitHistory()
			ownAddr, drillsAddr := serve(t, ownServer, nil), serve(t, drillsServer, nil)
			pool := cluster.NewPool()
			defer pool.Close()
			var doubted atomic.Pointer[rpc.History]
			settle := pool.FollowOneHistory(func(first rpc.History) rpc.History { return first }, func(named rpc.History) { doubted.Store(&named) })
			call := func(addr string) error {
				_, err := wire.NewBundlesClient(via(pool, addr)).ReadSlices(t.Context(), &wire.SlicesRequest{})
				return err
			}
			isRefused := func(addr string) func() bool {
				return func() bool { return strings.Contains(fmt.Sprint(call(addr)), "another cluster, or a copy") }
			}
			require.NoError(t, call(ownAddr))
			require.NoError(t, call(drillsAddr), "a catalog that is starting tells of its health")
			require.NoError(t, announceDrill(drills))
			require.Error(t, call(drillsAddr))
			require.Eventually(t, isRefused(drillsAddr), time.Minute, time.Millisecond)
			require.Equal(t, drills, *doubted.Load())

			settle(drills)
			require.Error(t, call(ownAddr))
			require.Eventually(t, isRefused(ownAddr), time.Minute, time.Millisecond)
			require.Eventually(t, func() bool { return call(drillsAddr) == nil }, time.Minute, time.Millisecond)
		})
	}
}
