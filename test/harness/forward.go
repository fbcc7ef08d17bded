package harness

import (
	"io"
	"net/http/httputil"
	"net/url"
)

// NewReverseProxy returns a proxy to one server, which keeps the request's Host.
func NewReverseProxy(target *url.URL) *httputil.ReverseProxy {
	return &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		Forward(r, target)
		r.Out.Host = r.In.Host
	}}
}

// Forward aims a proxy's request at a server.
//
// Go's client reads once more after a body's last byte, and Go's server closes that body as the answer begins. If the answer
// is the quicker, that read fails, and the proxy cuts the answer short. So the read must not reach the body.
func Forward(r *httputil.ProxyRequest, target *url.URL) {
	r.SetURL(target)
	if r.Out.ContentLength > 0 {
		r.Out.Body = io.NopCloser(io.LimitReader(r.Out.Body, r.Out.ContentLength))
	}
}
