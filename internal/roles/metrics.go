package roles

import (
	"crypto/subtle"
	"net/http"
	"net/http/pprof"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/pflag"

	"github.com/spur-search/spur/internal/base/probes"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/secret"
)

// buildInfo tells the roles apart in a query. They are one binary, so each exports some of the others' metrics, as zeros.
var buildInfo = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "spur_build_info", Help: "Always 1. The labels give this process's role and version.",
}, []string{"role", "version"})

type metricsFlags struct{ listen, tokenFile string }

func (f *metricsFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.listen, "metrics-listen", "", "`address` for /metrics, /healthz and /readyz (default none)")
	// It serves profiles of a running process. It is off because they show the process's insides, and take CPU. Give a token when you need to find
	// what is slow.
	flags.StringVar(&f.tokenFile, "debug-token-file", "", "`file` with the token for /debug/pprof/ on that address, which is off without one")
}

// serve serves metrics and probes, and profiles to holders of the token.
func (f *metricsFlags) serve(role string, readiness *probes.Readiness) (stop func(), err error) {
	if f.listen == "" {
		return func() {}, nil
	}
	buildInfo.WithLabelValues(role, release.Version()).Set(1)
	mux := probes.NewMux(readiness)
	if f.tokenFile != "" {
		token, err := secret.Token(f.tokenFile)
		if err != nil {
			return nil, secret.AdviseRandom(err)
		}
		mux.Handle("/debug/pprof/", withToken(token, pprof.Index))
		mux.Handle("/debug/pprof/profile", withToken(token, pprof.Profile))
		mux.Handle("/debug/pprof/trace", withToken(token, pprof.Trace))
	}
	return probes.Serve(f.listen, mux)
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
