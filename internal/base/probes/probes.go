// Package probes answers what a supervisor asks of any process: its metrics, whether it is alive, and whether it does its job.
package probes

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const (
	// checkTimeout outlasts an election in etcd, so that a check which waits for the log rides one out.
	checkTimeout = 2 * time.Second
	// idleTimeout drops a connection that sends no request.
	idleTimeout = time.Minute
)

// Readiness holds a process's check of itself. The zero value says that the process is starting.
type Readiness struct {
	check atomic.Pointer[func(context.Context) error]
}

// Set gives the check, which returns why the process isn't ready. Anyone may read that reason, so it must name no repository.
func (r *Readiness) Set(check func(context.Context) error) { r.check.Store(&check) }

func (r *Readiness) run(ctx context.Context) error {
	check := r.check.Load()
	if check == nil {
		return errors.New("this process is starting")
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	return (*check)(ctx)
}

// NewMux serves /metrics from Prometheus's default registry, /healthz and /readyz.
// /healthz depends on no other process, since a restart of this one would mend nothing there.
func NewMux(readiness *Readiness) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.Handler())
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if err := readiness.run(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	return mux
}

// Serve serves a mux at an address, in the background, until stop is called.
func Serve(address string, mux *http.ServeMux) (stop func(), err error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: idleTimeout, IdleTimeout: idleTimeout}
	go func() { _ = server.Serve(listener) }() // It ends at Close.
	return func() { _ = server.Close() }, nil
}
