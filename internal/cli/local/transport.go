package local

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"time"
)

// idleConns keeps a connection for each of a parallel caller's goroutines.
const idleConns = 64

var errStopped = errors.New("the 'spur up' that was running here has stopped")

// Transport reaches the cluster's address, through no proxy.
func (c Cluster) Transport() *http.Transport {
	dial := func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, c.Address)
	}
	return &http.Transport{DialContext: dial, MaxIdleConnsPerHost: idleConns, IdleConnTimeout: time.Minute}
}

// WhileRunning is Transport for a caller that may outlive the cluster. It keeps a new connection only if the cluster is
// then announced in dir, by this run or a later one. A run holds its port for longer than its note, so no other program has answered.
func (c Cluster) WhileRunning(dir string) *http.Transport {
	transport := c.Transport()
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		running, err := Running(dir)
		if !slices.Contains(running, c) {
			return nil, &net.OpError{Op: "dial", Net: network, Addr: conn.RemoteAddr(), Err: errors.Join(errStopped, err, conn.Close())}
		}
		return conn, nil
	}
	return transport
}

// AsAdmin sends the admin token with each request. It reads the file every time, since the token may be rotated.
func (c Cluster) AsAdmin(next http.RoundTripper) http.RoundTripper {
	return asAdmin{cluster: c, next: next}
}

type asAdmin struct {
	cluster Cluster
	next    http.RoundTripper
}

func (a asAdmin) RoundTrip(request *http.Request) (*http.Response, error) {
	token, err := a.cluster.Token()
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close() // A RoundTripper must, and nothing was sent.
		}
		return nil, err
	}
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+token)
	return a.next.RoundTrip(request)
}
