package roles

import (
	"crypto/subtle"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/pflag"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/secret"
)

// metricsTimeout drops a connection that sends no request.
const metricsTimeout = time.Minute

// buildInfo tells the roles apart in a query. They are one binary, so each exports some of the others' metrics, as zeros.
var buildInfo = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "spur_build_info", Help: "Always 1. The labels give this process's role and version.",
}, []string{"role", "version"})

type metricsFlags struct{ listen, tokenFile string }

func (f *metricsFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.listen, "metrics-listen", "", "`address` for Prometheus's /metrics (default none)")
	// It serves profiles of a running process. It is off because they show the process's insides, and take CPU. Give a token when you need to find
	// what is slow.
	flags.StringVar(&f.tokenFile, "debug-token-file", "", "`file` with the token for /debug/pprof/ on that address, which is off without one")
}

// serve serves the default Prometheus registry, and profiles to holders of the token.
func (f *metricsFlags) serve(role string) (stop func(), err error) {
	if f.listen == "" {
		return func() {}, nil
	}
	buildInfo.WithLabelValues(role, release.Version()).Set(1)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.Handler())
	if f.tokenFile != "" {
		token, err := secret.Token(f.tokenFile)
		if err != nil {
			return nil, secret.AdviseRandom(err)
		}
		mux.Handle("/debug/pprof/", withToken(token, pprof.Index))
		mux.Handle("/debug/pprof/profile", withToken(token, pprof.Profile))
		mux.Handle("/debug/pprof/trace", withToken(token, pprof.Trace))
	}
	listener, err := net.Listen("tcp", f.listen)
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: metricsTimeout, IdleTimeout: metricsTimeout}
	go func() { _ = server.Serve(listener) }() // It ends at Close.
	return func() { _ = server.Close() }, nil
}

// withToken takes the token as a bearer token, or as the password in a URL,
// which is all that `go tool pprof` can send.
func withToken(token string, next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_, given, ok := r.BasicAuth()
		if !ok {
			given = strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
		}
		if subtle.ConstantTimeCompare([]byte(given), []byte(token)) != 1 {
			w.Header().Set("WWW-Authenticate", `Basic realm="spur"`)
			http.Error(w, "send the token of --debug-token-file", http.StatusUnauthorized)
			return
		}
		next(w, r)
	}
}
