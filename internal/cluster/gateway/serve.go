package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/spur-search/spur/internal/base/limits"
)

const (
	// headerTimeout drops a connection that is opened and left silent.
	headerTimeout = 30 * time.Second
	// idleTimeout is longer than a load balancer's, so that it is never the one surprised.
	idleTimeout = 15 * time.Minute
	// drainTime lets searches and usual pushes finish. Those that are cancelled then get answerTime to say so.
	drainTime  = 5 * time.Second
	answerTime = time.Second
	// exportTime lets a slow reader get to its export's cursor, which lies behind megabytes in the sockets' buffers.
	exportTime = 2 * time.Minute
)

// Serve answers on a TCP listener, over TLS unless secure is nil, until ctx ends. It then
// fails /readyz for notice, so that a load balancer turns away, and lets requests finish.
func (s *Server) Serve(ctx context.Context, listener net.Listener, secure *tls.Config, notice time.Duration) error {
	requests, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelRequests()
	// A client that gives up on a request closes its connection, which a write checks for.
	// In HTTP/2 it would send a frame, which may be read only after that check.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	bounded := newBoundedListener(listener, connectionLimit)
	server := bounded.server(s)
	server.Protocols, server.TLSConfig = &protocols, secure
	server.ReadHeaderTimeout, server.IdleTimeout, server.MaxHeaderBytes = headerTimeout, idleTimeout, limits.HeaderBytes
	server.BaseContext = func(net.Listener) context.Context { return requests }
	server.ErrorLog = slog.NewLogLogger(s.cfg.Log.Handler(), slog.LevelWarn)
	defer server.Close()
	failed := make(chan error, 1)
	go func() {
		if secure != nil {
			failed <- server.ServeTLS(bounded, "", "")
		} else {
			failed <- server.Serve(bounded)
		}
	}()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	s.draining.Store(true)
	time.Sleep(notice)
	s.cfg.Searcher.EndExports()
	s.awaitExports(ServesOnFor(notice) - notice)
	defer time.AfterFunc(drainTime, cancelRequests).Stop()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTime+answerTime)
	defer cancel()
	if err := server.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return nil
}

// ServesOnFor returns the longest time from the signal to stop until Serve begins to drain. Without a notice there is no load balancer, and so no other gateway to resume an export.
func ServesOnFor(notice time.Duration) time.Duration {
	if notice == 0 {
		return 0
	}
	return notice + exportTime
}

func (s *Server) awaitExports(limit time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	_ = s.exportEnded.Until(ctx, func() bool { return s.exports.Load() == 0 }) // Those that are left get drainTime.
}
